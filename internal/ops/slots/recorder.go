package slots

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"github.com/tollgate-relay/tollgate/internal/chain/eth"
	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/ops/config"
	"github.com/tollgate-relay/tollgate/internal/ops/status"
)

const (
	// Kept is how many slots a relay remembers: 3.4 hours of mainnet.
	Kept = 1024
	// detailed slots keep every leader, for the live page. Older ones are cut to their summaries.
	detailed = 16
	// reach is how far from the present a slot may be and still be recorded, as strangers name any they like.
	reach = 2

	maxLeaders = 1024
	// maxItems bounds each of a record's other lists, and maxDetail each text.
	maxItems, maxDetail = 32, 240
)

// Recorder keeps a relay's records in memory, and a Keeper saves them. It is safe for concurrent use. The methods that
// record do no I/O and hold its lock for a short scan, so the auction may call them under its own.
type Recorder struct {
	network *eth.Network
	now     func() time.Time

	mu      sync.Mutex
	records [Kept]*Record
	// awake is when the relay started, or last came out of a long pause.
	awake time.Time
	// left has, for each relay that has left the roster, the first slot without it.
	left map[string]auction.Slot
}

// NewRecorder takes the time as most voters have it.
func NewRecorder(network *eth.Network, now func() time.Time) *Recorder {
	return &Recorder{network: network, now: now, awake: now(), left: map[string]auction.Slot{}}
}

// A change to a slot's record is given the time within that slot.
type change func(record *Record, now status.Millis)

func (r *Recorder) update(slot auction.Slot, change change) {
	now := r.now()
	r.mu.Lock()
	defer r.mu.Unlock()
	r.apply(slot, now, now, change)
}

// updateWithoutWaiting is for proposers' requests. In a burst, bids can keep the lock for milliseconds.
func (r *Recorder) updateWithoutWaiting(ctx context.Context, slot auction.Slot, change change) {
	now := r.now()
	came := now.Add(-time.Since(arrivalOf(ctx).at))
	if r.mu.TryLock() {
		defer r.mu.Unlock()
		r.apply(slot, came, now, change)
		return
	}
	go func() {
		r.mu.Lock()
		defer r.mu.Unlock()
		r.apply(slot, came, now, change)
	}()
}

func (r *Recorder) apply(slot auction.Slot, came, now time.Time, change change) {
	if current := r.network.SlotAt(came); slot > current+reach || slot+reach < current {
		return
	}
	record := r.find(slot)
	if record == nil {
		record = &Record{Slot: slot, Partial: r.awake.After(r.network.SlotStart(slot).Add(-r.network.LengthOf(max(slot, 1) - 1)))}
		r.records[slot%Kept] = record
		if old := r.find(slot - detailed); old != nil {
			*old = old.summary()
		}
	}
	record.unsaved = true
	change(record, status.InMillis(now.Sub(r.network.SlotStart(slot))))
}

func (r *Recorder) find(slot auction.Slot) *Record {
	if record := r.records[slot%Kept]; record != nil && record.Slot == slot {
		return record
	}
	return nil
}

// Opened records an auction, whether the relay's own beacon nodes or a peer announced it.
func (r *Recorder) Opened(opening auction.Opening) {
	r.update(opening.Key.Slot, func(record *Record, now status.Millis) {
		if hash := common.Hash(opening.Key.Parent); record.parent(hash) == nil && len(record.Parents) < maxItems {
			record.Parents = append(record.Parents, Parent{Hash: hash, Proposer: config.PublicKey(opening.Proposer), Opened: now})
		}
	})
}

func (r *Record) parent(hash common.Hash) *Parent {
	if i := slices.IndexFunc(r.Parents, func(p Parent) bool { return p.Hash == hash }); i >= 0 {
		return &r.Parents[i]
	}
	return nil
}

// Observe records the auctions and reorgs that the relay's beacon nodes report.
func (r *Recorder) Observe(view auction.FeedView) {
	standing := map[auction.Key]bool{}
	for _, word := range view.Words {
		if word.Stance.IsAbandoned() {
			standing[word.Key.Bare()] = false
		}
	}
	for _, opening := range view.Openings {
		r.Opened(opening)
		if !view.Abandons(opening.Key) {
			standing[opening.Key.Bare()] = true
		}
	}
	for key, stands := range standing {
		r.update(key.Slot, func(record *Record, now status.Millis) {
			switch parent := record.parent(common.Hash(key.Parent)); {
			case parent == nil:
			case stands:
				parent.Announced, parent.Abandoned = cmp.Or(parent.Announced, new(now)), nil
			case parent.Abandoned == nil:
				parent.Abandoned = new(now)
			}
		})
	}
}

// Leading records that a bid has become the one served.
func (r *Recorder) Leading(bid *auction.Bid) {
	r.update(bid.Key.Slot, func(record *Record, now status.Millis) {
		// A pledged bid leads again as it passes, and a relay that has restarted is told again of all that led before.
		repeats := record.Leaders
		if !record.restored {
			repeats = repeats[max(len(repeats)-1, 0):]
		}
		if slices.ContainsFunc(repeats, func(l Leader) bool { return l.Bid == bidOf(bid.Key, bid.Rank) }) {
			return
		}
		record.Leaders = append(record.Leaders[:min(len(record.Leaders), maxLeaders-1)], Leader{bidOf(bid.Key, bid.Rank), now})
	})
}

// Reached records a step of a bid that the relay has taken up, some time after it arrived.
func (r *Recorder) Reached(key auction.Key, rank auction.Rank, step string, after time.Duration) {
	bid, took := bidOf(key, rank), status.InMillis(after)
	r.update(key.Slot, func(record *Record, now status.Millis) {
		entry := record.entry(bid)
		if entry == nil {
			entry = record.admit(Entry{Bid: bid, Arrived: now - took})
		}
		// A bid that is sent again keeps the times of its first try.
		if !slices.ContainsFunc(entry.Steps, func(s Step) bool { return s.Name == step }) {
			entry.Steps = append(slices.Clip(entry.Steps), Step{step, took})
		}
	})
}

func (r *Record) entry(bid Bid) *Entry {
	for i := range r.Entries {
		if entry := &r.Entries[i]; entry.Block[0] == bid.Block[0] && entry.Bid == bid {
			return entry
		}
	}
	return nil
}

// admit makes room by dropping the least of the older half, so that bids still on their way stay.
func (r *Record) admit(entry Entry) *Entry {
	if len(r.Entries) == maxItems {
		least := slices.MinFunc(r.Entries[:maxItems/2], Entry.compare)
		r.Entries = slices.DeleteFunc(r.Entries, func(e Entry) bool { return e.Bid == least.Bid })
	}
	r.Entries = append(r.Entries, entry)
	return &r.Entries[len(r.Entries)-1]
}

// BidAnswered records the answer to any bid that came in here.
func (r *Recorder) BidAnswered(key auction.Key, rank auction.Rank, err error) {
	r.update(key.Slot, func(record *Record, _ status.Millis) {
		record.Offered++
		if err == nil {
			record.Saved++
		}
		record.tally("bid", err)
		if entry := record.entry(bidOf(key, rank)); entry != nil && !entry.Saved {
			entry.Saved, entry.Refusal = err == nil, refusalOf(err)
		}
	})
}

// HeaderAnswered records a request for a header. Served is zero if there was none.
func (r *Recorder) HeaderAnswered(ctx context.Context, slot auction.Slot, served auction.Rank, err error) {
	request := requestOf(ctx, served.BlockHash, err)
	request.Value = Wei(served.Value)
	r.updateWithoutWaiting(ctx, slot, func(record *Record, now status.Millis) {
		record.tally("header", err)
		record.add(&record.Headers, request, now)
	})
}

// BlockAnswered records a signed block. One that is not authentic is only counted, as anybody can send it.
func (r *Recorder) BlockAnswered(ctx context.Context, slot auction.Slot, block auction.Hash, authentic bool, err error) {
	request := requestOf(ctx, block, err)
	request.Foreign = errors.Is(err, eth.ErrForeignBid)
	r.updateWithoutWaiting(ctx, slot, func(record *Record, now status.Millis) {
		record.tally("block", err)
		if authentic {
			record.add(&record.Blocks, request, now)
			record.noteSeller(err)
		}
	})
}

func requestOf(ctx context.Context, block auction.Hash, err error) Request {
	arrival := arrivalOf(ctx)
	return Request{Caller: arrival.caller, Took: status.InMillis(time.Since(arrival.at)), Count: 1, Block: common.Hash(block), Refusal: refusalOf(err)}
}

// add gives each caller a share of a list, so that one who polls cannot crowd out the proposer. Callers
// behind one proxy have one share, which keeps the requests nearest the slot's start, when its proposer calls.
func (r *Record) add(list *[]Request, request Request, answered status.Millis) {
	const share = 8
	request.At = answered - request.Took
	var held int
	var farthest *Request
	for i := range *list {
		q := &(*list)[i]
		if q.Caller.Network != request.Caller.Network {
			continue
		} else if q.alike() == request.alike() {
			if q.Count++; request.offCenter() < q.offCenter() {
				q.At, q.Took, q.Refusal = request.At, request.Took, request.Refusal
			}
			return
		}
		if held++; farthest == nil || q.offCenter() > farthest.offCenter() {
			farthest = q
		}
	}
	switch {
	case held < share && len(*list) < maxItems:
		*list = append(*list, request)
	case held > 0 && request.offCenter() < farthest.offCenter():
		r.Omitted += farthest.Count
		*farthest = request
	default:
		r.Omitted++
	}
}

// Published records an attempt to publish.
func (r *Recorder) Published(bid *auction.Bid, took time.Duration, verdict auction.Verdict, detail string) {
	var problem string
	if !verdict.IsPublic() {
		problem = cmp.Or(detail, "no beacon node answered")
	}
	r.update(bid.Key.Slot, func(record *Record, now status.Millis) {
		p := Publication{common.Hash(bid.Rank.BlockHash), now - status.InMillis(took), status.InMillis(took), clip(problem, maxDetail)}
		// Retries fail alike, so the first few and the last tell all.
		record.Publications = append(record.Publications[:min(len(record.Publications), 3)], p)
	})
}

// Troubled records the problems that the relay has during a slot's auction.
func (r *Recorder) Troubled(slot auction.Slot, health status.Health) {
	r.update(slot, func(record *Record, _ status.Millis) {
		for _, p := range health {
			same := func(q status.Problem) bool { return q.Check == p.Check && q.Subject == p.Subject }
			if !p.IsHindsight() && len(record.Problems) < maxItems && !slices.ContainsFunc(record.Problems, same) {
				record.Problems = append(record.Problems, p)
			}
		}
	})
}

// tally is bounded by the number of codes.
func (r *Record) tally(request string, err error) {
	if err == nil {
		return
	}
	code := codeOf(err)
	for i := range r.Refusals {
		if t := &r.Refusals[i]; t.Code == code && t.Request == request {
			t.Count++
			return
		}
	}
	r.Refusals = append(r.Refusals, Tally{request, refusalOf(err), 1})
}

// hungUp stands for the answer that a client did not wait for.
const hungUp auction.Code = "client_gone"

func codeOf(err error) auction.Code {
	if refusal, refused := errors.AsType[*auction.Refusal](err); refused {
		return refusal.Code
	} else if errors.Is(err, context.Canceled) {
		return hungUp
	}
	return auction.Unavailable
}

func refusalOf(err error) Refusal {
	if err == nil {
		return Refusal{}
	}
	return Refusal{codeOf(err), clip(err.Error(), maxDetail)}
}

// Summaries returns the records that there are of a range of slots, oldest first, with only their best bids.
func (r *Recorder) Summaries(span Span) []Record { return r.read(span, (*Record).summary) }

// Details is Summaries with every leader, as far as those are still kept.
func (r *Recorder) Details(span Span) []Record { return r.read(span, (*Record).clone) }

// Span is the slots up to and including Last. A longer one than 16 is cut short.
type Span struct {
	Last  auction.Slot `json:"last"`
	Count uint         `json:"count"`
}

func (s Span) slots() (slots []auction.Slot) {
	for back := auction.Slot(min(s.Count, detailed)); back > 0; back-- {
		if back-1 <= s.Last {
			slots = append(slots, s.Last-(back-1))
		}
	}
	return slots
}

func (r *Recorder) read(span Span, copyOf func(*Record) Record) (records []Record) {
	for _, slot := range span.slots() {
		r.mu.Lock()
		if record := r.find(slot); record != nil {
			c := copyOf(record)
			if next := r.find(slot + 1); next != nil && !next.Partial { // or it may have missed a reorg
				c.NextParents = slices.Clone(next.Parents)
			}
			records = append(records, c)
		}
		r.mu.Unlock()
	}
	return records
}

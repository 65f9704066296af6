package load

import (
	"context"
	"errors"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tollgate-relay/tollgate/builder"
	"github.com/tollgate-relay/tollgate/internal/base/wait"
	"github.com/tollgate-relay/tollgate/internal/chain/eth"
	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/lab/history"
	"github.com/tollgate-relay/tollgate/internal/lab/load/traffic"
)

const (
	// answerTimeout counts from a slot's last bid.
	answerTimeout = 5 * time.Second
	// standardAnswerTimeout is for other relays, which queue bids for longer.
	standardAnswerTimeout = 20 * time.Second
	// settleTimeout is how long the settled round waits for the last answer.
	settleTimeout = 1500 * time.Millisecond
	// workers is prime, so that it splits regions of any usual size.
	workers = 7
)

var errGaveUp = errors.New("gave up waiting for the answer")

// bidding is the builders' side of one slot.
type bidding struct {
	*run
	*batch
	start time.Time
	// settled gets true once every honest bid has its answer, or false if that takes too long.
	settled chan bool
	// honest and hostile count the bids that await an answer.
	honest, hostile sync.WaitGroup
	dehydrators     sync.Map // by route

	mu      sync.Mutex
	pending map[*attempt]struct{}
	entries map[auction.Hash]int
	acked   []*attempt
}

// attempt is one bid at one relay.
type attempt struct {
	offer  *offer
	relay  int
	record history.Bid
	// asked is set once the relay has asked for a streamed bid's payload.
	asked atomic.Bool
}

// withheld reports whether the relay cannot have the whole payload of an attempt that has ended.
func (a *attempt) withheld() bool {
	if conduct := a.offer.Conduct; conduct == traffic.Stall || conduct == traffic.Drip {
		return true
	}
	// A relay may yet ask for a bid that was given up.
	return a.offer.Encoding == "" && !a.asked.Load() && a.record.Outcome != history.NoAnswer
}

func newBidding(r *run, b *batch) *bidding {
	return &bidding{
		run: r, batch: b, start: r.chain.Network().SlotStart(b.slot), settled: make(chan bool, 1),
		pending: map[*attempt]struct{}{}, entries: map[auction.Hash]int{},
	}
}

// play returns when all of the slot's bids are sent and recorded.
func (b *bidding) play(ctx context.Context) {
	uploading, stopUploads := context.WithCancel(ctx)
	defer stopUploads()
	b.sendAll(uploading)

	timeout := answerTimeout
	if b.config.StandardOnly {
		timeout = standardAnswerTimeout
	}
	deadline := time.Now().Add(timeout)
	b.settled <- waitUntil(ctx, &b.honest, time.Now().Add(settleTimeout))
	waitUntil(ctx, &b.honest, deadline)
	waitUntil(ctx, &b.hostile, deadline)
	b.giveUp()
	b.honest.Wait()
	b.hostile.Wait()
	b.recordAcknowledged(ctx)
}

// sendAll sends each bid when it is due. Relays are split over several workers, as
// one goroutine cannot keep up with the fastest bursts.
func (b *bidding) sendAll(ctx context.Context) {
	recipients := sync.OnceValue(func() map[auction.PublicKey]eth.Address { return b.prober.client.feeRecipients(ctx, b.config) })
	var senders sync.WaitGroup
	defer senders.Wait()
	senders.Go(func() { b.sendBlobs(ctx) })
	senders.Go(func() { b.sendTransactions(ctx) })
	for worker := range workers {
		senders.Go(func() {
			for _, o := range b.offers {
				switch {
				case o.Relays[0]%workers != worker || !wait.Until(ctx, b.start.Add(o.Due)):
				case o.signed != nil:
					b.send(ctx, o)
				default:
					senders.Go(func() {
						if o.signed = b.sign(b.slot, o, recipients()); o.signed != nil {
							b.send(ctx, o)
						}
					})
				}
			}
		})
	}
}

func (b *bidding) awaited(o *offer) *sync.WaitGroup {
	if o.Conduct == traffic.Honest {
		return &b.honest
	}
	return &b.hostile
}

func (b *bidding) send(ctx context.Context, o *offer) {
	var standbys []bool
	if b.config.Traffic.Standby && len(o.links) > 1 {
		standbys = builder.Standbys(clientsOf(o.links)...)
	}
	for i, relay := range o.Relays {
		a := &attempt{offer: o, relay: relay, record: b.newRecord(o, relay)}
		b.begin(a)
		if o.Encoding != "" {
			go func() { b.end(a, b.submit(ctx, a)) }()
			continue
		}
		streamed := a.streamedBid(ctx)
		streamed.Standby = standbys != nil && standbys[i]
		o.links[i].send(streamed, func(answer builder.Answer, err error) {
			if err == nil && answer.Code != builder.Saved {
				err = asOutbid(&auction.Refusal{Code: answer.Code, Detail: answer.Detail})
			}
			b.end(a, err)
		})
	}
}

func (b *bidding) newRecord(o *offer, relay int) history.Bid {
	trace := &o.signed.Trace
	record := history.Bid{
		Call:      history.Call{Relay: b.config.Relays[relay].Name, Due: history.At(b.start.Add(o.Due)), Sent: history.Now()},
		Key:       keyRecord(trace.Key()),
		Rank:      rankRecord(trace.Rank()),
		Sequence:  o.Sequence,
		WholeBody: o.Encoding != "",
		Client:    o.Client(),
		Bytes:     o.size.Bytes(),
		NewBytes:  o.novel.Bytes(),
		NewBlobs:  o.novel.Blobs,
	}
	if size := o.signed.RealSize(); size > 0 {
		record.Bytes, record.NewBytes = size, 0 // the schedule's sizes are of made-up transactions
	} else if b.chain.Network().InGloas(trace.Slot) {
		record.ListBytes = b.config.accessListBytes(trace.Slot)
	}
	if o.form.Encoding != "" {
		record.Client = o.form.Name
	}
	if b.config.usesGateway(o) {
		record.WholeBody, record.Client = false, record.Client+" by gateway"
	}
	record.Secured = b.config.Traffic.CollateralEth > 0 && auction.Span{Most: b.config.Traffic.Collateral()}.Has(o.Value)
	switch o.Conduct {
	case traffic.Corrupt:
		record.Invalid = "corrupt_payload"
	case traffic.Invalid:
		record.Invalid = history.InvalidBlock
	default:
		record.Hostile = string(o.Conduct)
	}
	return record
}

func (b *bidding) begin(a *attempt) {
	b.awaited(a.offer).Add(1)
	b.mu.Lock()
	defer b.mu.Unlock()
	b.pending[a] = struct{}{}
	b.entries[a.offer.signed.Trace.BlockHash] = a.relay
}

// end records an attempt's outcome, unless it has been given up already.
func (b *bidding) end(a *attempt, err error) {
	b.mu.Lock()
	_, first := b.pending[a]
	if first {
		delete(b.pending, a)
		finish(&a.record.Call, err)
		a.record.Withheld = a.withheld()
		if err == nil {
			b.acked = append(b.acked, a)
			b.entries[a.offer.signed.Trace.BlockHash] = a.relay
		}
	}
	b.mu.Unlock()
	if !first {
		return
	}
	defer b.awaited(a.offer).Done()
	if err != nil {
		b.config.Recorder.Record(&a.record)
	} else if hook := b.config.Hooks.OnAck; hook != nil {
		hook(b.slot, a.relay)
	}
}

func (b *bidding) giveUp() {
	b.mu.Lock()
	unanswered := slices.Collect(maps.Keys(b.pending))
	b.mu.Unlock()
	for _, a := range unanswered {
		b.end(a, errGaveUp)
	}
}

// recordAcknowledged comes last because a digest needs the whole payload again.
func (b *bidding) recordAcknowledged(ctx context.Context) {
	for _, a := range b.acked {
		waitForCalm(ctx, b.chain.Network(), b.config, 0)
		if !b.config.StandardOnly {
			a.record.Digest = digestOf(a.offer.signed.Parts()...)
			b.saved.add(a)
		}
		a.record.Content = a.offer.signed.Content()
		b.config.Recorder.Record(&a.record)
	}
}

// entryOf returns a relay that was sent the block, or -1.
func (b *bidding) entryOf(block auction.Hash) int {
	b.mu.Lock()
	defer b.mu.Unlock()
	if relay, sent := b.entries[block]; sent {
		return relay
	}
	return -1
}

// streamedBid produces the payload only if the relay asks for it.
func (a *attempt) streamedBid(ctx context.Context) builder.Bid {
	bid := a.offer.signed
	streamed := builder.Bid{Pieces: func() ([]builder.Piece, error) {
		a.asked.Store(true)
		switch a.offer.Conduct {
		case traffic.Stall:
			wait.For(ctx, stallTime)
			return nil, errStalled
		case traffic.Corrupt:
			return bid.Corrupted().Pieces(), nil
		default:
			return bid.Pieces(), nil
		}
	}}
	bid.Trace.Append(streamed.Trace[:0])
	streamed.ParentRoot, streamed.Sequence = bid.ParentRoot, a.offer.Sequence
	if bid.Trace.ParentRoot != (auction.Hash{}) {
		streamed.RootSigned, streamed.Trustless = true, a.offer.isTrustless()
	}
	return streamed
}

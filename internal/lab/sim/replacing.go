package sim

import (
	"cmp"
	"slices"
	"time"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/core/delivery"
	"github.com/tollgate-relay/tollgate/internal/core/headers"
	"github.com/tollgate-relay/tollgate/internal/core/host"
)

// The promises about bids that can be replaced.
const (
	Replaced Property = "P7-replaced"
	// Stands is broken if a stored bid is passed over, though its builder has not replaced it.
	Stands Property = "P7-stands"
)

// Seeds from replacingFrom up to turmoilFrom have replaceable bids, and so do those as far beyond that.
const replacingFrom = turmoilFrom / 2

// replacements is the truth about them.
type replacements struct {
	lastSequence uint64
	// offered are those that a sender with the right to has sent, and answered those of which it has had the promise.
	offered  []*bid
	answered []replacement
	// sent has each of those offered, at each of its sequences.
	sent     []replacement
	barredAt map[auction.PublicKey]time.Duration
	steps    map[auction.Hash]*bid
	barred   map[auction.PublicKey]bool
	// suspicions are those that stand.
	suspicions map[suspecting]*delivery.Suspicion
}

type suspecting struct {
	by   *process
	slot auction.Slot
}

func (p *process) suspect(s delivery.Suspicion) {
	all := &p.world.replacements
	all.suspicions[suspecting{p, s.Slot}] = &s
}

type replacement struct {
	*bid
	sequence uint64
	at       time.Duration
	stored   bool
	// refused is set if it ends only the bids that are worth more.
	refused bool
}

func (r replacement) ends(b *bid) bool {
	return b.sequence != 0 && r.sequence > b.sequence && r.sharesLane(b) && (!r.refused || b.isWorthMoreThan(r.bid))
}

func (b *bid) isWorthMoreThan(other *bid) bool {
	return b.Rank.Value.Big().Cmp(other.Rank.Value.Big()) > 0
}

// passing are the refusals after which a builder sends its bid again, or knows that it came too late.
var passing = []auction.Code{auction.Unavailable, auction.Overloaded, auction.UploadTimedOut, auction.StaleSequence, auction.AuctionClosed, auction.PastSlot}

var unfitTrace = auction.Refuse(auction.Malformed, "the trace is unfit")

func (b *bid) sharesLane(other *bid) bool {
	return b.Rank.Builder == other.Rank.Builder && b.Key.Bare() == other.Key.Bare()
}

func (b *bid) mayReplace() bool { return !b.wholeBody && b.listed() }

// sequence makes a bid replaceable, and newer than every other.
func (w *world) sequence(b *bid) *bid {
	if w.replacements.lastSequence++; b.sequence == 0 && b.mayReplace() {
		w.replacements.offered = append(w.replacements.offered, b)
	}
	b.sequence = w.replacements.lastSequence
	if b.mayReplace() {
		w.replacements.sent = append(w.replacements.sent, replacement{bid: b, sequence: b.sequence, at: w.now})
	}
	w.replacements.steps[auction.StepID(b.ID, b.sequence)] = b
	return b
}

func (w *world) bidOfStep(id auction.Hash) *bid {
	return cmp.Or(w.ledger.bids[id], w.replacements.steps[id])
}

// bar blocks a builder, as an operator does.
func (w *world) bar(builder int) {
	w.logf("builder %d is blocked", builder)
	all, key := &w.replacements, builderKey(builder)
	if all.barredAt == nil {
		all.barredAt = map[auction.PublicKey]time.Duration{}
	}
	if !all.barred[key] {
		all.barred[key], all.barredAt[key] = true, w.now
	}
}

// replaceAtRandom follows a bid with lower and higher ones at any relays, with its own block at a lower value, or with itself again.
func (w *world) replaceAtRandom(b *bid) {
	if w.chance(0.005) {
		w.bar(b.builder)
	}
	if !w.chance(0.6) {
		return
	}
	w.after(w.upTo(pick(w.dice, 10*ms, 200*ms, 700*ms)), func() {
		if w.now > w.votesDueAt(b.Key.Slot) {
			return
		}
		next := b
		if b.flaw == nil && w.chance(0.15) {
			next = w.rebid(b, 1+w.random.Uint64N(b.Rank.Value.Big().Uint64()), b.builder)
		} else if w.chance(0.9) {
			next = w.newBid(pick(w.dice, append(w.rivals(b.Key), b.Key, b.Key)...), 1+w.random.Uint64N(b.Rank.Value.Big().Uint64()*5/4+1), b.builder)
			if next.wholeBody, next.namesRoot = w.chance(0.1), b.namesRoot; b.flaw != nil {
				next.flaw = pick(w.dice, flaws...)
			} else if w.chance(0.25) {
				next.unfit = unfitTrace
			}
		}
		w.offer(w.sequence(next), pick(w.dice, w.relays...))
		w.replaceAtRandom(next)
	})
}

// noteReplacement takes the answer to a replaceable bid.
func (w *world) noteReplacement(p *process, b *bid, sequence uint64, a host.Answer) {
	refused := a.Refusal != nil && !a.Refusal.Code.Replaces()
	if refused && (!b.mayReplace() || slices.Contains(passing, a.Refusal.Code)) {
		return
	}
	if !b.mayReplace() {
		w.violate(Stands, "%v took %v as a replacement from a sender that may not replace", p, b)
	}
	if !w.replacing {
		return // a trial has too many
	}
	w.replacements.answered = append(w.replacements.answered, replacement{b, sequence, w.now, a.Refusal == nil, refused})
	date := w.now + staleLimit
	for _, r := range w.relays {
		w.at(date, func() { w.askHeader(r, b.Key, nil, nil) })
		if len(w.pledging.lodged) > 0 {
			w.at(date, func() { w.query(r, headers.Query{Key: b.Key, Passed: true}, nil) })
		}
		w.at(date-w.upTo(50*ms), func() { w.askHeader(r, b.Key, &date, nil) })
	}
}

func (w *world) checkReplacements(p *process, q headers.Query, served *bid) {
	if q.Firm {
		if served != nil && served.sequence != 0 {
			w.violate(Replaced, "%v gave %v as a firm bid", p, served)
		}
		return
	}
	date := w.now
	if q.Moment != nil {
		date = *q.Moment
	}
	for _, r := range w.replacements.answered {
		switch {
		case r.at > date-staleLimit:
			return
		case served != nil && r.ends(served):
			if !w.excuses("a replaced bid for a date, as network time may have been wrong", q.Moment != nil && !w.keepsTimeSince(r.at)) {
				w.violate(Replaced, "%v served %v, %v after %v had replaced it", p, served, date-r.at, r.bid)
			}
		case r.stored && q.Moment == nil && (served == nil || served.Key == r.Key && r.Rank.Beats(&served.Rank)) && r.Key.Bare() == q.Key:
			w.count("checked: a stored bid is passed over")
			if !w.mayHaveEnded(r) && !w.nobodyMaySell(r.bid) && !w.isSuspectAt(p, r.bid) && (served != nil || len(w.rivals(q.Key)) == 1) {
				w.violate(Stands, "%v served %v, though %v was stored %v earlier and nothing has replaced it", p, served, r.bid, w.now-r.at)
			}
		}
	}
}

func (w *world) mayHaveEnded(r replacement) bool {
	return w.replacements.barred[r.Rank.Builder] || slices.ContainsFunc(w.replacements.offered, func(b *bid) bool {
		return b.sequence > r.sequence && r.sharesLane(b) && (b.unfit == nil || r.isWorthMoreThan(b))
	})
}

package audit

import (
	"slices"

	"github.com/tollgate-relay/tollgate/internal/lab/history"
)

// storable reports whether a relay can have got a whole, valid bid from this submission.
func storable(b *history.Bid) bool { return b.Invalid == "" && !b.Withheld }

// source returns the first storable submission of the offer that had left by the given time.
func (a *auditor) source(o offer, by history.Time) *history.Bid {
	return first(a.byOffer[o], func(b *history.Bid) bool { return storable(b) && b.Sent <= by.Add(a.skew) })
}

// acknowledgements checks that each acknowledged bid can have been on the disks of a majority of regions.
func (a *auditor) acknowledgements() {
	whole, stored := a.rule("P1-whole", safety), a.rule("P1-majority", safety)
	for _, bid := range a.Bids {
		if bid.Outcome != history.OK && bid.Outcome != history.Stored {
			continue
		}
		whole.Judged++
		o := offerOf(bid.Key, bid.Rank)
		if a.source(o, bid.Answered) == nil {
			a.breach(whole, &bid.Call, "acknowledged a bid that was invalid or whose payload was never sent", bid)
			continue
		}
		stored.Judged++
		copies := a.byOffer[o]
		during := span{copies[0].Sent, bid.Answered}
		near := func(region string) bool {
			// Another relay's copy needs no round trip from here. Shaped links may fall a little short of their setting.
			return len(copies) > 1 && copies[1].Sent <= bid.Answered || a.Run.Hardware == nil ||
				a.Run.Hardware.RoundTrips[a.net.regionOf[bid.Relay]][region]*4/5 <= during.length()
		}
		if !a.net.couldStore(bid.Relay, during, near) {
			a.breach(stored, &bid.Call, "acknowledged a bid before a majority of regions can have stored it", bid)
		}
	}
}

// readBacks checks that acknowledged bids come back, byte for byte.
func (a *auditor) readBacks() {
	kept, readable := a.rule("P1-kept", safety), a.rule("P1-readable", liveness)
	type ownBlock struct {
		blockID
		builder history.PublicKey
	}
	reads := groupBy(a.ReadBacks, func(r *history.ReadBack) ownBlock { return ownBlock{blockID{r.Slot, r.BlockHash}, r.Builder} })
	for _, bids := range inOrder(a.Bids, func(b *history.Bid) ownBlock { return ownBlock{blockID{b.Slot, b.BlockHash}, b.Builder} }) {
		acked := first(bids, func(b *history.Bid) bool { return b.Outcome == history.OK })
		if acked == nil {
			continue
		}
		a.Saved++
		var intact, owed *history.ReadBack
		for _, read := range reads[ownBlock{blockID{acked.Slot, acked.BlockHash}, acked.Builder}] {
			if read.Stranger || read.Sent < acked.Answered {
				continue
			}
			kept.Judged++
			switch {
			case read.Outcome == "unknown_bid":
				a.breach(kept, &read.Call, "denied an acknowledged bid", acked, read)
			case read.Outcome != history.OK:
				if a.net.majoritySide(read.Relay, span{read.Sent, read.Answered}) {
					owed = read
				}
			case slices.ContainsFunc(bids, func(b *history.Bid) bool { return b.Digest == read.Digest }):
				intact = read
			default:
				a.breach(kept, &read.Call, "returned bytes that the builder never sent", acked, read)
			}
		}
		if intact != nil {
			a.ReadBack++
			readable.Judged++
		} else if owed != nil {
			readable.Judged++
			a.breach(readable, &owed.Call, "an acknowledged bid never came back", acked, owed)
		}
	}
}

// outbids checks that a bid is called outbid only if a better one can have been stored.
func (a *auditor) outbids() {
	rule := a.rule("true-outbid", safety)
	for _, bids := range inOrder(a.Bids, func(b *history.Bid) history.Key { return b.Key }) {
		ladder := ladderOf(bids, func(b *history.Bid) (history.Time, bool) { return b.Sent, storable(b) && b.Sequence == 0 })
		for _, bid := range bids {
			if bid.Outcome != history.Outbid {
				continue
			}
			rule.Judged++
			if best := ladder.at(bid.Answered.Add(a.skew)); best == nil || best.Compare(&bid.Rank) <= 0 {
				a.breach(rule, &bid.Call, "called a bid outbid when no better one had been sent", bid)
			}
		}
	}
}

// pastSlots checks that no slot is called past before it starts and a later one is announced. Builders stop bidding everywhere on that answer.
func (a *auditor) pastSlots() {
	rule := a.rule("true-past-slot", safety)
	for _, bid := range a.Bids {
		if bid.Outcome != "past_slot" {
			continue
		}
		rule.Judged++
		if bid.Answered.Add(a.skew) < a.Run.SlotStart(bid.Slot) {
			a.breach(rule, &bid.Call, "called a slot past that had not begun", bid)
		} else if !a.Run.OutsideChain && !slices.ContainsFunc(a.ChainEvents, func(e *history.ChainEvent) bool {
			return e.Kind == history.Opened && e.Slot > bid.Slot && e.At <= bid.Answered.Add(a.skew)
		}) {
			a.breach(rule, &bid.Call, "called a slot past before any feed had announced a later one", bid)
		}
	}
}

// blame checks that a relay's own trouble is never passed off as a fault of an honest bid.
func (a *auditor) blame() {
	rule := a.rule("true-bad-bid", safety)
	for _, bid := range a.Bids {
		if !bid.Honest() {
			continue
		}
		rule.Judged++
		if slices.Contains([]history.Outcome{"malformed", "unknown_fork", "bad_signature", "bad_payload", "simulation_failed"}, bid.Outcome) {
			a.breach(rule, &bid.Call, "refused a valid bid as "+string(bid.Outcome), bid)
		}
	}
}

// tops checks that the top-bid stream, which builders bid against, shows only bids that can win.
func (a *auditor) tops() {
	rule := a.rule("true-top", safety)
	for _, top := range a.Tops {
		rule.Judged++
		vacant := top.Rank == history.Rank{} && first(a.byAuction[top.Key], func(b *history.Bid) bool { return b.Sequence != 0 || b.Secured }) != nil
		if !vacant && !a.servable(offerOf(top.Key, top.Rank), top.At) {
			a.breach(rule, &history.Call{Relay: top.Relay, Sent: top.At, Answered: top.At}, "showed a top bid that was no whole, valid bid of that auction", top)
		}
	}
}

// ladder is the successive best bids of an auction.
type ladder []rung

type rung struct {
	since history.Time
	bid   *history.Bid
}

// ladderOf ranks the bids that count, each from the time that it counts.
func ladderOf(bids []*history.Bid, counts func(*history.Bid) (history.Time, bool)) (l ladder) {
	var all []rung
	for _, bid := range bids {
		if since, ok := counts(bid); ok {
			all = append(all, rung{since, bid})
		}
	}
	sortBy(all, func(r rung) history.Time { return r.since })
	for _, r := range all {
		if len(l) == 0 || r.bid.Compare(&l[len(l)-1].bid.Rank) > 0 {
			l = append(l, r)
		}
	}
	return l
}

func (l ladder) at(t history.Time) *history.Bid {
	for _, r := range slices.Backward(l) {
		if r.since <= t {
			return r.bid
		}
	}
	return nil
}

package check

import (
	"slices"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/lab/evidence"
	"github.com/tollgate-relay/tollgate/internal/lab/history"
)

// A relay that may refuse must still give a true reason, since clients act on it.

func endedIn(call *history.Call, codes ...auction.Code) bool {
	return slices.Contains(codes, auction.Code(call.Outcome))
}

// pastSlotTrue matters since builders stop bidding everywhere on that answer.
func pastSlotTrue(x *evidence.Index, c *Check) {
	for _, bid := range x.Bids {
		by := bid.Answered.Add(x.Skew)
		opensLater := func(e *history.ChainEvent) bool { return e.Kind == history.Opened && e.Slot > bid.Slot && e.At <= by }
		switch {
		case !endedIn(&bid.Call, auction.PastSlot):
		case by < x.Run.SlotStart(bid.Slot):
			c.fail(bid.Slot, bid.Relay+" called a slot past that had not begun", bid)
		case !x.Run.OutsideChain && !slices.ContainsFunc(x.ChainEvents, opensLater):
			c.fail(bid.Slot, bid.Relay+" called a slot past before any feed had announced a later one", bid)
		default:
			c.pass()
		}
	}
}

func bidNotBlamed(x *evidence.Index, c *Check) {
	for _, bid := range evidence.Filter(x.Bids, (*history.Bid).Honest) {
		if endedIn(&bid.Call, auction.Malformed, auction.UnknownFork, auction.BadSignature, auction.BadPayload, auction.SimulationFailed) {
			c.fail(bid.Slot, bid.Relay+" refused a valid bid as "+string(bid.Outcome), bid)
		} else {
			c.pass()
		}
	}
}

func abandonedTrue(x *evidence.Index, c *Check) {
	for _, ask := range x.Asks {
		switch {
		case !endedIn(&ask.Call, auction.AbandonedParent) || x.Run.OutsideChain:
		case x.Chain.Undisputed(&ask.Call, ask.Key):
			c.fail(ask.Slot, ask.Relay+" called a parent abandoned that every feed had on the chain", ask)
		default:
			c.pass()
		}
	}
}

func blockNotBlamed(x *evidence.Index, c *Check) {
	for _, d := range evidence.Filter(x.Deliveries, x.Good) {
		if endedIn(&d.Call, auction.UnknownBid, auction.BlockMismatch, auction.Equivocation, auction.BadSignature, auction.Malformed) {
			c.fail(d.Slot, d.Relay+" refused a good block as "+string(d.Outcome), d)
		} else {
			c.pass()
		}
	}
}

package evidence

import (
	"math"
	"slices"
	"time"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/lab/history"
)

// Excuse is why a relay was free to refuse a request.
type Excuse string

// The excuses. A request that has several gets the first.
const (
	NoExcuse     Excuse = ""
	BadRequest   Excuse = "the client misbehaved"
	TooLate      Excuse = "too late in the slot"
	DeadParent   Excuse = "the parent was not live"
	NoQuorum     Excuse = "the relay was down, starting or cut off"
	Impaired     Excuse = "a bad clock, disk, link or feed"
	AuctionOver  Excuse = "the auction was over"
	OutOfOrder   Excuse = "a later bid came first"
	StakeStopped Excuse = "the stake could not be bid"
)

// AnySlot asks about faults regardless of forfeited auctions, which lose no saved bid.
const AnySlot = math.MaxUint64

// excuse returns why a request about an auction was not owed an answer.
func (x *Index) excuse(call *history.Call, key history.Key, cutoff history.Time) Excuse {
	switch {
	case call.Sent > cutoff:
		return TooLate
	case !x.Chain.Live(call, key):
		return DeadParent
	default:
		return x.Network.During(key.Slot, call.Sent, call.Answered).excuse(call.Relay)
	}
}

// Fair reports whether a request with this excuse was on time, for a live
// parent, at a relay on the majority side.
func (e Excuse) Fair() bool { return e == NoExcuse || e == Impaired }

// AskExcuse returns why a header request was not owed an answer. Headers stop after three quarters of the time
// that signed blocks have. Before Gloas a real chain's stop after half, which leaves time to sign and to deliver.
func (x *Index) AskExcuse(ask *history.Ask) Excuse {
	early := x.Run.AttestationsDue(ask.Slot) / 4
	if !x.Run.InGloas(ask.Slot) && x.Run.SlotDuration >= 12*time.Second {
		early *= 2
	}
	return x.excuse(&ask.Call, ask.Key, x.Cutoff(ask.Slot).Add(-early))
}

// Owed reports whether a header request was owed an answer, and a prompt one.
func (x *Index) Owed(ask *history.Ask) bool {
	return x.AskExcuse(ask) == NoExcuse && x.Network.During(ask.Slot, ask.Sent, ask.Answered).Obliged(ask.Relay)
}

// BidExcuse returns why a bid was not owed a decision.
func (x *Index) BidExcuse(bid *history.Bid) Excuse {
	switch {
	case !bid.Honest():
		return BadRequest
	case x.trulyOver(bid):
		return AuctionOver
	case x.trulyStale(bid):
		return OutOfOrder
	case x.stakeStopped(bid):
		return StakeStopped
	case bid.Outcome == history.NoAnswer && !x.Network.During(bid.Slot, bid.Sent.Add(-Grace), bid.Sent).MajoritySide(bid.Relay):
		return NoQuorum // The builder's stream may not have been opened again yet.
	default:
		return x.excuse(&bid.Call, bid.Key, x.Cutoff(bid.Slot))
	}
}

// trulyOver reports whether a bid was refused as too late, and a client cannot tell that to be false.
func (x *Index) trulyOver(bid *history.Bid) bool {
	answered, release := bid.Answered.Add(x.Skew), x.Release(bid.Slot)
	signed := len(release.Deliveries) > 0 && answered >= release.Deliveries[0].Sent ||
		slices.ContainsFunc(release.Signings, func(s *history.Signing) bool { return s.OnChain != 0 && answered >= s.OnChain })
	switch auction.Code(bid.Outcome) {
	case auction.AuctionClosed:
		return signed || answered >= x.ClosingTime(bid.Slot)
	case auction.PastSlot:
		return signed
	default:
		return false
	}
}

// ReadBackExcuse returns why a request for a saved bid was not owed an answer.
func (x *Index) ReadBackExcuse(read *history.ReadBack) Excuse {
	if read.Stranger {
		return BadRequest
	}
	return x.Network.During(AnySlot, read.Sent, read.Answered).excuse(read.Relay)
}

func (c *Conditions) excuse(relay string) Excuse {
	switch {
	case !c.MajoritySide(relay):
		return NoQuorum
	case !c.Working(relay):
		return Impaired
	default:
		return NoExcuse
	}
}

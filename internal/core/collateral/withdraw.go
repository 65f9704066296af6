package collateral

import (
	"time"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/core/host"
	"github.com/tollgate-relay/tollgate/internal/core/level"
)

// Patience is how long a voter lets a stored pledge stand without word that it has passed.
const Patience = time.Second

const maxPrecautions = 8

const noVerdict = "the block simulator gave no verdict in time, so the bid no longer stands on collateral"

var unconfirmed = auction.Refuse(auction.Unavailable, "the block is invalid, and a majority of regions did not confirm in time that its bid is withdrawn")

// Forfeit is an effect: a pledged bid has failed, and its builder must pledge no more until it is reinstated.
type Forfeit struct {
	Bid     *auction.Bid
	Verdict string
	Cause   auction.Cause
}

// Failed answers for a pledged bid that has not passed. Its builder hears that it is invalid only once a quorum has withdrawn it.
// One that is not known to be secured is withdrawn all the same, but puts no collateral on hold.
func (k *Keeper) Failed(request host.RequestID, bid *auction.Bid, refusal *auction.Refusal, secured bool) {
	switch refusal.Code {
	case auction.Overloaded: // it was never run
		k.Refuse(request, refusal)
	case auction.SimulationFailed:
		if secured {
			k.Emit(Forfeit{Bid: bid, Verdict: refusal.Detail, Cause: refusal.Cause})
		}
		k.node.WithdrawFailed(bid, func(won bool) {
			if !won {
				refusal = unconfirmed
			}
			k.Refuse(request, refusal)
		})
	default:
		k.Refuse(request, auction.Refuse(auction.Unavailable, "%s (%s)", noVerdict, refusal.Detail))
	}
}

// Precaution reports whether to withdraw a failed bid that no collateral is known to cover, and if so notes that.
// Another relay may have heard sooner of some that does. Each takes a round of votes, so a flood gets only a few.
func (k *Keeper) Precaution(bid *auction.Bid, listed bool) bool {
	payer := sender{slot: bid.Key.Slot}
	if listed {
		payer.builder = bid.Rank.Builder
	}
	k.precautions[payer]++
	return k.Level >= level.Facts && k.precautions[payer] <= maxPrecautions
}

// sender is a listed builder in one slot, or with no key all the others.
type sender struct {
	slot    auction.Slot
	builder auction.PublicKey
}

// withdrawOverdue stands in for an entry relay that has died. A follower waits longer, as it is needed only for a step that no voter has.
func (k *Keeper) withdrawOverdue() {
	patience := Patience
	if !k.Self.Voter {
		patience += Patience / 2
	}
	for _, parent := range k.window.Parents() {
		for _, lane := range parent.Lanes.Live() {
			top := lane.Top()
			if !top.Pledged || top.IsCut() || k.isOver(top.Key.Slot) && !k.Self.Voter || k.isSuperseded(top) {
				continue
			}
			if _, seen := k.toppedAt[top]; !seen {
				k.toppedAt[top] = k.Now
			}
			if k.Due(k.toppedAt[top] + patience) {
				k.toppedAt[top] = k.Now
				k.node.Withdraw(top)
			}
		}
	}
}

// isSuperseded reports whether a firm bid that is as good is stored, which may be the same one.
func (k *Keeper) isSuperseded(pledged *auction.Bid) bool {
	firm := k.window.Find(pledged.Key).Register.Top()
	return firm != nil && !pledged.Rank.Beats(&firm.Rank)
}

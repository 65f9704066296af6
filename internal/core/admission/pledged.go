package admission

import (
	"time"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/core/message"
	"github.com/tollgate-relay/tollgate/internal/core/replication"
)

// mayWin reports whether a bid would be replicated if it were valid now.
func (a *Admission) mayWin(w *waiting, bid *auction.Bid) bool {
	offer, c := w.Offer, &a.config
	offer.Key = bid.Key
	return a.queueFor(bid.Key) != nil && c.Window.Find(bid.Key).Suits(w.ParentRoot) && c.Gossip.WhyOverruled(bid.Key) == nil &&
		a.screen(&offer) == nil && !c.Replicator.Bar(bid.Key).Beats(&bid.Rank) && !c.Window.Find(bid.Key).Has(bid)
}

// pledge has a bid stored and served while it is simulated.
func (a *Admission) pledge(w *waiting, upload replication.Upload) {
	w.staged = upload.Bid
	a.overtake(upload.Bid) // a follower is not sent its own Valid
	a.config.Lanes.Valid(upload.Bid)
	a.config.Replicator.Pledge(upload, w.holders)
}

// pledgeOf returns the pledge that a verdict is on, if any. A bid that fails here may have been pledged at another
// relay, which has heard sooner of its collateral or that a hold has ended, or was not asked to wait for the simulator.
func (a *Admission) pledgeOf(w *waiting, upload replication.Upload, refusal *auction.Refusal) *auction.Bid {
	if w.staged != nil && w.staged.Pledged {
		return w.staged
	}
	if refusal == nil || refusal.Code != auction.SimulationFailed || upload.Bid == nil {
		return nil
	}
	if pledged := upload.Bid.Sequenced(w.Sequence).AsPledged(true); a.isSecured(pledged, upload) || a.config.MayBePledged(upload.Bid, w.Listed) {
		return pledged
	}
	return nil
}

func (a *Admission) isSecured(pledged *auction.Bid, upload replication.Upload) bool {
	return upload.Secured || a.config.Window.Record(pledged.StepID()) != nil
}

// redeem takes the verdict on a pledged bid. One that has passed is replicated even if it can no longer win, since it may have been sold.
func (a *Admission) redeem(w *waiting, pledged *auction.Bid, upload replication.Upload, refusal *auction.Refusal, work time.Duration) {
	offered := w.Key
	if w.Key = pledged.Key; refusal != nil && refusal.Code != auction.SimulationFailed && a.isBeaten(&w.Offer) {
		refusal = replication.Outbid
	}
	switch a.settle(w, refusal, work); {
	case refusal != nil:
		a.count(w.account, -1)
		if w.launched {
			a.tellScheduler(&message.Sent{Key: offered, Rank: w.Rank, Done: true, Returned: true})
		}
		if refusal.Code == auction.Outbid {
			a.Outbid(w.Request, pledged)
		} else {
			a.config.PledgeFailed(w.Request, pledged, refusal, pledged == w.staged || a.isSecured(pledged, upload))
		}
	case w.Key.Slot < a.config.Window.Oldest():
		a.refuse(a.config.Window.WhyOver(w.Key.Slot), w)
	default:
		upload.Bid, upload.Metered = upload.Bid.Sequenced(w.Sequence), true
		w.upload = &upload
		a.replicate(w)
	}
}

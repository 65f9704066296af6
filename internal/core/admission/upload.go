package admission

import (
	"maps"
	"slices"
	"time"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/core/freshness"
	"github.com/tollgate-relay/tollgate/internal/core/host"
	"github.com/tollgate-relay/tollgate/internal/core/message"
	"github.com/tollgate-relay/tollgate/internal/core/placement"
	"github.com/tollgate-relay/tollgate/internal/core/replication"
)

const (
	// uploadPatience is how long the rest of a class waits for the bid that has its credit.
	uploadPatience = 100 * time.Millisecond
	// usualHeaderBytes is as much of a header as launchBytes covers.
	usualHeaderBytes = 4 << 10
	// A relay that gets busyFor ahead of one launch each busyGap has enough to do with its own bids.
	busyGap, busyFor = 200 * time.Millisecond, 4 * time.Second
)

// Validate is an effect: an offer's payload must be fetched, checked and put in memory.
// Validated must follow, within a deadline.
type Validate struct {
	Request host.RequestID
	// Launched is set if the bid may be staged before its checks have ended.
	Launched bool
	// Holders, if set, may be sent the payload's pieces as they arrive.
	Holders placement.Placement
	// Unchecked is how many bytes may go to them before the bid has passed any check, besides new blobs.
	Unchecked int
}

// useGrant sends a contender on its way, and reports whether that was a launch.
// Only a member's bytes leave unchecked. For any other sender a grant shows that the bid is worth checking.
func (a *Admission) useGrant(w *waiting) (launched bool) {
	if a.remove(w); w.Sequence == 0 {
		w.queue.firmSince = host.Forever
	}
	if w.upload == nil && w.account.class != member {
		work := &a.pools[w.account.class].work
		work.paidAt = max(work.paidAt, a.Now+uploadPatience)
		a.upload(w)
		return false
	}
	a.lent, w.launched, w.pace, w.staged, w.holders = false, true, a.pace, nil, a.config.Replicator.Choose(w.Key.Slot)
	a.tellScheduler(&message.Sent{Key: w.Key, Rank: w.Rank, Replaceable: w.Sequence != 0})
	if a.launches.charge(a.Now, busyGap); a.launches.owed(a.Now) > busyFor {
		a.Peers.Busy(a.Now)
	}
	switch {
	case w.upload == nil:
		a.upload(w)
	case w.isTooHeavy(w.upload.NewBytes):
		a.tellScheduler(&message.Sent{Key: w.Key, Rank: w.Rank, Done: true, Returned: true, Heavy: true})
		a.add(w.queue, w)
	default:
		a.replicate(w)
	}
	return true
}

// giveTurns has bids checked whose senders have no credit. A huge value buys nothing here.
func (a *Admission) giveTurns() {
	for class := range classes {
		p := &a.pools[class]
		for p.turns.Len() > 0 && (class == member || !p.credit.good(a.Now)) && a.Due(p.work.paidAt) {
			w := a.nextOf(p.next())
			p.work.charge(a.Now, turnCost*coreShare)
			a.remove(w)
			a.upload(w)
		}
	}
}

// nextOf returns a sender's best offer in its newest auction. While its bids keep failing every other
// one is its lowest, or a forger behind a builder's own proxy could bury that builder's bid for ever.
func (a *Admission) nextOf(sender *account) (next *waiting) {
	for _, q := range a.queues {
		if l := q.lanes[sender]; l != nil {
			if next = l.offers[len(l.offers)-1]; sender.failures > 0 && sender.failures%2 == 0 {
				next = l.offers[0]
			}
		}
	}
	host.Assert(next != nil, "a sender in line has an offer to check")
	return next
}

func (a *Admission) upload(w *waiting) {
	host.Assert(!w.account.uploading, "a sender uploads one bid at a time")
	a.Counts.Uploads++
	a.uploading[w.Request], w.uploadingSince, w.account.uploading = w, a.Now, true
	a.spend(w.account)
	job := Validate{Request: w.Request, Launched: w.launched}
	if a.config.Replicator.Striped(w.holders) {
		job.Holders, job.Unchecked = w.holders, unchecked(w.pace)
	}
	a.Emit(job)
}

// spend leaves a sender with no credit, whatever the reason.
func (a *Admission) spend(sender *account) {
	sender.credit.from = a.Now + doubt
	a.file(sender)
}

// free lets the sender of a bid go on, with its credit if it has earned that back.
func (a *Admission) free(w *waiting, earned bool) {
	if earned {
		w.account.credit.from = 0
	}
	a.file(w.account)
	w.queue.wantedAt = freshness.Never // its newer bids were hidden meanwhile
}

// Staged reports that a launched bid has passed its quick checks, and may be stored while the slow ones run.
func (a *Admission) Staged(request host.RequestID, upload replication.Upload) {
	w := a.uploading[request]
	if w == nil || !w.launched || w.staged == nil && w.isTooHeavy(upload.NewBytes) {
		return
	}
	upload.Bid = upload.Bid.Sequenced(w.Sequence)
	upload.Bid, upload.Metered = upload.Bid.AsPledged(upload.Bid.Pledged && a.mayWin(w, upload.Bid)), w.staged != nil
	if w.staged == nil {
		w.unproven, w.account.uploading = true, false
		w.account.staged++
		a.free(w, w.account.failures == 0)
	}
	if upload.Bid.Pledged {
		a.pledge(w, upload)
	} else if w.staged == nil {
		w.staged = upload.Bid
		a.config.Replicator.Stage(upload, w.holders)
	}
	a.advanceAll()
}

// Validated reports how a Validate went: with an upload, or with a refusal. work is the time of a core that it took.
func (a *Admission) Validated(request host.RequestID, upload replication.Upload, refusal *auction.Refusal, work time.Duration) {
	w := a.uploading[request]
	if w == nil {
		return // another roster's node asked
	}
	defer a.advanceAll()
	delete(a.uploading, request)
	if pledged := a.pledgeOf(w, upload, refusal); pledged != nil {
		a.redeem(w, pledged, upload, refusal, work)
		return
	}
	a.settle(w, refusal, work)
	offered := w.Key
	if refusal == nil {
		// Only the payload shows which attributes the bid was built on.
		upload.Bid = upload.Bid.Sequenced(w.Sequence)
		w.Key, w.upload = upload.Bid.Key, &upload
		refusal = a.config.Gossip.WhyOverruled(w.Key)
		if found := a.config.Window.Find(w.Key); found.IsOpen() && !found.Suits(w.ParentRoot) {
			refusal = misnamed
		}
	}
	q := a.queueFor(w.Key)
	heavy := refusal == nil && w.staged == nil && w.isTooHeavy(upload.NewBytes)
	if q != nil && refusal == nil && w.launched && !heavy && a.screen(&w.Offer) == nil && !a.isHeldBack(w) {
		a.replicate(w)
		return
	}
	if w.launched {
		a.tellScheduler(&message.Sent{Key: offered, Rank: w.Rank, Done: true, Returned: refusal != nil || heavy, Heavy: heavy})
	}
	switch {
	case q == nil && w.Key.Slot < a.config.Window.Oldest():
		a.refuse(a.config.Window.WhyOver(w.Key.Slot), w)
	case q == nil:
		a.refuse(unannounced, w)
	case refusal != nil:
		w.upload = &upload // it has been read, so its auction is known
		a.refuse(refusal, w)
	default:
		a.requeue(q, w)
	}
}

// overtake frees the senders of the staged bids that a valid or pledged one beats. Those wait unchecked to be outbid, and hold nobody back.
func (a *Admission) overtake(valid *auction.Bid) {
	for _, request := range slices.Sorted(maps.Keys(a.uploading)) {
		if w := a.uploading[request]; w.unproven && valid.Sequence == 0 && w.staged.Key == valid.Key && valid.Rank.Beats(&w.Rank) {
			w.unproven = false
			w.account.staged--
			a.free(w, false)
			a.WakeAt(a.Now)
		}
	}
}

// settle charges a sender for a bid whose checks have ended. One that was outbid first proves nothing either way.
func (a *Admission) settle(w *waiting, refusal *auction.Refusal, work time.Duration) {
	sender := w.account
	if w.unproven {
		w.unproven = false
		sender.staged--
	} else if w.staged == nil {
		sender.uploading = false
	}
	if !w.launched {
		a.pools[sender.class].work.charge(a.Now, work*coreShare)
	}
	if refusal == nil {
		sender.failures = 0
		a.acquit(w)
		sender.used.charge(a.Now, 0) // it is not idle
		if sender.class == claimant {
			a.open(provenName(&w.Offer), w.Network)
		}
	} else if refusal.Code != auction.Outbid {
		sender.failures++
		sender.used.charge(a.Now, a.Now-w.uploadingSince)
		a.spend(sender)
		a.suspect(w)
	}
	a.free(w, sender.failures == 0)
}

// replicate judges a bid once more, since a firm one that cannot be sold would leave its proposer with no header.
func (a *Admission) replicate(w *waiting) {
	if refusal := a.whyNotTake(w.upload.Bid); refusal != nil {
		a.tellScheduler(&message.Sent{Key: w.Key, Rank: w.Rank, Done: true, Returned: true})
		a.refuse(refusal, w)
		return
	}
	if w.account.class == stranger {
		w.upload.StrangersBytes = w.upload.NewBytes + w.upload.Pieces*listingBytes + launchBytes
		a.strangersDisk.charge(a.Now, diskTime(w.upload.StrangersBytes))
		w.account.disk.charge(a.Now, 2*diskTime(w.upload.StrangersBytes))
	}
	a.count(w.account, -1)
	a.overtake(w.upload.Bid)
	a.config.Lanes.Valid(w.upload.Bid)
	a.watch.add(w.upload.Bid, a.Self.ID)
	a.config.Replicator.Start(w.Request, *w.upload, w.holders)
}

// Left reports bytes of a bid that have gone to its holders while it is uploaded, and all that are kept back.
func (a *Admission) Left(request host.RequestID, bytes, kept int) {
	if w := a.uploading[request]; w != nil {
		w.intake.note(a.Now, w.uploadingSince, bytes, kept)
		a.tellScheduler(&message.Sent{Key: w.Key, Rank: w.Rank, Bytes: bytes, Kept: kept})
	}
}

// Shipped reports the rest of them, which went with its manifest. Validators' deposits
// can make a header large, and unlike the payload every voter must take it in.
func (a *Admission) Shipped(bid *auction.Bid, bytes int) {
	bytes += max(len(bid.Header)-usualHeaderBytes, 0) * len(a.Roster.AllVoters())
	a.tellScheduler(&message.Sent{Key: bid.Key, Rank: bid.Rank, ID: bid.StepID(), Bytes: bytes, Done: true})
}

// HoldersAhead returns where to send a piece that a bid for a slot is expected to have, or nil.
func (a *Admission) HoldersAhead(slot auction.Slot) placement.Placement {
	if holders := a.config.Replicator.Choose(slot); a.config.Replicator.Striped(holders) {
		return holders
	}
	return nil
}

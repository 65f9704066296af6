package admission

import (
	"time"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/core/host"
	"github.com/tollgate-relay/tollgate/internal/core/message"
	"github.com/tollgate-relay/tollgate/internal/core/placement"
	"github.com/tollgate-relay/tollgate/internal/core/replication"
)

const maxUploads = 32

// Validate is an effect: an offer's payload must be fetched, checked and put in memory.
// Validated must follow, within a deadline.
type Validate struct {
	Request host.RequestID
	// Holders, if set, may be sent the payload's pieces as they arrive.
	Holders placement.Placement
}

func (a *Admission) useGrant(q *queue, w *Waiting) {
	q.Remove(w)
	w.Granted, w.holders, w.staged = true, a.config.Replicator.Choose(w.Key.Slot, a.late), false
	if w.Upload == nil {
		a.upload(w)
	} else {
		a.replicate(w)
	}
}

func (a *Admission) upload(w *Waiting) {
	a.Counts.Uploads++
	a.sources.BeginUpload(w, a.Now)
	a.uploading[w.Request] = w
	job := Validate{Request: w.Request}
	if a.config.Replicator.Striped(w.holders) {
		job.Holders = w.holders
	}
	a.Emit(job)
}

// Simulating reports that a bid has passed every check but the simulator's, and may be
// stored meanwhile. Its builder is then free to upload the next.
func (a *Admission) Simulating(request host.RequestID, upload replication.Upload) {
	w := a.uploading[request]
	if w == nil || !w.Granted {
		return
	}
	a.sources.EndUpload(w)
	w.staged = true
	a.config.Replicator.Stage(upload, w.holders)
	a.reportSent(upload, w.holders)
	a.WakeAt(a.Now)
}

// Validated reports how a Validate went: with an upload, or with a refusal.
func (a *Admission) Validated(request host.RequestID, upload replication.Upload, refusal *auction.Refusal) {
	w := a.uploading[request]
	if w == nil {
		return // another roster's node asked
	}
	delete(a.uploading, request)
	if !w.staged {
		a.sources.EndUpload(w)
	}
	a.sources.Judge(w, refusal, a.Now)
	if refusal == nil {
		// Only the payload shows which attributes the bid was built on.
		w.Key, w.Upload = upload.Bid.Key, &upload
	}
	q := a.queueFor(w.Key)
	switch {
	case q == nil && w.Key.Slot < a.config.Window.Oldest():
		a.refuse(auction.SlotOver, w)
		return
	case q == nil:
		a.refuse(unannounced, w)
		return
	case refusal != nil:
		a.refuse(refusal, w)
		q.nextPrevalidation = a.Now // junk must not use up the pre-validations
	case !w.Granted:
		q.nextPrevalidation += time.Duration(upload.NewBytes) * time.Second / prevalidatedBytesPerSecond
		a.requeue(q, w)
	case a.screen(&w.Offer) == nil && !a.config.Replicator.Bar(w.Key).Beats(&w.Rank):
		a.replicate(w)
	default:
		a.requeue(q, w)
	}
	a.advance(q)
}

func (a *Admission) replicate(w *Waiting) {
	a.sources.Leave(&w.Offer)
	a.config.Replicator.Start(w.Request, *w.Upload, w.holders)
	if !w.staged {
		a.reportSent(*w.Upload, w.holders)
	}
}

func (a *Admission) reportSent(upload replication.Upload, holders placement.Placement) {
	sent := &message.Sent{ID: upload.Bid.ID, NewBytes: upload.NewBytes}
	for _, group := range holders {
		sent.To = sent.To.With(a.Roster.RegionOf(group[0]))
	}
	a.Send(host.Direct(a.schedulerID()), sent)
}

// HoldersAhead returns where to send a piece that a bid for a slot is expected to have, or nil.
func (a *Admission) HoldersAhead(slot auction.Slot) placement.Placement {
	if holders := a.config.Replicator.Choose(slot, a.late); a.config.Replicator.Striped(holders) {
		return holders
	}
	return nil
}

package release

import (
	"slices"
	"time"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/core/delivery/env"
	"github.com/tollgate-relay/tollgate/internal/core/host"
	"github.com/tollgate-relay/tollgate/internal/core/level"
	"github.com/tollgate-relay/tollgate/internal/core/message"
)

const (
	// SubmitPause is how long beacon nodes are spared a block that they are working on, or have rejected.
	SubmitPause = 500 * time.Millisecond
	// lastLook is when a request that still waits has them look again, whatever the pause. If the publisher
	// has died only they can vouch for the block, and the later they look, the likelier they have imported it.
	lastLook = arriveBy - 100*time.Millisecond
	// shortestPause holds even then.
	shortestPause = 50 * time.Millisecond
	// Nodes that will not vouch for a block are spared it too, for twice as long each time, since some never will.
	firstUnprovenPause, lastUnprovenPause = 50 * time.Millisecond, 2 * time.Second
)

// submission paces one block's attempts at this relay's beacon nodes. All who ask share the next
// verdict. An old rejection is never given again, since the nodes may only have been lagging.
//
// Only a claimed block goes with its payload, so a turn has at most one such, and one for each block that goes alone.
type submission struct {
	job                Publish
	askers             []host.Route
	begunAt, notBefore time.Duration
	// wanted is set if somebody has asked since the latest attempt began, and still waits.
	wanted   bool
	underWay int
	rejected bool
	// unprovenPause followed the last answer that proved nothing.
	unprovenPause time.Duration
}

func (d *Releaser) submissionOf(root auction.Hash, alone bool) *submission {
	if at := slices.IndexFunc(d.submissions, func(s *submission) bool { return s.job.Root == root && s.job.Alone() == alone }); at >= 0 {
		return d.submissions[at]
	}
	return nil
}

// Submit hands a block to this relay's beacon nodes, now or after their pause.
func (d *Releaser) Submit(asker host.Route, job Publish) {
	d.claims.Compare(job.turn(), job.Root)
	s := d.submissionOf(job.Root, job.Alone())
	if s == nil {
		s = &submission{notBefore: d.Now}
		d.submissions = append(d.submissions, s)
	}
	s.askers = slices.DeleteFunc(s.askers, func(other host.Route) bool { return other.Peer == asker.Peer })
	job.By, job.Supported = max(job.By, s.job.By), job.Supported || s.job.Supported
	s.job, s.askers, s.wanted = job, append(s.askers, asker), true
	d.advanceSubmission(s)
}

// pauseEnd returns when the nodes may next be given the block. A pause that
// would end after a request's last look, or shortly before it, ends at that look.
func (d *Releaser) pauseEnd(s *submission) (at time.Duration, isLastLook bool) {
	if s.underWay > 0 || !s.rejected && s.unprovenPause == 0 {
		return s.notBefore, false
	}
	for _, b := range d.blocks {
		for _, r := range b.requests {
			look := r.at + lastLook
			if b.Root == s.job.Root && !b.publication.done && look >= s.begunAt+shortestPause && look < s.notBefore+PublishPatience {
				return look, true
			}
		}
	}
	return s.notBefore, false
}

func (d *Releaser) advanceSubmission(s *submission) (finished bool) {
	at, isLastLook := d.pauseEnd(s)
	if !d.Due(at) {
		return false
	}
	if !s.job.Alone() { // the block may have gained support during the pause
		signed := &env.SignedBlock{Key: s.job.Bid.Key, Proposer: s.job.Proposer, Root: s.job.Root}
		if d.isSupported(signed) {
			s.job.By, s.job.Supported = max(s.job.By, d.releaseBy(signed)), true
		}
	}
	// Whoever asked may not have known of a rival.
	barred := !s.job.Alone() && !s.job.Supported && d.awaitsVotes(s.job.turn(), s.job.Root)
	allowed := d.LatestTime() < s.job.By && !barred
	if !allowed && s.underWay <= 0 {
		// Those who asked hear that nothing was done, and may ask again with a later time.
		d.answer(s, s.job.News(auction.Unreachable, ""))
	} else if allowed && (s.wanted || isLastLook) {
		d.Emit(s.job)
		for _, sale := range d.claims.ClaimOf(s.job.turn()).SalesOf(s.job.Root) {
			sale.Given = sale.Given || !s.job.Alone()
			d.WakeAt(max(d.judge.NextExaminationOf(s.job.turn(), sale), d.Now))
		}
		s.wanted, s.underWay, s.begunAt, s.notBefore = false, s.underWay+1, d.Now, d.After(SubmitPause)
	}
	return s.underWay <= 0 && (s.unprovenPause == 0 || d.Due(s.notBefore+SubmitPause))
}

func (d *Releaser) answer(s *submission, news *message.Published) {
	for _, asker := range s.askers {
		d.Send(asker, news)
	}
	s.askers, s.wanted = nil, false
}

func (p *Publish) News(verdict auction.Verdict, detail string) *message.Published {
	return &message.Published{Slot: p.Slot, Proposer: p.Proposer, Root: p.Root, Alone: p.Alone(), Verdict: verdict, Detail: detail}
}

// Published reports how a Publish went. It returns whether that is the first news that the payload is public, or imported.
func (d *Releaser) Published(job Publish, verdict auction.Verdict, detail string) (isNews bool) {
	if verdict == auction.NoPayload {
		verdict = auction.Unreachable
		d.fetchAgain(job.Root)
	}
	if verdict.IsPublic() && !job.Alone() {
		d.offers.NoteAccepted(job.Bid)
	}
	c := d.claims.ClaimOf(job.turn())
	news, known := job.News(verdict, detail), !job.Alone() && c.IsPublished(job.Root)
	news.Accused = job.Accused && d.Level >= level.Facts
	// Nodes that say less than is known are importing it, or lagging.
	if known && c.IsImported(job.Root) {
		news = job.News(auction.Broadcast, "")
	} else if known {
		news = job.News(max(verdict, auction.Relayed), "")
	}
	if s := d.submissionOf(job.Root, job.Alone()); s != nil {
		d.answer(s, news)
		s.underWay--
		s.rejected, s.notBefore = verdict == auction.Rejected || verdict == auction.InvalidPayload, d.After(0)
		if s.rejected {
			s.notBefore = d.After(SubmitPause)
		} else if verdict == auction.Unproven || verdict == auction.Dropped {
			s.unprovenPause = min(max(2*s.unprovenPause, firstUnprovenPause), lastUnprovenPause)
			s.notBefore = d.After(s.unprovenPause)
		}
	}
	if verdict.IsPublic() && (!known || verdict.IsImported() && !c.IsImported(job.Root)) {
		d.Broadcast(d.Roster.AllVoters(), news)
		if !known {
			d.spread(job)
		}
		d.OnPublished(d.Self.ID, news)
		return true
	}
	return false
}

package admission

import (
	"cmp"
	"maps"
	"time"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
)

const (
	// MaxWaitingPerSource is half a second of the whole network's burst.
	MaxWaitingPerSource = 5_000
	// maxUploadsPerSender leaves side turns to others while one address withholds under many keys.
	maxUploadsPerSender = 16
	// probation is how long a failed upload keeps a source out of the region's turns.
	probation = 5 * time.Minute
)

type source struct {
	waiting   int
	uploading bool
	proven    bool
	failed    bool
	failedAt  time.Duration
	lastTurn  time.Duration
}

type sender struct {
	lastFailed       bool
	strangersWaiting int
	uploads          int
	lastTurn         time.Duration
}

// Sources remembers how senders have behaved. An offer's value is only a claim
// until its payload has been validated, so only senders in good standing compete
// by value for the region's turns. The others share side turns in rotation, where
// a huge value buys nothing.
type Sources struct {
	byName  map[string]source
	senders map[string]sender
}

// NewSources returns an empty record.
func NewSources() *Sources {
	return &Sources{byName: map[string]source{}, senders: map[string]sender{}}
}

// Enter counts an offer against its source's allowance, if there is room.
// Strangers at one address share one allowance.
func (s *Sources) Enter(offer *Offer) bool {
	if s.byName[offer.Source].waiting >= MaxWaitingPerSource || !offer.Listed && s.senders[offer.Sender].strangersWaiting >= MaxWaitingPerSource {
		return false
	}
	s.count(offer, 1)
	return true
}

// Leave undoes Enter.
func (s *Sources) Leave(offer *Offer) { s.count(offer, -1) }

func (s *Sources) count(offer *Offer, change int) {
	src, from := s.byName[offer.Source], s.senders[offer.Sender]
	src.waiting += change
	if !offer.Listed {
		from.strangersWaiting += change
	}
	keep(s.byName, offer.Source, src)
	keep(s.senders, offer.Sender, from)
}

// keep stores a record, or drops it if there is nothing to remember.
func keep[T comparable](records map[string]T, name string, record T) {
	var blank T
	if record == blank {
		delete(records, name)
	} else {
		records[name] = record
	}
}

// BeginUpload records that a source has been asked for a payload.
func (s *Sources) BeginUpload(w *Waiting, now time.Duration) {
	src, from := s.byName[w.Source], s.senders[w.Sender]
	src.uploading, src.lastTurn = true, now
	from.uploads, from.lastTurn = from.uploads+1, now
	s.byName[w.Source], s.senders[w.Sender] = src, from
}

// EndUpload records how an upload went: refused, or else valid.
func (s *Sources) EndUpload(w *Waiting, refusal *auction.Refusal, now time.Duration) {
	src, from := s.byName[w.Source], s.senders[w.Sender]
	src.uploading, from.uploads = false, from.uploads-1
	switch {
	case refusal == nil:
		src.proven, from.lastFailed = true, false
	case refusal.Blame() == auction.Sender:
		src.failed, src.failedAt, from.lastFailed = true, now, true
	case refusal.Blame() == auction.EitherSide:
		// One valid bid restores it, so an honest builder loses little and a liar cannot keep taking turns.
		src.proven = false
	}
	s.byName[w.Source], s.senders[w.Sender] = src, from
}

// Forget drops the sources that have been quiet for longer than a probation.
func (s *Sources) Forget(now time.Duration) {
	maps.DeleteFunc(s.byName, func(_ string, src source) bool {
		return src.waiting == 0 && !src.uploading && now-max(src.lastTurn, src.failedAt) > probation
	})
	maps.DeleteFunc(s.senders, func(_ string, from sender) bool {
		return from.strangersWaiting == 0 && from.uploads == 0 && now-from.lastTurn > probation
	})
}

// competes reports whether an offer's value can be believed enough to win a turn.
func (src source) competes(w *Waiting, now time.Duration) bool {
	if w.Upload != nil {
		return true
	}
	return !src.uploading && (w.Listed || src.proven) && (!src.failed || now-src.failedAt > probation)
}

// ForTurn picks the best offer that is validated, or from a source in good
// standing that is not already uploading, or nil. Offers are given lowest first.
func (s *Sources) ForTurn(offers []*Waiting, now time.Duration) *Waiting {
	for i := len(offers) - 1; i >= 0; i-- {
		if s.byName[offers[i].Source].competes(offers[i], now) {
			return offers[i]
		}
	}
	return nil
}

// ForSideTurn picks, of the offers that do not compete for turns, the best of
// the sender and then the source that has gone longest without one, or nil.
// Senders come first because one can make up any number of sources.
//
// After a failed upload a sender's oldest offer goes next, not its best: a forger
// behind the builder's own proxy could otherwise outbid it for ever.
func (s *Sources) ForSideTurn(offers []*Waiting, now time.Duration) (pick *Waiting) {
	var senderTurn, sourceTurn time.Duration
	for i := len(offers) - 1; i >= 0; i-- {
		w := offers[i]
		src, from := s.byName[w.Source], s.senders[w.Sender]
		if src.uploading || src.competes(w, now) || from.uploads >= maxUploadsPerSender {
			continue
		}
		order := cmp.Or(cmp.Compare(from.lastTurn, senderTurn), cmp.Compare(src.lastTurn, sourceTurn))
		if pick == nil || order < 0 || order == 0 && from.lastFailed && w.Since < pick.Since {
			pick, senderTurn, sourceTurn = w, from.lastTurn, src.lastTurn
		}
	}
	return pick
}

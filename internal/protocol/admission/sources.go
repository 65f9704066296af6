package admission

import (
	"cmp"
	"maps"
	"time"

	"github.com/tollgate-relay/tollgate/internal/protocol/auction"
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
	uploads  int
	lastTurn time.Duration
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
func (s *Sources) Enter(name string) bool {
	src := s.byName[name]
	if src.waiting >= MaxWaitingPerSource {
		return false
	}
	src.waiting++
	s.byName[name] = src
	return true
}

// Leave undoes Enter.
func (s *Sources) Leave(name string) {
	src := s.byName[name]
	src.waiting--
	if src == (source{}) {
		delete(s.byName, name)
		return
	}
	s.byName[name] = src
}

// BeginUpload records that a source has been asked for a payload.
func (s *Sources) BeginUpload(w *Waiting, now time.Duration) {
	src := s.byName[w.Source]
	src.uploading, src.lastTurn = true, now
	s.byName[w.Source] = src
	s.senders[w.Sender] = sender{uploads: s.senders[w.Sender].uploads + 1, lastTurn: now}
}

// EndUpload records how an upload went: refused, or else valid.
func (s *Sources) EndUpload(w *Waiting, refusal *auction.Refusal, now time.Duration) {
	from := s.senders[w.Sender]
	from.uploads--
	s.senders[w.Sender] = from
	src := s.byName[w.Source]
	src.uploading = false
	switch {
	case refusal == nil:
		src.proven = true
	case refusal.Code == auction.Unavailable || refusal.Code == auction.Overloaded:
		// A simulator that is down or busy says nothing about the builder.
	default:
		src.failed, src.failedAt = true, now
	}
	s.byName[w.Source] = src
}

// Forget drops the sources that have been quiet for longer than a probation.
func (s *Sources) Forget(now time.Duration) {
	maps.DeleteFunc(s.byName, func(_ string, src source) bool {
		return src.waiting == 0 && !src.uploading && now-max(src.lastTurn, src.failedAt) > probation
	})
	maps.DeleteFunc(s.senders, func(_ string, from sender) bool { return from.uploads == 0 && now-from.lastTurn > probation })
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
func (s *Sources) ForSideTurn(offers []*Waiting, now time.Duration) (pick *Waiting) {
	var senderTurn, sourceTurn time.Duration
	for i := len(offers) - 1; i >= 0; i-- {
		w := offers[i]
		src, from := s.byName[w.Source], s.senders[w.Sender]
		if src.uploading || src.competes(w, now) || from.uploads >= maxUploadsPerSender {
			continue
		}
		if pick == nil || cmp.Or(cmp.Compare(from.lastTurn, senderTurn), cmp.Compare(src.lastTurn, sourceTurn)) < 0 {
			pick, senderTurn, sourceTurn = w, from.lastTurn, src.lastTurn
		}
	}
	return pick
}

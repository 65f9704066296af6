package admission

import (
	"maps"
	"time"

	"github.com/tollgate-relay/tollgate/internal/protocol/auction"
)

const (
	// MaxWaitingPerSource is half a second of the whole network's burst.
	MaxWaitingPerSource = 5_000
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

// Sources remembers how senders have behaved. An offer's value is only a claim
// until its payload has been validated, so only senders in good standing compete
// by value for the region's turns. The others share side turns in rotation, where
// a huge value buys nothing.
type Sources struct {
	byName map[string]source
}

// NewSources returns an empty record.
func NewSources() *Sources { return &Sources{byName: map[string]source{}} }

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
func (s *Sources) BeginUpload(name string, now time.Duration) {
	src := s.byName[name]
	src.uploading, src.lastTurn = true, now
	s.byName[name] = src
}

// EndUpload records how an upload went: refused, or else valid.
func (s *Sources) EndUpload(name string, refusal *auction.Refusal, now time.Duration) {
	src := s.byName[name]
	src.uploading = false
	switch {
	case refusal == nil:
		src.proven = true
	case refusal.Code == auction.Unavailable || refusal.Code == auction.Overloaded:
		// A simulator that is down or busy says nothing about the builder.
	default:
		src.failed, src.failedAt = true, now
	}
	s.byName[name] = src
}

// Forget drops the sources that have been quiet for longer than a probation.
func (s *Sources) Forget(now time.Duration) {
	maps.DeleteFunc(s.byName, func(_ string, src source) bool {
		return src.waiting == 0 && !src.uploading && now-max(src.lastTurn, src.failedAt) > probation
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
// the source that has gone longest without one, or nil.
func (s *Sources) ForSideTurn(offers []*Waiting, now time.Duration) (pick *Waiting) {
	var pickLastTurn time.Duration
	for i := len(offers) - 1; i >= 0; i-- {
		w := offers[i]
		src := s.byName[w.Source]
		if src.uploading || src.competes(w, now) {
			continue
		}
		if pick == nil || src.lastTurn < pickLastTurn {
			pick, pickLastTurn = w, src.lastTurn
		}
	}
	return pick
}

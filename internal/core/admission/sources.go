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
	// maxUploadsPerSender leaves pre-validations to others while one address withholds under many keys.
	maxUploadsPerSender = 16
	// uploadPatience is how long a listed builder's upload holds back the bids that it has since beaten.
	uploadPatience = 100 * time.Millisecond
	// probation is how long a failed upload keeps a source out of the region's grants.
	probation = 5 * time.Minute
)

type source struct {
	waiting   int
	uploading bool
	proven    bool
	// trustedFrom is when its probation ends.
	trustedFrom time.Duration
	askedAt     time.Duration
}

type sender struct {
	lastFailed      bool
	unlistedWaiting int
	uploads         int
	// Keys are free, so the strangers at one address use one grant at a time, and share a probation for wasting it.
	usingGrant  bool
	trustedFrom time.Duration
	askedAt     time.Duration
}

// Sources remembers how senders have behaved. An offer's value is only a claim
// until its payload has been validated, so only senders in good standing compete
// by value for the region's grants. The others share pre-validations in rotation, where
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
// All at one address that have not logged in as a listed builder share one allowance.
func (s *Sources) Enter(offer *Offer) bool {
	if s.byName[offer.Source].waiting >= MaxWaitingPerSource || !offer.Listed && s.senders[offer.Sender].unlistedWaiting >= MaxWaitingPerSource {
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
		from.unlistedWaiting += change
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
	src.uploading, src.askedAt = true, now
	from.uploads, from.askedAt = from.uploads+1, now
	from.usingGrant = from.usingGrant || w.Granted && w.Stranger
	s.byName[w.Source], s.senders[w.Sender] = src, from
}

// EndUpload undoes BeginUpload.
func (s *Sources) EndUpload(w *Waiting) {
	src, from := s.byName[w.Source], s.senders[w.Sender]
	src.uploading, from.uploads = false, from.uploads-1
	from.usingGrant = from.usingGrant && (!w.Granted || !w.Stranger)
	s.byName[w.Source], s.senders[w.Sender] = src, from
}

// Judge records what became of an upload: it was refused, or else valid.
func (s *Sources) Judge(w *Waiting, refusal *auction.Refusal, now time.Duration) {
	src, from := s.byName[w.Source], s.senders[w.Sender]
	switch {
	case refusal == nil:
		src.proven, from.lastFailed = true, false
	case refusal.Blame() == auction.Sender:
		src.trustedFrom, from.lastFailed = now+probation, true
		if w.Granted && w.Stranger {
			from.trustedFrom = now + probation
		}
	case refusal.Blame() == auction.EitherSide:
		// One valid bid restores it, so an honest builder loses little and a liar cannot keep taking grants.
		src.proven = false
	}
	s.byName[w.Source], s.senders[w.Sender] = src, from
}

// Forget drops the sources that have been quiet for longer than a probation.
func (s *Sources) Forget(now time.Duration) {
	maps.DeleteFunc(s.byName, func(_ string, src source) bool {
		return src.waiting == 0 && !src.uploading && now > max(src.askedAt+probation, src.trustedFrom)
	})
	maps.DeleteFunc(s.senders, func(_ string, from sender) bool {
		return from.unlistedWaiting == 0 && from.uploads == 0 && now > max(from.askedAt+probation, from.trustedFrom)
	})
}

// trusted reports whether an offer's value can be believed enough to compete for a grant.
func (s *Sources) trusted(w *Waiting, now time.Duration) bool {
	src := s.byName[w.Source]
	onProbation := now <= src.trustedFrom || w.Stranger && now <= s.senders[w.Sender].trustedFrom
	return w.Upload != nil || (w.Listed || src.proven) && !onProbation
}

// busy reports whether an offer must wait for another's upload to end.
func (s *Sources) busy(w *Waiting) bool {
	return w.Upload == nil && (s.byName[w.Source].uploading || w.Stranger && s.senders[w.Sender].usingGrant)
}

// ForGrant picks the best offer that is validated, or from a source in good standing, or nil. A listed
// builder that is already uploading is waited for a while, and then passed over. Offers are given lowest first.
func (s *Sources) ForGrant(offers []*Waiting, now time.Duration) *Waiting {
	for i := len(offers) - 1; i >= 0; i-- {
		switch w := offers[i]; {
		case !s.trusted(w, now):
		case !s.busy(w):
			return w
		case w.Listed && now-s.byName[w.Source].askedAt < uploadPatience:
			return nil
		}
	}
	return nil
}

// ForPrevalidation picks, of the offers that do not compete for grants, the best of
// the sender and then the source that has gone longest without one, or nil.
// Senders come first because one can make up any number of sources.
//
// After a failed upload a sender's oldest offer goes next, not its best: a forger
// behind the builder's own proxy could otherwise outbid it for ever.
func (s *Sources) ForPrevalidation(offers []*Waiting, now time.Duration) (pick *Waiting) {
	var senderAsked, sourceAsked time.Duration
	for i := len(offers) - 1; i >= 0; i-- {
		w := offers[i]
		src, from := s.byName[w.Source], s.senders[w.Sender]
		if src.uploading || s.trusted(w, now) || from.uploads >= maxUploadsPerSender {
			continue
		}
		order := cmp.Or(cmp.Compare(from.askedAt, senderAsked), cmp.Compare(src.askedAt, sourceAsked))
		if pick == nil || order < 0 || order == 0 && from.lastFailed && w.Since < pick.Since {
			pick, senderAsked, sourceAsked = w, from.askedAt, src.askedAt
		}
	}
	return pick
}

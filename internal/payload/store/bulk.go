package store

import (
	"cmp"
	"errors"
	"iter"
	"math"
	"slices"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/payload"
)

// Copy is a valid bid, with all that a disk keeps of it.
type Copy struct {
	Record
	Payload payload.Payload
}

// Export reads valid bids in the order in which they were written, and verifies them. A piece that several
// have is read and hashed once. It passes over the bids that are missing, corrupt or unreadable.
func (s *Store) Export(refs []auction.Ref) iter.Seq[Copy] {
	return func(yield func(Copy) bool) {
		var entries []*entry
		for _, ref := range refs {
			if e, err := s.entry(bidKey(ref)); err == nil {
				entries = append(entries, e)
			}
		}
		slices.SortFunc(entries, byPlace)
		var seen map[extent]payload.Piece
		for i, e := range entries {
			if i == 0 || e.Place.Pack != entries[i-1].Place.Pack {
				seen = map[extent]payload.Piece{}
			}
			if p, err := s.payloadAmong(e, seen); err == nil && !yield(Copy{Record{&e.Bid, time.Unix(0, e.ReceivedAt)}, p}) {
				return
			}
		}
	}
}

func byPlace(a, b *entry) int {
	return cmp.Or(cmp.Compare(a.Place.Pack, b.Place.Pack), cmp.Compare(a.Place.End, b.Place.End))
}

// Lacks returns those bids of which this disk has no copy that counts.
func (s *Store) Lacks(refs []auction.Ref) []auction.Ref {
	return slices.DeleteFunc(slices.Clone(refs), func(ref auction.Ref) bool {
		e, err := s.entry(bidKey(ref))
		return err == nil && !s.damage.isUnreadable(e)
	})
}

var appenders = sync.Pool{New: func() any { return newAppender() }}

// Import is Put for many bids of past slots. They get packs of their own, so
// that no bid of an auction waits for their sync, or has its pack closed for theirs.
func (s *Store) Import(copies []Copy) error {
	var group []*put
	for _, c := range copies {
		p := &put{entry: entry{Bid: *c.Bid, ReceivedAt: c.ReceivedAt.UnixNano()}, payload: c.Payload}
		if err := s.check(&p.entry, c.Payload); err != nil {
			return err
		}
		group = append(group, p)
	}
	if err := s.refusal(); err != nil {
		return err
	}
	own := &log{files: s.files, ends: &s.ends, out: appenders.Get().(*appender)}
	defer appenders.Put(own.out)
	defer own.abandon()
	defer s.written.Raise()
	err := s.index.Write(func(db *pebble.DB) error {
		if err := s.failOn(s.commit(db, own, group)); err != nil {
			return err
		}
		own.trim(math.MaxUint64)
		s.log.mu.Lock()
		defer s.log.mu.Unlock()
		s.log.closed, own.closed = append(s.log.closed, own.closed...), nil
		return nil
	})
	if slices.ContainsFunc(group, func(p *put) bool { return p.conflict }) {
		return errors.Join(err, ErrConflict)
	}
	return err
}

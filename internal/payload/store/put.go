package store

import (
	"errors"
	"fmt"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/payload"
)

const (
	maxWaitingPuts = 256
	// maxWaitingBytes bounds the payloads that a slow disk keeps in memory.
	maxWaitingBytes = 96 << 20
	// slowCommit is as long as the rest of a bid's way to every relay should take.
	slowCommit = 250 * time.Millisecond
)

// put is one bid that waits to be written.
type put struct {
	entry    entry
	payload  payload.Payload
	conflict bool
	done     chan error
}

// Put stores a valid bid, and returns nil only once it and all its pieces are synced. Storing
// it again changes nothing. The caller vouches for the pieces' names.
func (s *Store) Put(bid *auction.Bid, p payload.Payload, receivedAt time.Time) error {
	return s.put(entry{Bid: *bid, ReceivedAt: receivedAt.UnixNano()}, p)
}

// Stage is Put for a bid that may yet prove invalid. Only Get and FindWithStaged see it, so it is not
// listed, read back or repaired. Put makes it an ordinary bid, with one sync that writes no piece again.
func (s *Store) Stage(bid *auction.Bid, p payload.Payload, receivedAt time.Time) error {
	return s.put(entry{Bid: *bid, ReceivedAt: receivedAt.UnixNano(), staged: true}, p)
}

// put commits in groups: all that arrive during one sync share the next. Whoever finds no writer
// becomes it, as handing a bid to another goroutine and back would cost two waits for a core.
func (s *Store) put(e entry, p payload.Payload) error {
	size := p.Size()
	if d, ok := p.Delta(); ok {
		size = max(d.Rest.Size()+d.Made(), size/3) // the bids that wait share most of their sources
	}
	if err := s.check(&e, p); err != nil {
		return err
	}
	if err := s.refusal(); err != nil {
		return err
	}
	if !s.waitingBytes.TryAcquire(int64(size)) {
		return ErrBusy
	}
	defer s.waitingBytes.Release(int64(size))
	request := &put{entry: e, payload: p, done: make(chan error, 1)}
	select {
	case s.waiting <- request:
	default:
		return ErrBusy
	}
	select {
	case err := <-request.done:
		return err
	case s.writer <- struct{}{}:
	}
	if len(request.done) == 0 {
		s.commitWaiting()
	}
	<-s.writer
	return <-request.done
}

func (s *Store) check(e *entry, p payload.Payload) error {
	if len(p) > payload.MaxPieces || p.Size() > payload.MaxBytes || len(e.Bid.Header) > maxEntrySize/2 {
		return errors.New("the bid is over the size limit")
	}
	if s.rootOf(p) != e.Bid.Root {
		return errors.New("the payload does not belong to the bid")
	}
	return nil
}

// rootOf does not expand a delta again when its staged bid proves valid.
func (s *Store) rootOf(p payload.Payload) auction.Hash {
	names := p.RootOfNames()
	if !p.IsDelta() {
		return names
	}
	root, known := s.deltaRoots.Get(names)
	if !known {
		root = p.Root()
		s.deltaRoots.Add(names, root)
	}
	return root
}

func (s *Store) commitWaiting() {
	var group []*put
	for range len(s.waiting) {
		group = append(group, <-s.waiting)
	}
	start := time.Now()
	err := s.index.Write(func(db *pebble.DB) error { return s.failOn(s.commit(db, s.log, group)) })
	if took := time.Since(start); took > slowCommit {
		s.logger.Warn("the disk is slow", "took", took.Round(time.Millisecond).String(), "bids", len(group))
	}
	for _, p := range group {
		if p.conflict {
			p.done <- ErrConflict
		} else {
			p.done <- err
		}
	}
	s.written.Raise()
}

// commit syncs the group's records, and only then enters them in the index. That needs no sync of its own.
func (s *Store) commit(db *pebble.DB, to *log, group []*put) error {
	defer s.cursors.rewind(group)
	batch := db.NewBatch()
	defer batch.Close()
	for slot, puts := range s.unrecorded(db, group) {
		p, written, err := to.append(slot, puts, func(e *entry, value []byte) {
			enter(batch, e, value)
		})
		if err != nil {
			return fmt.Errorf("write payloads: %w", err)
		}
		s.growth.add(written)
		_ = writeProgress(batch, p) // likewise
	}
	s.growth.add(batch.Len())
	if err := batch.Commit(pebble.NoSync); err != nil {
		return err
	}
	to.trim(0)
	return nil
}

// unrecorded returns the puts that need a record, and marks the conflicts. A bid that cannot be read counts as absent.
func (s *Store) unrecorded(db *pebble.DB, group []*put) map[auction.Slot][]*put {
	bySlot, added := map[auction.Slot][]*put{}, map[auction.Ref]*entry{}
	for _, p := range group {
		ref := p.entry.Bid.Ref()
		held := added[ref]
		if held == nil {
			held, _ = findEntry(db, ref)
		}
		// An ID of format 2 names only a trace, which may have been staged with a wrong body. That must not keep the right one out.
		unreadable := held != nil && held.staged == p.entry.staged && held.Bid.Root == p.entry.Bid.Root && s.damage.isUnreadable(held)
		if held == nil || held.staged && !p.entry.staged || unreadable {
			added[ref], bySlot[ref.Slot] = &p.entry, append(bySlot[ref.Slot], p)
		} else if held.Bid.Root != p.entry.Bid.Root {
			p.conflict = true
		}
	}
	return bySlot
}

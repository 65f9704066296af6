package store

import (
	"errors"
	"fmt"
	"time"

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

// put is one call of Put that waits for the writer.
type put struct {
	entry   entry
	payload payload.Payload
	done    chan error
}

// Put stores a bid, and returns nil only once it and all its pieces are synced.
// Storing a bid again changes nothing. The caller vouches for the pieces' names.
func (s *Store) Put(bid *auction.Bid, p payload.Payload, receivedAt time.Time) error {
	size := p.Size()
	if len(p) > payload.MaxPieces || size > payload.MaxBytes {
		return errors.New("the payload is over the size limit")
	}
	if p.Root() != bid.Root {
		return errors.New("the payload does not belong to the bid")
	}
	if err := s.refusal(); err != nil {
		return err
	}
	if !s.waitingBytes.TryAcquire(int64(size)) {
		return ErrBusy
	}
	defer s.waitingBytes.Release(int64(size))
	request := &put{entry{Bid: *bid, ReceivedAt: receivedAt.UnixNano()}, p, make(chan error, 1)}
	select {
	case s.puts <- request:
	default:
		return ErrBusy
	}
	select {
	case err := <-request.done:
		return err
	case <-s.closing:
		return ErrClosed
	}
}

// writeLoop commits puts in groups: all that arrive during one group's syncs
// share the next one's. With a single writer, a piece that a put finds in a
// pack was either synced by an earlier group or will be by its own.
func (s *Store) writeLoop() {
	for {
		select {
		case <-s.closing:
			return
		case first := <-s.puts:
			group := []*put{first}
			for range len(s.puts) {
				group = append(group, <-s.puts)
			}
			start := time.Now()
			s.commit(group)
			if took := time.Since(start); took > slowCommit {
				s.log.Warn("the disk is slow", "took", took.Round(time.Millisecond).String(), "bids", len(group))
			}
		}
	}
}

func (s *Store) commit(group []*put) {
	var fresh, accepted []*put
	roots := map[auction.Ref]auction.Hash{}
	for _, p := range group {
		bid := &p.entry.Bid
		root, held := roots[bid.Ref()]
		if !held {
			if e, err := s.index.get(bid.Ref()); err == nil {
				root = e.Bid.Root
			} else {
				root, fresh = bid.Root, append(fresh, p)
			}
			roots[bid.Ref()] = root
		}
		if root == bid.Root {
			accepted = append(accepted, p)
		} else {
			p.done <- ErrConflict
		}
	}
	err := s.watch(s.write(fresh))
	for _, p := range accepted {
		p.done <- err
	}
}

func (s *Store) write(puts []*put) error {
	// A failed index shows entries that were never synced, so even a repeat must check.
	if err := s.index.failure(); err != nil || len(puts) == 0 {
		return err
	}
	written, err := s.packs.write(puts)
	if err != nil {
		return fmt.Errorf("write payloads: %w", err)
	}
	entries := make([]*entry, len(puts))
	for i, p := range puts {
		entries[i] = &p.entry
		written += entryOverhead + len(p.entry.Bid.Header)
	}
	s.growth.add(written)
	return s.index.add(entries)
}

package builders

import (
	"crypto/sha256"
	"encoding/binary"
)

// Summary is the list's part of a relay's status.
type Summary struct {
	Listed    int `json:"listed"`
	Blocked   int `json:"blocked"`
	Suspended int `json:"suspended"`
	// Digest is the same at relays that know the same decisions.
	Digest uint32 `json:"digest"`
	// Differences are those between this relay's roster file and what is in force.
	Differences []string `json:"differences,omitempty"`
}

type summed struct {
	Summary
	changes  uint64
	caughtUp bool
}

// Summary sums up this relay's copy.
func (l *List) Summary() Summary {
	digest := uint32(l.digest() >> 32)
	l.mu.RLock()
	defer l.mu.RUnlock()
	s, caughtUp := l.summed.Load(), l.hasCaughtUp()
	if s == nil || s.changes != l.changes || s.caughtUp != caughtUp {
		s = &summed{l.sumUp(caughtUp), l.changes, caughtUp}
		l.summed.Store(s)
	}
	summary := s.Summary
	summary.Digest = digest
	return summary
}

func (l *List) sumUp(caughtUp bool) (s Summary) {
	count := func(total *int, is bool) {
		if is {
			*total++
		}
	}
	for _, key := range l.book.Builders() {
		standing := l.book.Standing(key)
		count(&s.Listed, standing.Listed)
		count(&s.Blocked, standing.Blocked)
		count(&s.Suspended, standing.Suspended)
	}
	if caughtUp {
		s.Differences = l.book.Differences(l.file)
	}
	return s
}

// digest is worked out once for each change, and not under the lock that headers need.
func (l *List) digest() uint64 {
	l.mu.RLock()
	known, asOf := l.digested, l.changes
	l.mu.RUnlock()
	if known != nil {
		return *known
	}
	digest := digestOf(l.records())
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.changes == asOf {
		l.digested = &digest
	}
	return digest
}

func digestOf(records [][]byte) (sum uint64) {
	for _, record := range records {
		hash := sha256.Sum256(record)
		sum += binary.BigEndian.Uint64(hash[:])
	}
	return sum
}

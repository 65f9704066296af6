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

// Summary sums up this relay's copy.
func (l *List) Summary() Summary {
	s := Summary{Digest: l.digest()}
	l.mu.RLock()
	defer l.mu.RUnlock()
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
	if l.Ready() == nil {
		s.Differences = l.book.Differences(l.file)
	}
	return s
}

func (l *List) digest() (sum uint32) {
	for _, record := range l.records() {
		hash := sha256.Sum256(record)
		sum += binary.BigEndian.Uint32(hash[:])
	}
	return sum
}

package builders

import (
	"context"
	"crypto/sha256"
	"encoding/binary"
	"sync"
	"time"

	"github.com/tollgate-relay/tollgate/internal/core/roster"
	"github.com/tollgate-relay/tollgate/internal/peer/rpc"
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
	s := Summary{Digest: l.digest().Sum}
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

const (
	readDigest rpc.Procedure[struct{}, digest] = "builders.digest"
	// surveyPatience is how long a relay has to answer before it is reported as silent.
	surveyPatience = 2 * time.Second
)

type digest struct{ Sum uint32 }

func (l *List) digest() (d digest) {
	for _, record := range l.records() {
		hash := sha256.Sum256(record)
		d.Sum += binary.BigEndian.Uint32(hash[:])
	}
	return d
}

// Compare asks peers for their digests. It returns those whose lists differ from this one, and those that did not answer.
func (l *List) Compare(ctx context.Context, peers []roster.RelayID) (differing, silent []roster.RelayID) {
	ctx, cancel := context.WithTimeout(ctx, surveyPatience)
	defer cancel()
	digests, failures := make([]digest, len(peers)), make([]error, len(peers))
	var calls sync.WaitGroup
	for i, peer := range peers {
		calls.Go(func() { digests[i], failures[i] = readDigest.Call(ctx, l.config.Peers, peer, struct{}{}) })
	}
	calls.Wait()
	own := l.digest()
	for i, peer := range peers {
		if failures[i] != nil {
			silent = append(silent, peer)
		} else if digests[i] != own {
			differing = append(differing, peer)
		}
	}
	return differing, silent
}

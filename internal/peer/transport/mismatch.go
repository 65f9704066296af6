package transport

import (
	"errors"
	"time"

	"github.com/tollgate-relay/tollgate/internal/core/level"
	"github.com/tollgate-relay/tollgate/internal/core/roster"
)

const (
	// Knocks end long before the attempt does, so that two idle relays cannot keep each other dialling.
	firstKnock, lastKnock = 500 * time.Millisecond, 2 * time.Second
	// mismatchMemory outlasts the pause between a peer's attempts.
	mismatchMemory = attemptLifetime
)

// Mismatch is why a peer's hello fails: the two relays' nearest wire versions. If those
// are equal, the relays differ on a key, the network's name or the chain.
type Mismatch struct{ Ours, Theirs level.Level } //nolint:errname // mostly news for an operator

func (m Mismatch) Error() string {
	return "peer speaks another wire version: upgrade the relay that has the lower one"
}

// mismatch is the last hello that could not be answered.
type mismatch struct {
	why Mismatch
	at  time.Time
}

// refuse notes why a hello gets no answer.
func (t *Transport) refuse(p *peer, err error) {
	why, ofVersions := errors.AsType[Mismatch](err)
	if ofVersions {
		t.complain(p, why.Error(), "ours", why.Ours, "theirs", why.Theirs)
	} else {
		t.complain(p, "handshake failed: check that both relays have the same roster, network and keys", "error", err)
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	p.mismatch = mismatch{why, time.Now()}
}

// knock sends a packet that no session opens, to which a relay of any version replies with a hello.
// A relay that still has a session with our last run sends no hello unasked, and so never shows its version.
func (t *Transport) knock(p *peer, unanswered time.Duration) {
	if unanswered >= firstKnock && unanswered < lastKnock {
		t.writeNow(p, append(header{from: t.self.id}.append(nil), make([]byte, tagSize+1)...))
	}
}

// Mismatches returns each peer whose hellos arrive and fail. Anybody can
// forge a hello, so one counts only while nothing authentic comes from that peer.
func (t *Transport) Mismatches() map[roster.RelayID]Mismatch {
	versions := map[roster.RelayID]Mismatch{}
	for id, p := range *t.peers.Load() {
		p.mu.Lock()
		if time.Since(p.mismatch.at) < mismatchMemory && p.mismatch.at.Sub(p.heard) > quietAfter {
			versions[id] = p.mismatch.why
		}
		p.mu.Unlock()
	}
	return versions
}

package transport

import (
	"time"

	"github.com/tollgate-relay/tollgate/internal/core/roster"
)

const (
	// Knocks end long before the attempt does, so that two idle relays cannot keep each other dialling.
	firstKnock, lastKnock = 500 * time.Millisecond, 2 * time.Second
	// mismatchMemory outlasts the pause between a peer's attempts.
	mismatchMemory = attemptLifetime
)

// mismatch is the last hello that could not be answered.
type mismatch struct {
	version uint8
	at      time.Time
}

func (p *peer) noteMismatch(g greeting) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.mismatch = (mismatch{g.version, time.Now()}); g.version == WireVersion {
		p.unopened.extend(p.mismatch.at)
	}
}

// knock sends a packet that no session opens, to which a relay of any version replies with a hello.
// A relay that still has a session with our last run sends no hello unasked, and so never shows its version.
func (t *Transport) knock(p *peer, unanswered time.Duration) {
	if unanswered >= firstKnock && unanswered < lastKnock {
		t.writeNow(p, append(header{from: t.self.id}.append(nil), make([]byte, tagSize+1)...))
	}
}

// Mismatches returns the wire version of each peer whose hellos arrive and fail. If that is
// WireVersion, the two relays differ on a key, the network's name or the chain. Anybody can
// forge a hello, so one counts only while nothing authentic comes from that peer.
func (t *Transport) Mismatches() map[roster.RelayID]uint8 {
	versions := map[roster.RelayID]uint8{}
	for id, p := range *t.peers.Load() {
		p.mu.Lock()
		if time.Since(p.mismatch.at) < mismatchMemory && p.mismatch.at.Sub(p.heard) > quietAfter {
			versions[id] = p.mismatch.version
		}
		p.mu.Unlock()
	}
	return versions
}

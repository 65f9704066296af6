package transport

import (
	"crypto/cipher"
	"math/rand/v2"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tollgate-relay/tollgate/internal/core/level"
)

const (
	maxSessions = 3 // the current one, and those that the peer may still be sending on
	rekeyAfter  = time.Hour
)

// peer is all that is kept about another relay. An idle one has no goroutine and no timer.
type peer struct {
	Peer
	far        bool // in another region
	fromRegion *regionLoss
	// epoch tells the peer that our counters have started again, when it differs from the last one.
	epoch      uint64
	counters   [classCount]atomic.Uint64 // run on across sessions
	messageIDs [classCount]atomic.Uint32
	addr       atomic.Pointer[net.UDPAddr]
	resolving  atomic.Bool
	first      atomic.Bool // Peer.First, which SetPeers may change
	repairOnly atomic.Bool // likewise
	hop        atomic.Pointer[nextHop]

	mu         sync.Mutex
	sessions   []*session   // newest first, all of one epoch of the peer
	inbox      *inbox       // for that epoch
	candidates []*candidate // welcomed, and not yet heard on
	attempt    *attempt     // our handshake in progress
	inbound    lossCount    // of the peer's control packets
	tally      Tally
	heard      time.Time
	nudged     time.Time
	complained time.Time
	mismatch   mismatch

	control controlQueue // guarded by controlSender.mu
	bulk    bulkQueue    // guarded by bulkSender.mu
}

func newPeer(config Peer, far bool, fromRegion *regionLoss) *peer {
	p := &peer{Peer: config, far: far, fromRegion: fromRegion, epoch: rand.Uint64()} //nolint:gosec // only needs to differ
	p.bulk.path = newPath(far)
	return p
}

// session is the pair of keys that one handshake agreed.
type session struct {
	id            uint16
	send, receive cipher.AEAD
	epoch         uint64 // the peer's
	started       time.Time
	version       level.Level // the highest that both know
}

// inbox is what has been received from one epoch of a peer, on any session.
type inbox struct {
	packets  [classCount]window // guarded by peer.mu
	reporter reporter           // guarded by peer.mu
	messages [classCount]window // each guarded by its class's assembler
}

// inboundLoss returns the share of the peer's control packets that are lost.
func (p *peer) inboundLoss() float64 {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.far {
		return p.inbound.share(p.fromRegion.share())
	}
	return p.inbound.share(0)
}

// regionLoss counts the control packets from all of one region. They cross the same link, and most of its relays send too few to judge by.
type regionLoss struct {
	mu    sync.Mutex
	count lossCount
}

func (r *regionLoss) add(lost, sent float64) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.count.add(lost, sent, lossMemory)
}

func (r *regionLoss) share() float64 {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.count.share(farLossPrior)
}

// current returns the session to send on, or nil.
func (p *peer) current() *session {
	p.mu.Lock()
	defer p.mu.Unlock()
	if len(p.sessions) == 0 {
		return nil
	}
	return p.sessions[0]
}

// find returns the session or candidate with an id, or nil. The caller holds p.mu.
func (p *peer) find(id uint16) (s *session, established bool) {
	for _, s := range p.sessions {
		if s.id == id {
			return s, true
		}
	}
	for _, c := range p.candidates {
		if c.id == id {
			return c.session, false
		}
	}
	return nil, false
}

// adopt makes s the current session, and reports whether the peer has restarted. The caller holds p.mu.
func (p *peer) adopt(s *session) (restarted bool) {
	restarted = len(p.sessions) > 0 && p.sessions[0].epoch != s.epoch
	if restarted || p.inbox == nil {
		p.sessions, p.inbox = nil, new(inbox)
	}
	p.sessions = slices.Insert(p.sessions[:min(len(p.sessions), maxSessions-1)], 0, s)
	p.candidates = slices.DeleteFunc(p.candidates, func(c *candidate) bool { return c.session == s || c.epoch != s.epoch })
	p.endAttempt()
	return restarted
}

// endAttempt stops our handshake, if there is one. The caller holds p.mu.
func (p *peer) endAttempt() {
	if p.attempt != nil {
		p.attempt.timer.Stop()
		p.attempt = nil
	}
}

// due reports whether interval has passed since *last, and if so moves *last to now.
func due(last *time.Time, now time.Time, interval time.Duration) bool {
	if now.Sub(*last) < interval {
		return false
	}
	*last = now
	return true
}

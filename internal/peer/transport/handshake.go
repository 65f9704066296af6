package transport

import (
	"bytes"
	"cmp"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/tollgate-relay/tollgate/internal/core/level"
)

const (
	firstHelloRetry = 40 * time.Millisecond
	lastHelloRetry  = 500 * time.Millisecond
	// Those hold for up to smallRoster peers. No roster takes a retry past slowestHelloRetry.
	smallRoster       = 125
	slowestHelloRetry = 4 * time.Second
	attemptLifetime   = 5 * time.Second
	maxCandidates     = 4
	nudgeInterval     = 50 * time.Millisecond
	quietAfter        = 500 * time.Millisecond
	complainInterval  = time.Minute
)

// attempt is a handshake that we began. It rests if it goes unanswered, and is not thrown away: an
// overloaded peer would never finish any if each hello were out of date by the time it was answered.
type attempt struct {
	peer     *peer
	exchange *exchange
	hello    []byte
	timer    *time.Timer
	// dialled is when it was last taken up, and sent says that the hello has gone since.
	began, dialled time.Time
	sent, resting  bool
}

// candidate is a handshake that the peer began. Its hello could be a replay, so it becomes a
// session only when a packet sealed with its keys arrives.
type candidate struct {
	*session
	clock          uint64
	hello, welcome []byte
}

// sessionFor returns the session to send on. If there is none, or it is old, a handshake begins.
func (t *Transport) sessionFor(p *peer, now time.Time) *session {
	s := p.current()
	if s == nil || now.Sub(s.started) > rekeyAfter {
		t.dial(p)
	}
	return s
}

// dial begins a handshake, or takes up one that went unanswered, unless one is in progress.
func (t *Transport) dial(p *peer) {
	p.mu.Lock()
	defer p.mu.Unlock()
	switch a, now := p.attempt, time.Now(); {
	case a == nil || a.resting && now.Sub(a.began) > rekeyAfter:
		a = &attempt{peer: p, began: now, dialled: now}
		a.timer = time.AfterFunc(0, func() { t.queueHello(a) })
		p.attempt = a
	case a.resting:
		a.resting, a.dialled = false, now
		a.timer.Reset(0)
	}
}

// sendHello sends the attempt's one hello, again and again, until it is welcomed or left to rest.
func (t *Transport) sendHello(a *attempt) {
	p := a.peer
	p.mu.Lock()
	age, repeat := time.Since(a.dialled), a.sent
	a.resting = age > attemptLifetime && repeat
	wanted := p.attempt == a && !a.resting
	a.sent = wanted
	p.mu.Unlock()
	if !wanted {
		return
	}
	if !repeat {
		t.resolve(p)
	}
	if a.hello == nil {
		t.composeHello(p, a)
	}
	if a.hello != nil {
		t.writeNow(p, a.hello)
		t.knock(p, age)
	}
	a.timer.Reset(t.helloRetry(p, age))
}

// helloRetry is longer in a larger roster, so that a relay which all are dialling gets hellos at about the same rate in any.
func (t *Transport) helloRetry(p *peer, age time.Duration) time.Duration {
	retry := min(max(age/2, firstHelloRetry), lastHelloRetry)
	if !p.first.Load() {
		retry = min(retry*time.Duration(max(len(*t.peers.Load())/smallRoster, 1)), slowestHelloRetry)
	}
	return retry - rand.N(retry/4) //nolint:gosec // only keeps relays out of step
}

func (t *Transport) composeHello(p *peer, a *attempt) {
	var hello []byte
	e, err := t.self.newExchange(p, uint16(rand.Uint32()), true) //nolint:gosec // a label, not a secret
	if err == nil {
		hello, err = e.write()
	}
	if err != nil {
		t.complain(p, "cannot begin a handshake: check the peer's key in the roster", "error", err)
		return
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	a.exchange, a.hello = e, hello
}

func (t *Transport) answerGreeting(g greeting) bool {
	p := t.peer(g.from)
	switch {
	case p == nil:
		return false
	case g.version != WireVersion:
		t.refuse(p, Mismatch{Ours: WireVersion, Theirs: level.Level(g.version)})
		return false
	case g.kind == packetWelcome:
		return t.acceptWelcome(p, g)
	}
	welcome, err := t.welcome(p, g)
	if err != nil {
		t.refuse(p, err)
		return false
	}
	t.writeNow(p, welcome)
	return true
}

// welcome returns the answer to a hello. A repeated hello gets the same answer.
func (t *Transport) welcome(p *peer, hello greeting) ([]byte, error) {
	if welcome := p.welcomeFor(hello.noise); welcome != nil {
		return welcome, nil
	}
	e, err := t.self.newExchange(p, hello.session, false)
	if err != nil {
		return nil, err
	}
	if err = e.read(hello.noise); err != nil {
		return nil, err
	}
	welcome, err := e.write()
	if err != nil {
		return nil, err
	}
	p.addCandidate(&candidate{session: e.session(), clock: e.peerClock, hello: hello.noise, welcome: welcome})
	t.resolve(p) // it may have come back at another address
	return welcome, nil
}

func (p *peer) welcomeFor(hello []byte) []byte {
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, c := range p.candidates {
		if bytes.Equal(c.hello, hello) {
			return c.welcome
		}
	}
	return nil
}

// addCandidate makes room by dropping the oldest hello, so that replays push out one another.
func (p *peer) addCandidate(c *candidate) {
	p.mu.Lock()
	defer p.mu.Unlock()
	slices.SortFunc(p.candidates, func(a, b *candidate) int { return cmp.Compare(b.clock, a.clock) })
	p.candidates = append(p.candidates[:min(len(p.candidates), maxCandidates-1)], c)
}

func (t *Transport) acceptWelcome(p *peer, welcome greeting) bool {
	var e *exchange
	p.mu.Lock()
	if p.attempt != nil {
		e = p.attempt.exchange
	}
	p.mu.Unlock()
	if e == nil || e.id != welcome.session {
		return true // the answer to a repeated hello, or to one that the peer's own handshake overtook
	}
	if e.read(welcome.noise) != nil {
		return false
	}
	s := e.session()
	p.mu.Lock()
	restarted := p.adopt(s)
	p.heard = time.Now()
	p.mu.Unlock()
	// The peer cannot use the session until it hears us on it, so allow for a loss.
	t.ping(p, s)
	t.ping(p, s)
	t.established(p, restarted)
	return true
}

// established releases what was waiting for a session.
func (t *Transport) established(p *peer, restarted bool) {
	t.counters.handshakes.Add(1)
	t.bulk.resume(p, restarted)
	t.control.resume(p)
	if restarted && t.onRestart != nil {
		t.onRestart(p.ID)
	}
}

// nudge answers a packet that claims to be from p and that no session opens: most likely one of us
// has restarted. The claim proves nothing, so nothing is torn down.
func (t *Transport) nudge(p *peer, now time.Time) {
	p.mu.Lock()
	act, quiet := due(&p.nudged, now, nudgeInterval), now.Sub(p.heard) > quietAfter
	p.mu.Unlock()
	if !act {
		return
	}
	if s := p.current(); s != nil {
		t.ping(p, s)
	}
	if quiet {
		t.dial(p)
	}
}

func (t *Transport) ping(p *peer, s *session) { t.sendFrameNow(p, s, []byte{frameMessages}) }

func (t *Transport) complain(p *peer, problem string, details ...any) {
	p.mu.Lock()
	speak := due(&p.complained, time.Now(), complainInterval)
	p.mu.Unlock()
	if speak {
		t.log.With("peer", p.ID, "address", p.Address).Warn(problem, details...)
	}
}

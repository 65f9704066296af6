// Package host is what every part of a node shares: which relay it is, the time
// of the event in hand, its timer, and the effects that the event has caused.
// It holds no rule of the protocol.
package host

import (
	"fmt"
	"math"
	"math/rand/v2"
	"time"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/core/level"
	"github.com/tollgate-relay/tollgate/internal/core/message"
	"github.com/tollgate-relay/tollgate/internal/core/notices"
	"github.com/tollgate-relay/tollgate/internal/core/peers"
	"github.com/tollgate-relay/tollgate/internal/core/roster"
)

// Forever is later than every time.
const Forever = time.Duration(math.MaxInt64)

// LateTimer is later than a timer fires on a machine with time to spare.
const LateTimer = 15 * time.Millisecond

// Host is not safe for concurrent use.
type Host struct {
	Roster *roster.Roster
	Self   roster.Member
	Peers  *peers.View
	Random *rand.Rand
	// Level is the roster's. Every peer that this node hears works at the same.
	Level level.Level
	// Boot tells this run of the relay from its others.
	Boot uint64
	// SlotDuration is that of the slot in progress.
	SlotDuration time.Duration
	// Cadence says when slots start. They keep their first length unless it is replaced.
	Cadence func() auction.Cadence
	// AttestationsDue returns how far into a slot validators vote. It is a third unless replaced.
	AttestationsDue func(auction.Slot) time.Duration
	// PayloadDue returns how far into a slot its envelope must be out. It is zero for a slot that has none.
	PayloadDue func(auction.Slot) time.Duration
	// ParentRootOf reads the beacon root from an opening's attributes. It is zero unless replaced.
	ParentRootOf func(auction.Opening) auction.Hash
	// Notices are shared with the relay's tables, and with the nodes of its other rosters.
	Notices *notices.Board
	// TablesWhole reports whether those tables have all that this voter must answer for in a roster. They do unless it is replaced.
	TablesWhole func(*roster.Roster) bool

	// The clocks at the current event. Now is monotonic, and the others count from genesis.
	Now, Wall, NetworkTime time.Duration
	// TimeDoubt returns how far out network time may be. It is zero unless replaced.
	TimeDoubt func() message.TimeDoubt

	effects  []Effect
	loopback []message.Message
	wake     time.Duration
	// heldUpAt is the last event that came long after the timer should have.
	heldUpAt time.Duration
	// pausedAt is the latest time that it was a long one.
	pausedAt time.Duration
}

// longPause is about the shortest that could leave the news of a bid unread until the bid was forgotten.
const longPause = 200 * time.Millisecond

// New returns a host whose timer is due at once. The seed must differ from one start to the next.
func New(r *roster.Roster, id roster.RelayID, slotDuration time.Duration, seed uint64, now time.Duration) *Host {
	self, _ := r.Member(id)
	return &Host{
		Roster: r, Self: self, Peers: peers.NewView(r, self), Boot: seed, SlotDuration: slotDuration, Now: now, wake: now, heldUpAt: now, pausedAt: now,
		Cadence:         func() auction.Cadence { return auction.Cadence{First: slotDuration} },
		AttestationsDue: func(auction.Slot) time.Duration { return slotDuration / 3 },
		TimeDoubt:       func() message.TimeDoubt { return message.TimeDoubt{} },
		PayloadDue:      func(auction.Slot) time.Duration { return 0 },
		ParentRootOf:    func(auction.Opening) auction.Hash { return auction.Hash{} },
		Notices:         notices.NewBoard(uint32(seed)), //nolint:gosec // any part of it will do
		TablesWhole:     func(*roster.Roster) bool { return true },
		Random:          rand.New(rand.NewPCG(seed, uint64(id))), //nolint:gosec // picks peers, and must replay from a seed
	}
}

// Begin starts an event, and ends the life of the previous one's effects.
func (h *Host) Begin(now, wall, networkTime time.Duration) {
	if now-LateTimer > h.wake {
		h.heldUpAt = now
	}
	h.Now, h.Wall, h.NetworkTime = now, wall, networkTime
	cadence := h.Cadence()
	h.SlotDuration = cadence.LengthOf(cadence.SlotAt(networkTime))
	if now-longPause > h.wake {
		h.pausedAt = now
	}
	clear(h.effects)
	h.effects = h.effects[:0]
}

// EarliestTime is network time for what must not be done too soon.
func (h *Host) EarliestTime() time.Duration { return h.NetworkTime - h.TimeDoubt().Earlier }

// LatestTime is network time for what must not be done too late.
func (h *Host) LatestTime() time.Duration { return h.NetworkTime + h.TimeDoubt().Later }

// HeldUpWithin reports whether the relay has lately been starting, paused or short of CPU.
func (h *Host) HeldUpWithin(span time.Duration) bool { return h.Now-h.heldUpAt <= span }

// CatchingUp reports whether the relay has just woken from a pause, and may have much unread.
func (h *Host) CatchingUp() bool { return h.Now-h.pausedAt <= longPause/4 }

// HeldUpSince reports whether that has been so after an instant.
func (h *Host) HeldUpSince(at time.Duration) bool { return h.heldUpAt > at }

// Finish hands over the messages that the node sent itself, and returns the event's
// effects. Leaving those messages until now means that no handler runs in the middle of another.
func (h *Host) Finish(handle func(Route, message.Message)) []Effect {
	for i := 0; i < len(h.loopback); i++ { //nolint:intrange // handlers append to it
		handle(Direct(h.Self.ID), h.loopback[i])
	}
	clear(h.loopback)
	h.loopback = h.loopback[:0]
	return h.effects
}

// NextWake returns the monotonic time at which a tick is next due. Any event may move it.
func (h *Host) NextWake() time.Duration { return h.wake }

// Woke clears the timer at the start of a tick, in which every part sets it again.
func (h *Host) Woke() { h.wake = Forever }

// WakeAt arranges a tick for no later than a time.
func (h *Host) WakeAt(at time.Duration) { h.wake = min(h.wake, at) }

// Due reports whether a timer has run out, and otherwise arranges a tick for then.
func (h *Host) Due(at time.Duration) bool {
	if h.Now < at {
		h.WakeAt(at)
	}
	return h.Now >= at
}

// After returns the time at which a new timer runs out, and arranges a tick for then.
func (h *Host) After(wait time.Duration) time.Duration {
	h.WakeAt(h.Now + wait)
	return h.Now + wait
}

// Stamp dates a question, so that its answer's age is known.
func (h *Host) Stamp() message.Stamp { return message.Stamp{Boot: h.Boot, At: h.Now} }

// SlotStart returns when a slot starts, counted from genesis.
func (h *Host) SlotStart(slot auction.Slot) time.Duration {
	return h.Cadence().Start(slot)
}

// SlotOnSale returns the slot being auctioned at a wall time: the one after that in progress.
func (h *Host) SlotOnSale(wall time.Duration) auction.Slot {
	if wall < 0 {
		return 0
	}
	return h.Cadence().SlotAt(wall) + 1
}

// TooLate reports whether attesters have voted, so that a new block would be orphaned.
func (h *Host) TooLate(slot auction.Slot) bool {
	return h.NetworkTime > h.SlotStart(slot)+h.AttestationsDue(slot)
}

// Assert stops the relay if one of its own invariants is broken. A crash costs
// time, and going on could cost a right answer. No input may be able to fail one.
func Assert(holds bool, invariant string) {
	if !holds {
		panic(fmt.Sprintf("broken invariant: %s", invariant))
	}
}

// Package seats works out who should vote, so that the voters follow the living.
//
// Each voter calls the roll, and plans the next seating from the replies: see plan.go. Its calls
// say what it has planned. A seating that a quorum wants becomes the candidate of an ordinary
// roster change, so a wrong guess here can cost a change, and never an answer.
package seats

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/tollgate-relay/tollgate/internal/core/level"
	"github.com/tollgate-relay/tollgate/internal/core/message"
	"github.com/tollgate-relay/tollgate/internal/core/roster"
)

const (
	// TickInterval is how often Tick is due.
	TickInterval = 250 * time.Millisecond
	// The roll is called callsPerWait times in ReplaceAfter, and at least every longestInterval.
	callsPerWait    = 16
	longestInterval = 5 * time.Second
	// recentCalls is how many calls a reply or a wish outlasts, so that a lost packet changes nothing.
	recentCalls = 4
)

// Term is the newest roster that is sure to take over.
type Term struct {
	Fingerprint roster.Fingerprint
	// Listed has the voters of the operators' file, and Seated those of the Seating.
	Listed, Seated *roster.Roster
	Seating        roster.Seating
	// Level is the roster's, and Offers the highest at which this relay will work.
	Level, Offers level.Level
	// ReplaceAfter is how long a relay must be silent to lose a seat, and steady to get one.
	ReplaceAfter time.Duration
	// Repaired is set once this relay has audited all of history under Seated, and Behind while it must do so again.
	Repaired, Behind bool
}

func (t Term) interval() time.Duration {
	return min(max((t.ReplaceAfter/callsPerWait).Truncate(TickInterval), TickInterval), longestInterval)
}

func (t Term) recently() time.Duration { return recentCalls * t.interval() }

// Roll is what one relay knows of who is there.
type Roll struct {
	self roster.RelayID
	term Term
	now  time.Duration

	// This relay has been fit to vote, but for short lapses, from fitSince to fitAt.
	fitSince, fitAt time.Duration

	nextCall time.Duration
	called   map[roster.RelayID]*attendance
	wishes   map[roster.RelayID]wish
}

// attendance is what a voter has heard of a relay that it calls.
type attendance struct {
	// silence adds up the intervals of the calls since anyone heard from it, so a caller's own pause does not count.
	silence time.Duration
	reply   message.Present
	replyAt time.Duration
}

// wish is a voter's latest call.
type wish struct {
	message.RollCall
	at time.Duration
}

// New returns the roll of a relay that has just started.
func New(self roster.RelayID, now time.Duration) *Roll {
	return &Roll{
		self: self, now: now, fitSince: now, fitAt: now, nextCall: now,
		called: map[roster.RelayID]*attendance{}, wishes: map[roster.RelayID]wish{},
	}
}

// Tick returns a call to make, if one is due. The relay is ready if it serves auctions, and fit if its disk works too.
func (r *Roll) Tick(now time.Duration, t Term, ready, fit bool) (call *message.RollCall, to []roster.RelayID) {
	r.now, r.term = now, t
	if now-r.fitAt > t.recently() {
		r.fitSince = now
	}
	if fit {
		r.fitAt = now
	}
	if !t.Seated.Votes(r.self) {
		clear(r.called)
		return nil, nil
	}
	to = r.toCall()
	r.OnPresent(now, r.self, r.present())
	call = &message.RollCall{Roster: t.Fingerprint}
	if ready && t.Repaired {
		call.Wants = cmp.Or(plan(t, r.standing), r.rise())
	}
	if now >= r.nextCall {
		r.nextCall = now + t.interval()
		for _, a := range r.called {
			a.silence += t.interval()
		}
	} else if *call == r.wishes[r.self].RollCall {
		return nil, nil
	}
	r.wishes[r.self] = wish{*call, now}
	return call, to
}

// toCall returns the voters, and the other relays of each region that has a seat to fill or soon may. Before a rise it returns all.
func (r *Roll) toCall() []roster.RelayID {
	t := r.term
	to := slices.Clone(t.Seated.AllVoters())
	fading := func(id roster.RelayID) bool { return r.called[id] != nil && r.called[id].silence > t.ReplaceAfter/2 }
	rising := t.Offers > t.Level && r.everyVoter(func(id roster.RelayID) bool { return id == r.self || r.offersMore(id) })
	for region := range t.Seated.Regions() {
		if rising || t.Seated.Count(region, fading) > 0 || !slices.Equal(t.Seated.Voters(region), t.Listed.Voters(region)) {
			to = append(to, t.Seated.Followers(region)...)
		}
	}
	before := r.called
	r.called = make(map[roster.RelayID]*attendance, len(to))
	for _, id := range to {
		if r.called[id] = before[id]; before[id] == nil {
			r.called[id] = &attendance{}
		}
	}
	return to
}

// OnRollCall notes a voter's wish, and returns the reply.
func (r *Roll) OnRollCall(now time.Duration, from roster.RelayID, call *message.RollCall) *message.Present {
	r.now, r.wishes[from] = now, wish{*call, now}
	return r.present()
}

func (r *Roll) present() *message.Present {
	t := r.term
	reply := &message.Present{
		Roster: t.Fingerprint, Repaired: t.Repaired && !t.Behind, Offers: t.Offers,
		Steady: r.isRecent(r.fitAt) && r.fitAt-r.fitSince >= t.ReplaceAfter,
	}
	for _, id := range slices.Sorted(maps.Keys(r.called)) {
		if a := r.called[id]; t.Seated.Votes(id) && a.reply.Roster != 0 && r.isRecent(a.replyAt) {
			reply.Hears = append(reply.Hears, id)
		}
	}
	return reply
}

// OnPresent takes in a reply. A voter that any other can hear is not silent, so a cut link unseats nobody.
func (r *Roll) OnPresent(now time.Duration, from roster.RelayID, reply *message.Present) {
	if a := r.called[from]; a != nil {
		*a = attendance{reply: *reply, replyAt: now}
	}
	for _, id := range reply.Hears {
		if a := r.called[id]; a != nil && from != r.self {
			a.silence = 0
		}
	}
}

func (r *Roll) isRecent(at time.Duration) bool { return r.now-at <= r.term.recently() }

func (r *Roll) standing(id roster.RelayID) standing {
	t, a := r.term, r.called[id]
	if a == nil {
		return standing{}
	}
	current := a.reply.Roster == t.Fingerprint
	return standing{
		// The last call may yet be answered, and the silence began after the one before the first.
		quiet: a.silence > t.recently(), gone: a.silence >= t.ReplaceAfter+2*t.interval(),
		steady: current && a.reply.Steady && r.isRecent(a.replyAt), repaired: current && a.reply.Repaired,
	}
}

// Wanted returns the seating that a quorum wants next, or the zero value if there is none.
func (r *Roll) Wanted() roster.Seating {
	wants := func(id roster.RelayID) (none roster.Seating) {
		if w := r.wishes[id]; w.Roster == r.term.Fingerprint && r.isRecent(w.at) {
			return w.Wants
		}
		return none
	}
	for _, voter := range r.term.Seated.AllVoters() {
		seating := wants(voter)
		agrees := func(id roster.RelayID) bool { return wants(id) == seating }
		if seating.Turn > 0 && r.term.Seated.IsQuorum(agrees) && (seating.RisesTo == 0 || r.everyVoter(agrees)) {
			return seating
		}
	}
	return roster.Seating{}
}

// Missing returns the voters that have lately missed their calls, and those of them that are due to lose their seats.
func (r *Roll) Missing() (quiet, gone []roster.RelayID) {
	for _, id := range slices.Sorted(maps.Keys(r.called)) {
		if s := r.standing(id); r.term.Seated.Votes(id) && s.gone {
			gone = append(gone, id)
		} else if r.term.Seated.Votes(id) && s.quiet {
			quiet = append(quiet, id)
		}
	}
	return quiet, gone
}

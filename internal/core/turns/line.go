// Package turns says which bid a block simulator runs next, and how many at once. It has no I/O or clock.
//
// The relays that use one simulator report their bids to one Line. A line only orders work: two
// for one simulator cost time, and no bid passes unless a simulator has passed it.
package turns

import (
	"slices"
	"time"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/core/host"
)

const (
	// WaitLimit is how long a bid waits for its turn.
	WaitLimit = 2 * time.Second
	// Refresh is how often a relay repeats a report. After silence without one it is taken for dead.
	Refresh, silence = 50 * time.Millisecond, 300 * time.Millisecond
	// parkLimit is how long a valid bid holds lower ones back. By then it is served, unless it could not be stored.
	parkLimit = 400 * time.Millisecond
	// A block has hung after patience, or overdue times the usual if that is longer, and gives up its place.
	patience, overdue = 500 * time.Millisecond, 3
	// A full simulator starts a block of each lesser lane once in lesserShare blocks' time.
	lesserShare = 4
	// A bid that is alone from its network waits only lonePatience, unless its lane has begun maxBegun.
	lonePatience, maxBegun = 200 * time.Millisecond, 16
	// An ended ticket is kept for keepEnded, for the same bid at another relay and for reports that come out of order.
	keepEnded, maxEnded = time.Second, 1024
	maxInLane, maxBars  = 128, 256
)

// Lane says how a bid's turn comes.
type Lane uint8

// Believed bids have their senders' credit, and run best first. The others run whatever they claim: first those with the least company, then the earliest.
const (
	Believed Lane = iota
	Listed
	Unlisted
	lanes
)

// LaneOf returns a bid's lane.
func LaneOf(believed, listed bool) Lane {
	switch {
	case believed:
		return Believed
	case listed:
		return Listed
	}
	return Unlisted
}

// Stage is how far a ticket has come. It never goes back.
type Stage uint8

// A block is Aside once the simulator has answered, while it waits for another's opinion.
const (
	Waiting Stage = iota
	Running
	Aside
	Ended
)

// Ticket is one relay's wish to have one bid run.
type Ticket struct {
	ID uint64
	// Question is equal for the tickets that one verdict answers.
	Question auction.Hash
	Key      auction.Key
	Rank     auction.Rank
	Gas      uint64
	Lane     Lane
	// Network is the block of addresses that the bid came from.
	Network uint64
	// Replaceable is set if the bid may be lowered. It then holds no other back.
	Replaceable bool
}

// Verdict is a simulator's word on a block. The zero value is none.
type Verdict struct {
	Passed    bool
	Objection string
	Cause     auction.Cause
}

// Progress is a ticket's stage, and its verdict if it has ended with one.
type Progress struct {
	Stage   Stage
	Verdict Verdict
}

type entry struct {
	Ticket
	Progress
	cameAt, heardAt, startedAt time.Duration
	// company counts the others from its network, or from its builder if that is believed, that have been in its lane with it, or have just failed there.
	company int
	// crowding is the time that all blocks have run for while this one did.
	crowding time.Duration
	// suspect is set if another of its builder's has failed while it waited.
	suspect, hung bool
	// followed is set if it is replaceable, and its builder has since sent another such.
	followed bool
	// endingsSeen is how many of the line's have been searched for its verdict.
	endingsSeen int
}

// bar is a valid bid that may yet be stored.
type bar struct {
	key   auction.Key
	rank  auction.Rank
	until time.Duration
	// sure is unset while only its block is known to be valid.
	sure bool
}

// Line is the bids that want one simulator. The zero value is an empty one.
type Line struct {
	// Changes grows whenever a ticket's stage does.
	Changes uint64
	// OpensAt, if it is still to come, is when a report may next start a block though nothing else has changed.
	OpensAt time.Duration

	now time.Duration
	// open and ended are each oldest first.
	open, ended []*entry
	endings     int
	bars        []bar
	capacity    capacity
	restsUntil  [lanes]time.Duration
	// Until reservedUntil, believed bids are passing, and no wait earns a stranger a further place.
	reservedUntil time.Duration
}

// Report takes a relay's word on a ticket, and returns the line's. Running tells a relay that waits
// to run its block. Ended with no verdict means that there is no room.
func (l *Line) Report(now time.Duration, t Ticket, p Progress) Progress {
	l.pass(now)
	e := l.find(t.ID)
	if e == nil {
		if t.Lane >= lanes {
			return Progress{Stage: Ended}
		}
		e = l.join(t)
	}
	switch {
	case e.Stage == Ended:
	case p.Stage >= Ended:
		l.conclude(e, p.Verdict)
	default:
		if e.Stage == Waiting {
			e.startedAt = now
		}
		e.heardAt, e.Stage = now, max(e.Stage, p.Stage)
	}
	l.tidy()
	for next := l.next(); next != nil; next = l.next() {
		host.Assert(next.Stage == Waiting, "a ticket runs once")
		next.Stage, next.startedAt = Running, now
		l.restsUntil[next.Lane] = now + min(lesserShare*l.capacity.usual, patience)
		l.Changes++
	}
	return e.Progress
}

// Valid holds back the bids that a valid one beats, wherever that was run.
func (l *Line) Valid(now time.Duration, key auction.Key, rank auction.Rank) {
	l.addBar(now, bar{key, rank, now + parkLimit, true})
}

func (l *Line) addBar(now time.Duration, next bar) {
	l.bars = slices.DeleteFunc(l.bars, func(b bar) bool {
		return now >= b.until || b.key == next.key && next.rank.Beats(&b.rank) && (next.sure || !b.sure)
	})
	l.bars = append(l.bars[max(len(l.bars)+1-maxBars, 0):], next)
}

// join adds a ticket. A full lane loses the one that would run last.
func (l *Line) join(t Ticket) *entry {
	e := &entry{Ticket: t, cameAt: l.now}
	for _, other := range slices.Concat(l.open, l.ended) {
		sameSender := other.Network == e.Network
		if e.Lane == Believed {
			sameSender = other.Rank.Builder == e.Rank.Builder
			other.followed = other.followed || sameSender && e.follows(other)
		}
		if other.Lane == e.Lane && sameSender && other.Question != e.Question && !other.Verdict.Passed {
			other.company++
			e.company++
		}
	}
	l.open = append(l.open, e)
	if l.count(func(other *entry) bool { return other.Lane == e.Lane }) > maxInLane {
		last := e
		for _, other := range l.open {
			if other.Lane == e.Lane && other.Stage == Waiting && l.overtakes(last, other) {
				last = other
			}
		}
		l.end(last, Verdict{})
	}
	return e
}

func (e *entry) follows(other *entry) bool {
	return e.Replaceable && other.Replaceable && e.Key == other.Key && e.Question != other.Question
}

func (l *Line) find(id uint64) *entry {
	for _, list := range [][]*entry{l.open, l.ended} {
		if at := slices.IndexFunc(list, func(e *entry) bool { return e.ID == id }); at >= 0 {
			return list[at]
		}
	}
	return nil
}

func (l *Line) count(counts func(*entry) bool) (n int) {
	for _, e := range l.open {
		if counts(e) {
			n++
		}
	}
	return n
}

// pass moves the clock on.
func (l *Line) pass(now time.Duration) {
	running := func(e *entry) bool { return e.Stage == Running }
	crowding := (now - l.now) * time.Duration(l.count(running))
	l.now = now
	for _, e := range l.open {
		if !running(e) {
			continue
		}
		if e.crowding += crowding; !e.hung && now-e.startedAt > max(patience, overdue*l.capacity.usual) {
			e.hung = true
			l.doubt(e)
		}
	}
}

func (l *Line) conclude(e *entry, verdict Verdict) {
	switch took := l.now - e.startedAt; {
	case e.Stage == Waiting:
	case !verdict.Passed:
		l.doubt(e)
	case e.Lane != Unlisted && e.Stage == Running && took > 0: // a stranger could choose blocks that mislead
		l.capacity.note(l.now, took, e.Gas, float64(e.crowding)/float64(took))
	}
	if verdict.Passed && e.Lane == Believed { // until Valid follows, unless its blobs are bad
		if !e.Replaceable {
			l.addBar(l.now, bar{e.Key, e.Rank, l.now + Refresh, false})
		}
		l.reservedUntil = l.now + patience
	}
	l.end(e, verdict)
}

func (l *Line) end(e *entry, verdict Verdict) {
	e.Progress, e.heardAt = Progress{Ended, verdict}, l.now
	l.ended = append(l.ended[max(len(l.ended)+1-maxEnded, 0):], e)
	l.endings++
	l.Changes++
}

// doubt stops believing the bids that wait on the credit which a failed one has spent.
func (l *Line) doubt(failed *entry) {
	for _, e := range l.open {
		if failed.Lane == Believed && e.Stage == Waiting && e.Lane == Believed && e.Rank.Builder == failed.Rank.Builder {
			e.suspect = true
		}
	}
}

// tidy forgets what is old, and gives each verdict to all that wait for it.
func (l *Line) tidy() {
	l.ended = slices.DeleteFunc(l.ended, func(e *entry) bool { return l.now-e.heardAt > keepEnded })
	for _, e := range l.open {
		answers := func(twin *entry) bool { return twin.Verdict != Verdict{} && twin.Question == e.Question }
		if e.Stage != Waiting {
			continue
		}
		news := l.ended[max(len(l.ended)-(l.endings-e.endingsSeen), 0):]
		e.endingsSeen = l.endings
		if at := slices.IndexFunc(news, answers); at >= 0 {
			l.end(e, news[at].Verdict)
		}
	}
	l.open = slices.DeleteFunc(l.open, func(e *entry) bool { return e.Stage == Ended || l.now-e.heardAt > silence })
}

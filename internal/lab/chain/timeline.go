package chain

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/ops/config/tomlfile"
)

// step is one moment in a feed: the head it has, and the parent it announces.
type step struct {
	at    time.Time
	head  *block
	opens *Parent
	// quiet is set if no event tells of it.
	quiet bool
}

func (p *Plan) genesisSlot() *Slot {
	genesis := p.newBlock(nil, p.first, "genesis")
	parent := p.newParent(p.first, genesis, 0)
	return &Slot{
		Number:  p.first,
		Start:   p.network.SlotStart(p.first),
		Missed:  true,
		steps:   []step{{head: genesis, opens: parent}},
		choices: []choice{{parent: parent}},
	}
}

func (s *Slot) lastStep() step { return s.steps[len(s.steps)-1] }

// slotAfter plays out the slot that follows another.
func (p *Plan) slotAfter(before *Slot) *Slot {
	s := &Slot{Number: before.Number + 1, Start: p.network.SlotStart(before.Number + 1)}
	events := p.eventsIn(s.Number)
	s.Missed = slices.ContainsFunc(events, func(e Event) bool { return e.Kind == MissedSlot })

	opens := p.begins
	if before.Number > p.first {
		opens = later(before.Start.Add(p.script.HeadAfter.Duration), before.lastStep().at)
	}
	base := before.Final().block
	head := base
	if !before.Missed {
		head = p.newBlock(base, before.Number, "main")
	}

	proposer := p.usualProposer(s.Number)
	late := slices.IndexFunc(events, func(e Event) bool { return e.Kind == LateHead })
	if late >= 0 && !before.Missed && !s.Missed {
		if events[late].Unannounced {
			opens = later(opens, s.Start.Add(events[late].At.Duration))
		}
		s.choose(s.announce(opens, before.lastStep().head, p.newParent(s.Number, base, proposer)))
		s.steps[0].quiet = events[late].Unannounced
		s.open(s.timeOf(events[late]), p.newParent(s.Number, head, proposer), events)
		s.choices = s.choices[:1] // the proposer stays on the block before
	} else {
		s.open(opens, p.newParent(s.Number, head, proposer), events)
	}
	p.playReorgs(s, events)
	return s
}

// open announces a slot's first parent, without its payload while that is late.
func (s *Slot) open(at time.Time, full *Parent, events []Event) {
	if late := slices.IndexFunc(events, func(e Event) bool { return e.Kind == LatePayload }); late >= 0 && full.block.parent != nil {
		s.choose(s.announce(at, full.block, full.withoutPayload()))
		at = s.timeOf(events[late])
	}
	s.choose(s.announce(at, full.block, full))
}

func (p *Plan) playReorgs(s *Slot, events []Event) {
	var replaced []step
	for i, e := range events {
		from := s.lastStep()
		switch {
		case e.Kind == Reorg && from.head.parent != nil:
			proposer := from.opens.Attributes.ProposerIndex
			if e.NewProposer {
				proposer = (proposer + 1) % uint64(p.script.Validators)
			}
			head := p.rival(from.head, max(e.Depth, 1), fmt.Sprint("reorg", s.Number, i))
			s.choose(s.announce(s.timeOf(e), head, p.newParent(s.Number, head, proposer)))
			replaced = append(replaced, from)
		case e.Kind == WithheldPayload && from.opens.block.parent != nil:
			empty := from.opens.withoutPayload()
			if known, ok := s.ParentOn(empty.Attributes.ParentHash, empty.Attributes.ParentRoot); ok {
				empty = known
			}
			s.choose(s.announce(s.timeOf(e), from.head, empty))
		case e.Kind == ReorgBack && len(replaced) > 0:
			back := replaced[len(replaced)-1]
			replaced = replaced[:len(replaced)-1]
			s.choose(s.announce(s.timeOf(e), back.head, back.opens))
		}
	}
}

// timeOf places an event, keeping the slot's steps in order.
func (s *Slot) timeOf(e Event) time.Time {
	return later(s.Start.Add(e.At.Duration), s.lastStep().at)
}

// announce adds a step, and notes which parents it abandons or revives.
func (s *Slot) announce(at time.Time, head *block, parent *Parent) step {
	if !slices.Contains(s.Parents, parent) {
		parent.Announced = at
		s.Parents = append(s.Parents, parent)
	}
	for _, p := range s.Parents {
		if wasLive := len(p.Flips)%2 == 0; wasLive != (head.descendsFrom(p.block) && !parent.excludes(p)) {
			p.Flips = append(p.Flips, at)
		}
	}
	s.steps = append(s.steps, step{at: at, head: head, opens: parent})
	return s.lastStep()
}

func (s *Slot) choose(st step) { s.choices = append(s.choices, choice{at: st.at, parent: st.opens}) }

// eventsIn returns a slot's events on the chain itself, in order of time.
func (p *Plan) eventsIn(slot auction.Slot) []Event {
	var events []Event
	for _, e := range p.script.Events {
		if e.Slot == slot && !e.Kind.isRegional() {
			events = append(events, e)
		}
	}
	if len(events) == 0 && slot > p.first+1 {
		return p.randomEvents(slot)
	}
	slices.SortStableFunc(events, func(a, b Event) int { return cmp.Compare(a.At.Duration, b.At.Duration) })
	return events
}

func (p *Plan) randomEvents(slot auction.Slot) []Event {
	random := rand.New(rand.NewChaCha8(p.digest("events", slot)))
	if random.Float64() < p.script.MissRate {
		return []Event{{Kind: MissedSlot, Slot: slot}}
	}
	if random.Float64() >= p.script.ReorgRate {
		return nil
	}
	window := p.network.LengthOf(slot-1) - p.script.HeadAfter.Duration
	if random.IntN(2) == 0 {
		window = p.network.LengthOf(slot-1) / 12
	}
	at := -1 - time.Duration(random.Int64N(int64(window)-1))
	events := []Event{{Kind: Reorg, Slot: slot, At: tomlfile.Duration{Duration: at}}}
	if random.Float64() < p.script.ReorgBackRate {
		events = append(events, Event{Kind: ReorgBack, Slot: slot, At: tomlfile.Duration{Duration: at / 2}})
	}
	return events
}

func later(a, b time.Time) time.Time {
	if a.After(b) {
		return a
	}
	return b
}

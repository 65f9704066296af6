package sim

import (
	"cmp"
	"reflect"
	"strconv"

	"github.com/tollgate-relay/tollgate/internal/core/level"
	"github.com/tollgate-relay/tollgate/internal/core/membership"
	"github.com/tollgate-relay/tollgate/internal/core/message"
)

// OneLevel is the promise that a roster has one level, which every voter had offered, and that nothing is used before its level.
const OneLevel Property = "one-level"

// release is the program that a relay has installed.
type release struct {
	// newest is zero for this very release, and highestRun the highest that the relay has ever started.
	newest, highestRun level.Level
}

func (r *release) offers() level.Range {
	return level.Range{Oldest: level.Oldest, Newest: cmp.Or(r.newest, level.Newest)}
}

// exitIfOutdated takes a moment, as a relay does. Its supervisor then starts it again.
func (p *process) exitIfOutdated() {
	if w := p.world; p.node.Outdated() != nil {
		w.after(500*ms, func() { p.run(func() { w.stop(p.relay, crash, 500*ms) }) })
	}
}

// checkLevel judges a roster that a relay takes to be in force.
func (p *process) checkLevel(t membership.Epoch) {
	w := p.world
	for _, known := range w.rosters.epochs {
		order := known.Compare(t.File)
		if order == 0 && known.Level != t.Level || order < 0 && known.Level > t.Level {
			w.violate(OneLevel, "%v has %s at level %d, though %s is at %d", p, describeRoster(t.File), t.Level, describeRoster(known.File), known.Level)
		}
	}
}

// checkRise judges a rise as it is agreed.
func (w *world) checkRise(t membership.Epoch) {
	w.count("level: risen")
	for _, r := range w.list(memberOf(t.File)) {
		if r.release.highestRun < t.Level && (t.Members.Votes(r.ID) || !r.wasAway) {
			w.violate(OneLevel, "the level rose to %d, which %v has never offered", t.Level, r)
		}
	}
}

func (p *process) checkRisen(e membership.Risen) {
	p.world.count("level: announced")
	if onDisk := membership.LevelOn(p.disk.rosters); onDisk < e.To {
		p.world.violate(OneLevel, "%v may write the formats of level %d, and its disk says %d", p, e.To, onDisk)
	}
}

// checkSent judges what a relay says under a roster.
func (p *process) checkSent(m message.Message) {
	w := p.world
	under, ofANode := m.(*message.Under)
	if !ofANode {
		return
	}
	if under.Level > p.offers.Newest || w.encodes && levelNeeded(reflect.ValueOf(under)) > under.Level {
		w.violate(OneLevel, "%v, which offers %v, sent %T at level %d", p, p.offers, under.Inner, under.Level)
	}
	if serving, is := under.Inner.(*message.Serving); is {
		w.ledger.bids[serving.Ref.ID].announced = true
	}
	if _, votes := under.Inner.(*message.Vote); votes {
		for _, t := range w.rosters.epochs {
			if t.Fingerprint == under.Roster && t.Level != under.Level {
				w.violate(OneLevel, "%v voted at level %d under a roster of level %d", p, under.Level, t.Level)
			}
		}
	}
}

// levelNeeded returns the highest level in the tag of any field that is set, or of a blank one.
func levelNeeded(v reflect.Value) (needed level.Level) {
	switch kind := v.Kind(); {
	case kind == reflect.Pointer || kind == reflect.Interface:
		return levelNeeded(v.Elem())
	case (kind == reflect.Slice || kind == reflect.Array) && v.Type().Elem().Kind() != reflect.Uint8:
		for i := range v.Len() {
			needed = max(needed, levelNeeded(v.Index(i)))
		}
	case kind == reflect.Struct:
		for field, value := range v.Fields() {
			if field.Name == "_" || field.IsExported() && !value.IsZero() {
				tagged, _ := strconv.ParseUint(field.Tag.Get("level"), 10, 8) // most have no tag
				needed = max(needed, level.Level(tagged), levelNeeded(value))
			}
		}
	}
	return needed
}

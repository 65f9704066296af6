// Package audit judges what clients sent to a relay network and got back, by
// the plain words of each promise. It shares only the history format with the
// relay and with `tollgate check`, and accepts none of their excuses.
package audit

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/tollgate-relay/tollgate/internal/lab/history"
)

// The promises' own figures.
const (
	staleness        = 400 * time.Millisecond
	deliveryDeadline = time.Second
	headerDeadline   = 200 * time.Millisecond
)

// Rule is one check, and what it found.
type Rule struct {
	Name string
	// Safety is true if a breach is a wrong answer, and false if it is a late or missing one.
	Safety   bool
	Judged   int
	Breaches []Breach
}

// Breach is one broken promise.
type Breach struct {
	What string
	// Faults are those in force at the time or shortly before. They excuse nothing.
	Faults []string
	// Records are the lines of the history that show it.
	Records []history.Line
}

// Verdict is the result of an audit.
type Verdict struct {
	Rules    []*Rule
	Services []Service
	// Slots counts the slots that had bids. Headless and Blockless are those in
	// which the proposer got no header, and no block for a header that it signed properly.
	Slots               int
	Headless, Blockless []uint64
	// Saved counts distinct acknowledged bids, and ReadBack those that came back intact.
	Saved, ReadBack int
	HeaderP99       time.Duration
}

// Breaches counts the wrong answers, and the late or missing ones.
func (v *Verdict) Breaches() (wrong, missed int) {
	for _, rule := range v.Rules {
		if rule.Safety {
			wrong += len(rule.Breaches)
		} else {
			missed += len(rule.Breaches)
		}
	}
	return wrong, missed
}

// offer is what a header shows of a bid.
type offer struct {
	history.Key
	value history.Value
	block history.Hash
}

func offerOf(key history.Key, rank history.Rank) offer { return offer{key, rank.Value, rank.BlockHash} }

type blockID struct {
	slot uint64
	hash history.Hash
}

type auditor struct {
	*history.History
	Verdict
	net *network
	// skew bounds the difference between two recorders' clocks.
	skew      time.Duration
	byOffer   map[offer][]*history.Bid
	byBlock   map[blockID][]*history.Bid
	byAuction map[history.Key][]*history.Bid
	byParent  map[history.Hash][]*history.ChainEvent
}

// Judge audits a history, whose lists it sorts by time.
func Judge(h *history.History) (*Verdict, error) {
	if len(h.Run.Relays) == 0 || len(h.Bids) == 0 || len(h.Asks) == 0 {
		return nil, errors.New("the history needs a run with relays, bids and header requests: give the files of every machine")
	}
	net, err := newNetwork(h)
	if err != nil {
		return nil, err
	}
	sortBy(h.Bids, func(b *history.Bid) history.Time { return b.Sent })
	sortBy(h.Asks, func(a *history.Ask) history.Time { return a.Sent })
	sortBy(h.Deliveries, func(d *history.Delivery) history.Time { return d.Sent })
	sortBy(h.ChainEvents, func(e *history.ChainEvent) history.Time { return e.At })
	sortBy(h.Publications, func(p *history.Publication) history.Time { return p.At })
	a := &auditor{
		History: h, net: net, skew: h.Run.ClockUncertainty,
		byOffer:   groupBy(h.Bids, func(b *history.Bid) offer { return offerOf(b.Key, b.Rank) }),
		byBlock:   groupBy(h.Bids, func(b *history.Bid) blockID { return blockID{b.Slot, b.BlockHash} }),
		byAuction: groupBy(h.Bids, func(b *history.Bid) history.Key { return b.Key }),
		byParent:  groupBy(h.ChainEvents, func(e *history.ChainEvent) history.Hash { return e.Parent }),
	}
	for _, check := range []func(){
		a.acknowledgements, a.readBacks, a.outbids, a.pastSlots, a.blame, a.tops,
		a.freshness, a.cutOff, a.parents, a.reorgs, a.falseReorgs,
		a.exactPayloads, a.timelyPayloads, a.envelopes, a.agreement, a.headerLatency,
		a.secrecy, a.lateBlocks, a.oneBlock, a.stake, a.offers, a.replacements, a.terms, a.withdrawals, a.badAnswers, a.service,
	} {
		check()
	}
	return &a.Verdict, nil
}

const safety, liveness = true, false

func (a *auditor) rule(name string, isSafety bool) *Rule {
	a.Rules = append(a.Rules, &Rule{Name: name, Safety: isSafety})
	return a.Rules[len(a.Rules)-1]
}

// breach records what went wrong with a call, and the records that show it.
func (a *auditor) breach(rule *Rule, call *history.Call, what string, records ...history.Record) {
	b := Breach{
		What:   fmt.Sprintf("%s at %s: %s", call.Relay, a.when(call.Sent), what),
		Faults: a.faultsNear(call.Sent, call.Answered),
	}
	for _, record := range records {
		b.Records = append(b.Records, history.LineOf(record))
	}
	rule.Breaches = append(rule.Breaches, b)
}

// when names a moment by the nearest start of a slot.
func (a *auditor) when(t history.Time) string {
	slot := a.Run.SlotAt(t.Add(a.Run.LengthOf(a.Run.SlotAt(t)) / 2))
	return fmt.Sprintf("slot %d %+d ms", slot, t.Sub(a.Run.SlotStart(slot)).Milliseconds())
}

// faultsNear describes the faults in force during a span or in the 3 s before it.
// Those of one kind that struck several machines in the same second are told as one.
func (a *auditor) faultsNear(from, to history.Time) (near []string) {
	faults := a.net.faultsWhere(func(f *fault) bool { return f.maybe.overlaps(span{from.Add(-3 * time.Second), to}) })
	for _, alike := range inOrder(faults, func(f *fault) string {
		return fmt.Sprint(f.Kind, f.Others, f.OneWay, f.Start/history.Time(time.Second))
	}) {
		var relays []string
		for _, f := range alike {
			relays = append(relays, f.Relays...)
		}
		f := alike[0]
		text := fmt.Sprintf("%s %v", f.Kind, relays)
		if len(f.Others) > 0 {
			text += fmt.Sprintf(" from %v", f.Others)
		}
		if f.OneWay {
			text += " one way"
		}
		text += " since " + a.when(f.Start)
		if f.End != 0 {
			text += fmt.Sprintf(" for %d ms", f.End.Sub(f.Start).Milliseconds())
		}
		near = append(near, text)
	}
	return near
}

func sortBy[T any](list []T, at func(T) history.Time) {
	slices.SortStableFunc(list, func(x, y T) int { return cmp.Compare(at(x), at(y)) })
}

func groupBy[T any, K comparable](list []T, key func(T) K) map[K][]T {
	groups := make(map[K][]T)
	for _, item := range list {
		groups[key(item)] = append(groups[key(item)], item)
	}
	return groups
}

// inOrder is groupBy, with the groups in the order of their first items.
func inOrder[T comparable, K comparable](list []T, key func(T) K) (ordered [][]T) {
	groups := groupBy(list, key)
	for _, item := range list {
		if group := groups[key(item)]; group[0] == item {
			ordered = append(ordered, group)
		}
	}
	return ordered
}

func first[T any](list []*T, match func(*T) bool) *T {
	if i := slices.IndexFunc(list, match); i >= 0 {
		return list[i]
	}
	return nil
}

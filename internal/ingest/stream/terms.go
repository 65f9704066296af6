package stream

import (
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
)

// UnsupportedFork is the name in Terms.Forks for the first fork that the relay does not know.
const UnsupportedFork = "unsupported"

// retimingWord gives a slot, and the length of slots from then on.
const retimingWord = "from-slot:%d:%d"

// Terms are what a relay tells a builder in the detail of a Welcome.
type Terms struct {
	// Blobs lets the builder send KindBlob.
	Blobs bool
	// FirmBids is set if the builder is listed as accepting that it cannot cancel.
	FirmBids bool
	// FirmBefore is how long before each slot it is listed as accepting that, or zero. Its gateway applies it.
	FirmBefore time.Duration
	// Roots lets a bid name its parent beacon root.
	Roots bool
	// Deltas lets an upload be a delta, and skip pieces in runs.
	Deltas bool
	// Transactions lets the builder send KindTransactions.
	Transactions bool
	// Replacing lets a bid have a sequence.
	Replacing bool
	// Pessimistic lets a bid ask not to be served before it has been simulated.
	Pessimistic bool
	// Void lets a bid with a sequence say that it has no block.
	Void bool
	// Genesis is when slot 0 began, counted from 1970. Earlier relays give neither it nor SlotLength.
	Genesis, SlotLength time.Duration
	// Retimings are the later lengths, in order of slot.
	Retimings []auction.Retiming
	// Forks has the first slot of each scheduled fork, by name.
	Forks map[string]auction.Slot
}

type termSwitch struct {
	word string
	on   *bool
}

func (t *Terms) switches() []termSwitch {
	return []termSwitch{
		{"blobs", &t.Blobs}, {"firm-bids", &t.FirmBids}, {"roots", &t.Roots}, {"deltas", &t.Deltas}, {"transactions", &t.Transactions}, {"replacing", &t.Replacing},
		{"pessimistic", &t.Pessimistic}, {"void", &t.Void},
	}
}

type termSpan struct {
	word   string
	length *time.Duration
}

// spans have no equals sign, with which earlier clients would take them for forks.
func (t *Terms) spans() []termSpan {
	return []termSpan{{"firm-before:", &t.FirmBefore}, {"genesis:", &t.Genesis}, {"slot-length:", &t.SlotLength}}
}

// SlotStart returns when a slot begins, if the relay has said.
func (t Terms) SlotStart(slot auction.Slot) (_ time.Time, known bool) {
	if t.SlotLength <= 0 {
		return time.Time{}, false
	}
	start := auction.Cadence{First: t.SlotLength, Later: t.Retimings}.Start(slot)
	return time.Unix(0, 0).Add(t.Genesis).Add(start), start >= 0
}

// FirmAt reports whether the builder is listed as accepting that it cannot cancel a bid that is made so long before its slot.
func (t Terms) FirmAt(untilSlot time.Duration) bool {
	return t.FirmBids || t.FirmBefore > 0 && untilSlot <= t.FirmBefore
}

// String encodes the terms as words, such as "blobs electra=0 fulu=64".
func (t Terms) String() string {
	var words []string
	for _, s := range t.switches() {
		if *s.on {
			words = append(words, s.word)
		}
	}
	for _, span := range t.spans() {
		if *span.length > 0 {
			words = append(words, fmt.Sprint(span.word, span.length.Milliseconds()))
		}
	}
	for _, r := range t.Retimings {
		words = append(words, fmt.Sprintf(retimingWord, r.From, r.Length.Milliseconds()))
	}
	for _, name := range slices.Sorted(maps.Keys(t.Forks)) {
		words = append(words, fmt.Sprintf("%s=%d", name, t.Forks[name]))
	}
	return strings.Join(words, " ")
}

// ParseTerms skips the words that it does not know.
func ParseTerms(detail string) Terms {
	words := strings.Fields(detail)
	t := Terms{Forks: map[string]auction.Slot{}}
	for _, s := range t.switches() {
		*s.on = slices.Contains(words, s.word)
	}
	for _, word := range words {
		for _, span := range t.spans() {
			number, found := strings.CutPrefix(word, span.word)
			if ms, err := strconv.ParseUint(number, 10, 43); found && err == nil { // more bits would overflow
				*span.length = time.Duration(ms) * time.Millisecond //nolint:gosec // 43 bits
			}
		}
		t.addRetiming(word)
		name, number, _ := strings.Cut(word, "=")
		if slot, err := strconv.ParseUint(number, 10, 64); err == nil {
			t.Forks[name] = auction.Slot(slot)
		}
	}
	return t
}

func (t *Terms) addRetiming(word string) {
	var from auction.Slot
	var ms uint32
	if _, err := fmt.Sscanf(word, retimingWord, &from, &ms); err != nil || ms == 0 {
		return
	}
	if n := len(t.Retimings); n == 0 || t.Retimings[n-1].From <= from {
		t.Retimings = append(t.Retimings, auction.Retiming{From: from, Length: time.Duration(ms) * time.Millisecond})
	}
}

package stream

import (
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
)

// UnsupportedFork is the name in Terms.Forks for the first fork that the relay does not know.
const UnsupportedFork = "unsupported"

// Terms are what a relay tells a builder in the detail of a Welcome.
type Terms struct {
	// Blobs lets the builder send KindBlob.
	Blobs bool
	// FirmBids is set if the builder is listed as accepting that it cannot cancel.
	FirmBids bool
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

// String encodes the terms as words, such as "blobs electra=0 fulu=64".
func (t Terms) String() string {
	var words []string
	for _, s := range t.switches() {
		if *s.on {
			words = append(words, s.word)
		}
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
		name, number, _ := strings.Cut(word, "=")
		if slot, err := strconv.ParseUint(number, 10, 64); err == nil {
			t.Forks[name] = auction.Slot(slot)
		}
	}
	return t
}

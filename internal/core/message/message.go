// Package message defines what relays say to each other. Any message may be
// lost, repeated, delayed or reordered. None is modified once sent.
package message

import (
	"time"

	"github.com/tollgate-relay/tollgate/internal/core/roster"
)

var _ = kinds.Add(&Via{})

// Message is a pointer to one of the types that a file of this package adds to kinds.
type Message any

// Stamp is the moment at which a question was asked, on the asker's monotonic
// clock. The answer echoes it, so that the asker knows how old the answer can be.
type Stamp struct {
	// Boot tells the asker's runs apart, since each has a clock of its own.
	Boot uint64
	At   time.Duration
}

// Via carries a message through a third relay when the direct link may be down.
type Via struct {
	From, To roster.RelayID
	Inner    Message
}

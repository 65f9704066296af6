// Package env is what the parts of delivery share: the host, the window of slots, and a signed block's identity.
//
// Its one rule is SignedBlock.Unlocks: a signed block may have only the payload of a bid for that very block, in its own auction.
package env

import (
	"time"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/core/host"
	"github.com/tollgate-relay/tollgate/internal/core/message"
	"github.com/tollgate-relay/tollgate/internal/core/trust"
	"github.com/tollgate-relay/tollgate/internal/core/window"
)

// Env is one relay, as every part of delivery sees it.
type Env struct {
	*host.Host
	Window *window.Window
	Node   Node
	// Lodged, if set, says whether a bid can have stood on collateral.
	Lodged func(*auction.Rank) trust.Lodging
}

const (
	// DeliveryLimit is how long a request is tried once its slot has started.
	DeliveryLimit = 3 * time.Second
	// MaxBlocksPerTurn starves nobody else, since only a slot's own proposer can make new blocks.
	MaxBlocksPerTurn = 8
)

// StartOf returns when a slot starts on the monotonic clock, or now if it has.
func (d *Env) StartOf(slot auction.Slot) time.Duration {
	return d.Now + min(max(d.UntilStart(slot), 0), 2*d.SlotDuration)
}

func (d *Env) UntilStart(slot auction.Slot) time.Duration {
	return d.SlotStart(slot) - d.NetworkTime
}

func (d *Env) HasEnvelope(slot auction.Slot) bool { return d.PayloadDue(slot) > 0 }

// Node is what delivery needs of the other parts.
type Node interface {
	// Vote reports whether this relay may vote on a slot's claims, and if so notes that it has.
	Vote(auction.Slot) bool
	// MayHasten reports whether it may give such a vote before that is synced.
	MayHasten(auction.Slot) bool
	// Vouches reports whether this voter knows all that its votes in a slot have helped to decide.
	Vouches(auction.Slot) bool
	// Witnessed reports whether this voter still has every copy that it took in a slot.
	Witnessed(auction.Slot) bool
	// Inherited reports whether a slot belongs to an earlier roster, and Fenced whether it may belong to a later one.
	Inherited(auction.Slot) bool
	Fenced(auction.Slot) bool
	// HandedOver reports whether it is sure to.
	HandedOver(auction.Slot) bool
	// FeedConnected reports whether one of this relay's beacon nodes is up.
	FeedConnected() bool
	// FeedVouches reports whether such a node could show that another relay's block is public.
	FeedVouches() bool
	TellFollowers(message.Message)
}

func (d *Env) Lodging(bid *auction.Bid) trust.Lodging {
	if d.Lodged == nil {
		return trust.NobodyHas
	}
	return d.Lodged(&bid.Rank)
}

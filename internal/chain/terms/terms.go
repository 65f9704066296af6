// Package terms holds the Ethereum side of the open auctions, which the core treats
// as opaque: what a block must honour to enter each of them.
package terms

import (
	"context"
	"log/slog"
	"maps"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/singleflight"

	"github.com/tollgate-relay/tollgate/internal/chain/eth"
	"github.com/tollgate-relay/tollgate/internal/core/auction"
)

const (
	// lookupLimit bounds one attempt to read the proposer's registration from a quorum, and a bid's wait for it.
	lookupLimit = 2 * time.Second
	// A final refusal rests on a look-up of at most refusalAge ago, as the proposer may have registered during a cut.
	refusalAge  = time.Second
	lookupRetry = 50 * time.Millisecond
	// lookupOverdue is when an auction's first look-up gets another beside it.
	lookupOverdue = 500 * time.Millisecond
	// parentPatience is how long an auction's first bids wait for the parent's gas limit.
	parentPatience = 50 * time.Millisecond
	// parentLimit is the same for those that cannot be judged without it. It counts from the opening, since each holds its sender's turn.
	parentLimit = time.Second
)

var (
	unconfirmed     = auction.Refuse(auction.Unavailable, "this relay has yet to hear from a quorum what the slot's proposer has registered, and its terms")
	unannounced     = auction.Refuse(auction.UnknownParent, "no beacon node has announced this slot and parent")
	unknownGasLimit = auction.Refuse(auction.Unavailable, "this bid's gas limit cannot be checked yet: no beacon node has given the parent's")
)

// Chain is a relay's beacon nodes.
type Chain interface {
	Network() *eth.Network
	Watch(key auction.Key, parentRoot auction.Hash)
	ParentGasLimit(context.Context, *eth.Attributes) (uint64, error)
}

// Registry is a relay's copy of what proposers ask of a slot's block: their registrations, or from Gloas on their preferences.
type Registry interface {
	Get(auction.Slot, auction.PublicKey) (eth.Registration, bool)
	// Confirm reads a quorum, after which Get returns nothing older. It returns what is binding
	// for the rest of the auction, if anything is: another branch's preferences only stand in.
	Confirm(context.Context, auction.Slot, auction.PublicKey) (*eth.Registration, error)
	// Terms returns those by which every relay judges the slot. They are never nil.
	Terms(context.Context, auction.Slot, auction.PublicKey) (*eth.Terms, error)
	// Payable says why a bid that suits an auction cannot pay its proposer, or returns nil.
	Payable(*eth.SignedTrace, *eth.Attributes, eth.Registration) error
}

// Auctions are the open auctions' terms. They are safe for concurrent use.
type Auctions struct {
	// Simulated is set, before use, if a block simulator checks each bid's gas limit too.
	Simulated bool
	// BorrowGasLimit, if set before use, asks other relays for their ParentGasLimit.
	BorrowGasLimit func(context.Context, auction.Key) uint64
	// Chosen, if set before use, reports whether no read of a quorum could change what Get returns.
	Chosen func(auction.Slot, auction.PublicKey) bool
	// InTouch, if set before use, reports whether gossip with a quorum is up to date.
	InTouch func() bool

	chain    Chain
	registry Registry
	logger   *slog.Logger

	mu   sync.Mutex
	open map[auction.Key]*terms
}

type terms struct {
	key        auction.Key
	attributes *eth.Attributes
	// atOpening is the proposer's registration as a quorum had it once the auction had opened.
	// It is set, if there was one, once settled is closed. No bid is judged before that.
	atOpening *eth.Registration
	settled   chan struct{}
	// asked is what else the proposer asks. It is set before settled is closed.
	asked atomic.Pointer[eth.Terms]
	// confirmedAt is when the latest look-up that succeeded began. Bids share the later ones.
	confirmedAt atomic.Pointer[time.Time]
	lookups     singleflight.Group
	// unheardOf is set if a majority of regions had no registration either.
	unheardOf atomic.Bool
	// parentGasLimit is zero until a beacon node has given it. Bids wait for it
	// only until parentAwaited is closed.
	parentGasLimit atomic.Uint64
	parentAwaited  chan struct{}
	// parentTried is closed once the limit is known, or its look-up has ended or taken parentLimit.
	parentTried chan struct{}
}

// New returns an empty set of auctions.
func New(chain Chain, registry Registry, logger *slog.Logger) *Auctions {
	return &Auctions{chain: chain, registry: registry, logger: logger, open: map[auction.Key]*terms{}}
}

// Open adds an auction, and looks up in the background what its attributes leave out.
func (a *Auctions) Open(opening auction.Opening) {
	attributes, err := eth.ParseAttributes(opening)
	if err != nil {
		a.logger.Error("unreadable payload attributes", "slot", opening.Key.Slot, "error", err)
		return
	}
	t := &terms{key: opening.Key, attributes: attributes, settled: make(chan struct{}), parentAwaited: make(chan struct{}), parentTried: make(chan struct{})}
	a.mu.Lock()
	a.open[t.key] = t
	a.mu.Unlock()
	a.chain.Watch(opening.Key, attributes.ParentRoot)
	go a.lookUpParent(t)
	go a.lookUpRegistration(t)
}

func (a *Auctions) holds(t *terms) bool {
	a.mu.Lock()
	defer a.mu.Unlock()
	return a.open[t.key] == t
}

// Close drops every auction, which ends their look-ups.
func (a *Auctions) Close() error {
	a.Forget(math.MaxUint64)
	return nil
}

// Attributes returns those of every auction for a key's slot and parent.
func (a *Auctions) Attributes(key auction.Key) (attributes []*eth.Attributes) {
	for _, t := range a.on(key) {
		attributes = append(attributes, t.attributes)
	}
	return attributes
}

// on leaves out an auction that was opened by a node that has missed Gloas. No block shows
// the parent's number any more, so every bid would fit that auction as well as the true one.
func (a *Auctions) on(key auction.Key) (rivals []*terms) {
	inGloas := a.chain.Network().InGloas(key.Slot)
	a.mu.Lock()
	defer a.mu.Unlock()
	for _, t := range a.open {
		if t.key.Bare() == key.Bare() && (!inGloas || t.attributes.ParentNumber == 0) {
			rivals = append(rivals, t)
		}
	}
	slices.SortFunc(rivals, func(a, b *terms) int { return a.key.Compare(b.key) })
	return rivals
}

// Newest returns the latest slot with an auction, or zero.
func (a *Auctions) Newest() (slot auction.Slot) {
	a.mu.Lock()
	defer a.mu.Unlock()
	for key := range a.open {
		slot = max(slot, key.Slot)
	}
	return slot
}

// Forget drops the auctions of earlier slots.
func (a *Auctions) Forget(oldest auction.Slot) {
	a.mu.Lock()
	defer a.mu.Unlock()
	maps.DeleteFunc(a.open, func(key auction.Key, _ *terms) bool { return key.Slot < oldest })
}

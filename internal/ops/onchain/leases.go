package onchain

import (
	"context"
	"crypto/rand"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tollgate-relay/tollgate/internal/base/wait"
	"github.com/tollgate-relay/tollgate/internal/chain/beacon"
	"github.com/tollgate-relay/tollgate/internal/chain/eth"
	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/core/leases"
	"github.com/tollgate-relay/tollgate/internal/core/roster"
	"github.com/tollgate-relay/tollgate/internal/peer/rpc"
)

const (
	askLease rpc.Procedure[leases.Ask, leases.Grant] = "leases.ask"

	leaseTick = 50 * time.Millisecond
	// leaseNotice is how many slots before Izar the voters get ready.
	leaseNotice = 8
)

// LeasesConfig is what Leases needs of its relay.
type LeasesConfig struct {
	Self    roster.RelayID
	Network *eth.Network
	Peers   rpc.Peers
	// Now is network time, and Monotonic keeps counting through pauses.
	Now       func() time.Time
	Monotonic func() time.Duration
	TermOf    func(auction.Slot) leases.Term
	Position  func(context.Context) (beacon.Position, error)
}

// Leases runs package leases on the network. A voter needs it even if it has no key. It is safe for concurrent use.
type Leases struct {
	LeasesConfig
	// polled is the slot that the beacon nodes say is on sale. Their events do not count, since the next run could not hear those again.
	polled atomic.Uint64
	// signs is set if the relay has the key, and ready if it also has a leaf for the nearest slot's envelope.
	signs, ready atomic.Bool
	// lacking is the slot since which it has not, or zero.
	lacking atomic.Uint64
	poke    chan struct{}

	mu     sync.Mutex
	keeper *leases.Keeper
	// granted is closed, and replaced, at each answer.
	granted chan struct{}
}

// NewLeases also answers peers.
func NewLeases(config LeasesConfig) *Leases {
	l := &Leases{LeasesConfig: config, poke: make(chan struct{}, 1), granted: make(chan struct{})}
	l.keeper = leases.New(leases.Config{Self: config.Self, SlotDuration: config.Network.SlotDuration, Retimings: config.Network.Retimings, TermOf: config.TermOf, Draw: func() (name leases.Name) {
		rand.Read(name[:])
		return name
	}})
	askLease.Handle(config.Peers, l.answer)
	return l
}

// reading must be taken under the lock, so that no answer rests on a time from before a pause.
func (l *Leases) reading() leases.Reading {
	return leases.Reading{Clock: l.Now().Sub(l.Network.GenesisTime), Mono: l.Monotonic(), Chain: auction.Slot(l.polled.Load())}
}

func (l *Leases) firstSlot() (_ auction.Slot, scheduled bool) {
	epoch := l.Network.Current().Start(eth.Izar)
	return auction.Slot(epoch * l.Network.SlotsPerEpoch), epoch != eth.Never
}

// NearestSlot is the one whose bids or envelope are signed next.
func (l *Leases) NearestSlot() auction.Slot {
	now := l.Now()
	return l.Network.SlotAt(now.Add(l.Network.LengthOf(l.Network.SlotAt(now)) / 2))
}

// AreNeeded reports whether the next envelope takes a leaf. Heze's last is still due once Izar's first slot is on sale.
func (l *Leases) AreNeeded() bool { return l.Network.InIzar(l.NearestSlot()) }

// Run keeps the leases until ctx ends.
func (l *Leases) Run(ctx context.Context) {
	for first, scheduled := l.firstSlot(); !scheduled || l.NearestSlot()+leaseNotice < first; first, scheduled = l.firstSlot() {
		if !wait.For(ctx, l.Network.SlotDuration/4) {
			return
		}
	}
	var calls sync.WaitGroup
	defer calls.Wait()
	calls.Go(func() { l.followChain(ctx) })
	for ticks := time.Tick(leaseTick); ; {
		for _, request := range l.tick() {
			for _, voter := range request.To {
				calls.Go(func() { l.ask(ctx, voter, request.Ask) })
			}
		}
		select {
		case <-ctx.Done():
			return
		case <-ticks:
		case <-l.poke:
		}
	}
}

// followChain looks often only while the nodes are behind the clock.
func (l *Leases) followChain(ctx context.Context) {
	for ok, last := true, time.Duration(0); ok; ok = wait.For(ctx, l.Network.SlotDuration/24) {
		if auction.Slot(l.polled.Load()) == l.Network.SlotAt(l.Now())+1 && l.Monotonic()-last < l.Network.SlotDuration {
			continue
		}
		if position, err := l.Position(ctx); err == nil {
			l.polled.Store(uint64(position.Current + 1))
			last = l.Monotonic()
			l.wake()
		}
	}
}

func (l *Leases) tick() []leases.Request {
	l.mu.Lock()
	defer l.mu.Unlock()
	first, _ := l.firstSlot()
	if nearest := l.NearestSlot(); l.signs.Load() {
		for slot := max(first, nearest); slot <= nearest+1; slot++ {
			l.keeper.StockUp(slot)
		}
		if l.ready.Store(l.keeper.Covers(nearest)); l.ready.Load() || nearest < first {
			l.lacking.Store(0)
		} else {
			l.lacking.CompareAndSwap(0, uint64(nearest))
		}
	}
	return l.keeper.Tick(l.reading())
}

func (l *Leases) wake() {
	select {
	case l.poke <- struct{}{}:
	default:
	}
}

func (l *Leases) answer(_ context.Context, from roster.RelayID, ask leases.Ask) (leases.Grant, error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.keeper.Answer(l.reading(), from, ask), nil
}

func (l *Leases) ask(ctx context.Context, voter roster.RelayID, ask leases.Ask) {
	ctx, cancel := context.WithTimeout(ctx, leases.AskLife)
	defer cancel()
	var grant leases.Grant
	var err error
	if voter == l.Self {
		grant, err = l.answer(ctx, voter, ask)
	} else {
		grant, err = askLease.Call(ctx, l.Peers, voter, ask)
	}
	if err != nil {
		return
	}
	defer l.wake()
	l.mu.Lock()
	defer l.mu.Unlock()
	l.keeper.Granted(l.reading(), voter, ask.Name, grant)
	close(l.granted)
	l.granted = make(chan struct{})
}

func (l *Leases) take(slot auction.Slot, envelope bool, patience time.Duration) (leases.Leaf, error) {
	for timeout := time.After(patience); ; {
		l.mu.Lock()
		leaf, ok := l.keeper.Take(slot, envelope)
		granted := l.granted
		l.mu.Unlock()
		if l.wake(); ok {
			return leaf, nil
		}
		select {
		case <-granted:
		case <-timeout:
			return 0, auction.Refuse(auction.Unavailable, "no quorum has leased this relay a leaf of the builder's key for slot %d", slot)
		}
	}
}

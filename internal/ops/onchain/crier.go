package onchain

import (
	"context"
	"log/slog"
	"sync"
	"time"

	"github.com/tollgate-relay/tollgate/internal/base/wait"
	"github.com/tollgate-relay/tollgate/internal/chain/eth"
	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/core/headers"
	"github.com/tollgate-relay/tollgate/internal/core/roster"
	"github.com/tollgate-relay/tollgate/internal/core/stake"
)

// cryEvery is how often a relay looks for its turn, and winnerPatience how long it then waits to be sure of the winner.
const cryEvery, winnerPatience = 10 * time.Millisecond, 200 * time.Millisecond

// pqSigningTime brings each turn forward from Izar on. Three signatures in four take less.
const pqSigningTime = 30 * time.Millisecond

// Crier offers the best bid on the gossip network, for proposers that list no builder.
type Crier struct {
	Accounts *Accounts
	// Now is network time, and Monotonic keeps counting through pauses.
	Now       func() time.Time
	Monotonic func() time.Duration
	// RosterOf returns the roster that serves a slot, or nil if this relay is not in it.
	RosterOf func(auction.Slot) *roster.Roster
	// OnSale returns the auctions that the relay could sell just now.
	OnSale func() *headers.Snapshot
	// Header gives the best firm bid as a proposer would get it, so a gossiped bid keeps every promise that a served one does.
	// Only one that is published enters the record.
	Header  func(ctx context.Context, key auction.Key, parentRoot *auction.Hash, proposer auction.PublicKey) (_ *eth.SignedBuilderBid, gossiped func(), _ error)
	Publish func(context.Context, *eth.SignedBuilderBid) error
	Log     *slog.Logger
}

// Run takes this relay's turns until ctx ends.
func (c *Crier) Run(ctx context.Context) {
	id := c.Accounts.id
	turns, started := stake.NewTurns(c.Accounts.self, id.Network.SlotDuration), c.Monotonic()
	untilSlot := func(au *audit) time.Duration {
		until := id.Network.SlotStart(au.key.Slot).Sub(c.Now())
		if id.Network.InIzar(au.key.Slot) {
			until -= pqSigningTime
		}
		return until
	}
	occasion := func(au *audit) stake.Occasion {
		return stake.Occasion{
			Topic:  stake.Topic{Slot: au.key.Slot, Parent: au.key.Parent, ParentRoot: au.root},
			Roster: c.RosterOf(au.key.Slot), Account: *au.account, UntilSlot: untilSlot(au), Uptime: c.Monotonic() - started,
		}
	}
	var posts sync.WaitGroup
	defer posts.Wait()
	for range wait.Every(ctx, cryEvery) {
		turns.Retime(id.Network.LengthOf(id.Network.SlotAt(c.Now())))
		for _, au := range c.Accounts.find(func(au *audit) bool { return au.account != nil }) {
			if !id.policy(au.key.Slot).GossipsBids() || !turns.InSeason(untilSlot(&au)) || !c.OnSale().Sells(au.key, c.Monotonic()) || !turns.Has(occasion(&au)) {
				continue
			}
			// Only a served bid shows that this relay has the slot's true roster, so the occasion is read again.
			if bid, gossiped := c.stakedWinner(ctx, &au); bid != nil && turns.Take(occasion(&au), eth.InGwei(bid.Trace.Value)) {
				posts.Go(func() { c.publish(ctx, bid, gossiped) })
			}
		}
		now := c.Now()
		slot := id.Network.SlotAt(now)
		rest := min(turns.UntilSeason(now.Sub(id.Network.SlotStart(slot))), time.Second) // network time may jump
		if rest < winnerPatience && c.follows(slot) && c.follows(slot+1) {
			rest = winnerPatience // it may yet be seated
		}
		wait.For(ctx, rest)
	}
}

// follows reports whether this relay is known to be no voter in a slot, and so to have no turn.
func (c *Crier) follows(slot auction.Slot) bool {
	members := c.RosterOf(slot)
	return members != nil && !members.Votes(c.Accounts.self)
}

// stakedWinner returns nil if the best bid pays its proposer itself. That proposer has sent a cap, and so lists the network.
func (c *Crier) stakedWinner(ctx context.Context, au *audit) (_ *eth.SignedBuilderBid, gossiped func()) {
	ctx, cancel := context.WithTimeout(ctx, winnerPatience)
	defer cancel()
	before := c.OnSale()
	bid, gossiped, err := c.Header(ctx, au.key.Bare(), &au.root, au.proposer)
	// A slow signature may outlast the winner's freshness, or its parent. It is kept for the next look.
	if now := c.Monotonic(); err != nil || bid == nil || !bid.Staked || !before.Sells(au.key, now) || !c.OnSale().Sells(au.key, now) {
		return nil, nil
	}
	return bid, gossiped
}

func (c *Crier) publish(ctx context.Context, bid *eth.SignedBuilderBid, gossiped func()) {
	log := c.Log.With("slot", bid.Trace.Slot, "block", bid.Trace.BlockHash.String(), "gwei", eth.InGwei(bid.Trace.Value))
	if err := c.Publish(ctx, bid); err != nil {
		log.Info("no beacon node gossiped a bid", "reason", err)
	} else {
		gossiped()
		log.Info("bid gossiped")
	}
}

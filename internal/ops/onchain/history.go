package onchain

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/tollgate-relay/tollgate/internal/base/wait"
	"github.com/tollgate-relay/tollgate/internal/chain/beacon"
	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/core/stake"
)

// TenureFrom returns what the members have agreed on for a slot, as a tenure that begins there.
func (id *Identity) TenureFrom(slot auction.Slot) (_ stake.Tenure, agreed bool) {
	policy, agreed := id.Policy(slot)
	t := stake.Tenure{From: slot}
	if t.Wallet, t.MaxBid = policy.Stake(); policy.OnChainBuilder != nil {
		t.Builder = auction.PublicKey(policy.OnChainBuilder.Key)
	}
	return t, agreed
}

// History returns the network's. It is current if this relay can have missed no roster, and it then has those in hand.
func (a *Accounts) History(ctx context.Context) (_ stake.History, current bool, _ error) {
	if !a.informed.Load() { // the disk may be new or old
		if err := a.books.CatchUp(ctx); err != nil {
			return stake.History{}, false, fmt.Errorf("cannot learn which builders the network has had: %w", err)
		}
		a.informed.Store(true)
	}
	inHand, current := a.InHand()
	if current = current && a.books.IsSettled(); current {
		a.books.Note(a.books.History().Lacks(inHand, a.id.onSale()))
	}
	history := a.books.History()
	for _, l := range history.Listings {
		a.chain.HearOf(l.Builder, l.Name)
	}
	return history, current, nil
}

// Remember keeps the history up to date while no auction does. It also lists the builders that the network is about to have, or has left.
func (a *Accounts) Remember(ctx context.Context, lookUp func(context.Context, auction.PublicKey) (beacon.Builder, error)) {
	network, asked := a.id.Network, map[auction.PublicKey]auction.Slot{}
	for ok := true; ok; ok = wait.For(ctx, network.SlotDuration/4) {
		round, cancel := context.WithTimeout(ctx, network.SlotDuration)
		history, _, _ := a.History(round) // the next round tries again
		now := network.SlotAt(time.Now())
		for _, key := range history.Builders(now + watchAhead) {
			name := a.chain.KeyAt(now, key)
			isListed := slices.ContainsFunc(history.Listings, func(l stake.Listing) bool { return l.Builder == key && l.Name == name })
			if isListed || !network.InGloas(now) || now < asked[key] {
				continue
			}
			asked[key] = now + auction.Slot(network.SlotsPerEpoch)
			if entry, err := lookUp(round, key); err == nil {
				a.list(key, name, entry)
			}
		}
		if err := a.books.Record(round, stake.Book{}); err != nil {
			a.log.Debug("could not store the stake's history, and will try again", "error", err)
		}
		cancel()
	}
}

// list leaves out a pending builder, whose index a reorg can change.
func (a *Accounts) list(key, name auction.PublicKey, entry beacon.Builder) {
	if entry.Status == beacon.Active || entry.Status == beacon.Exited {
		a.books.Note(stake.History{Listings: []stake.Listing{{Builder: key, Name: name, Index: entry.Index}}})
	}
}

// isLeftBuilders reports whether a block took the stake of a builder that the network had left. A former member may have its key.
func (a *Accounts) isLeftBuilders(ctx context.Context, history stake.History, b stake.Block, tip beacon.BidBlock) (bool, error) {
	for _, key := range history.Left(b) {
		switch entry, err := a.chain.BuilderAfter(ctx, tip, key); {
		case errors.Is(err, beacon.ErrNoPQBuilder):
		case err != nil:
			return false, err
		case entry.Status != beacon.Unknown && entry.Index == b.Builder:
			return true, nil
		}
	}
	return false, nil
}

// checked is a balance that only the relays' own sales, or accepted strays, have lowered.
type checked struct {
	builder auction.PublicKey
	slot    auction.Slot
	balance stake.Gwei
}

// Checked returns the latest such balance of the builder on sale, if that is recent.
// It takes some slots to tell a theft from a sale, and a refill must not replace what is still in doubt.
func (a *Accounts) Checked() (_ stake.Gwei, recent bool) {
	a.mu.RLock()
	last := a.checked
	a.mu.RUnlock()
	now, _ := a.id.TenureFrom(a.id.onSale())
	return last.balance, last.balance > 0 && last.builder == now.Builder && last.slot+2*recordedWithin >= now.From
}

package onchain

import (
	"context"
	"time"

	"github.com/tollgate-relay/tollgate/internal/base/hedge"
	"github.com/tollgate-relay/tollgate/internal/chain/beacon"
	"github.com/tollgate-relay/tollgate/internal/chain/eth"
	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/core/roster"
	"github.com/tollgate-relay/tollgate/internal/ops/config"
	"github.com/tollgate-relay/tollgate/internal/peer/rpc"
)

// askEntry lets a relay that starts beside a silent beacon node learn whether its builder is active.
const askEntry rpc.Procedure[entryOf, beacon.Builder] = "stake.entry"

type entryOf struct {
	_       struct{} `level:"9"`
	Builder auction.PublicKey
}

// entryRetry is how soon a relay that has no entry for its builder asks again.
const entryRetry = 200 * time.Millisecond

// LookUp reads a builder's entry in the chain's registry.
type LookUp = func(context.Context, auction.PublicKey) (beacon.Builder, error)

// OrPeers has some voters asked too, until the relay has an entry.
func (a *Accounts) OrPeers(own LookUp) LookUp {
	return func(ctx context.Context, builder auction.PublicKey) (beacon.Builder, error) {
		if _, known := a.id.entries.Load(config.PublicKey(builder)); known {
			return own(ctx, builder)
		}
		return hedge.First(ctx, a.selfAndSomeVoters(), askPeersAfter, func(ctx context.Context, id roster.RelayID) (beacon.Builder, error) {
			if id == a.self {
				return own(ctx, builder)
			}
			ctx, cancel := context.WithTimeout(ctx, 4*askPeersAfter)
			defer cancel()
			return askEntry.Call(ctx, a.peers, id, entryOf{Builder: builder})
		})
	}
}

func (a *Accounts) answerEntry(_ context.Context, _ roster.RelayID, asked entryOf) (beacon.Builder, error) {
	if entry := a.id.entry(&config.OnChainBuilder{Key: config.PublicKey(asked.Builder)}); entry != nil {
		return *entry, nil
	}
	return beacon.Builder{}, errNoIndex
}

// isAtTheFork reports whether a slot's auction opens before the chain can have been asked for a builder.
func (id *Identity) isAtTheFork(slot auction.Slot) bool {
	const slots = 2
	return slot < slots || id.Network.Epoch(slot-slots) < id.Network.Current().Start(eth.Gloas)
}

// watchBeat is short while the relay cannot sell for want of an entry.
func (id *Identity) watchBeat() time.Duration {
	slot := id.onSale()
	if ours := id.policy(slot).OnChainBuilder; id.Network.InGloas(slot) && id.entry(ours) == nil {
		return min(entryRetry, id.Network.SlotDuration/4)
	}
	return id.Network.SlotDuration / 4
}

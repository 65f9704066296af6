package onchain_test

import (
	"context"
	"log/slog"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tollgate-relay/tollgate/internal/chain/beacon"
	"github.com/tollgate-relay/tollgate/internal/chain/eth"
	"github.com/tollgate-relay/tollgate/internal/chain/eth/ethtest"
	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/ops/config"
	"github.com/tollgate-relay/tollgate/internal/ops/onchain"
)

func identity(fork eth.Fork, index *uint64) *onchain.Identity {
	key := ethtest.OnChainBuilder().Key
	policy := &config.Policy{OnChainBuilder: &config.OnChainBuilder{Key: config.PublicKey(key.Public()), Index: index}}
	return &onchain.Identity{Network: ethtest.Network(fork, time.Now(), 12*time.Second), Key: key, Policy: func(auction.Slot) (*config.Policy, bool) { return policy, true }}
}

func TestOnlyGloasNeedsTheKeyAndAnIndex(t *testing.T) {
	require.NoError(t, identity(eth.Fulu, nil).WhyNotServe(1))
	require.ErrorContains(t, identity(eth.Gloas, nil).WhyNotServe(1), "index")

	id := identity(eth.Gloas, new(uint64(3)))
	require.NoError(t, id.WhyNotServe(1))
	id.Key = nil
	require.ErrorContains(t, id.WhyNotServe(1), "builder_key_file")
}

func TestTheChainOutranksTheRoster(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		id, answers := identity(eth.Gloas, new(uint64(3))), make(chan beacon.Builder)
		go id.Watch(t.Context(), func(context.Context, auction.PublicKey) (beacon.Builder, error) { return <-answers, nil }, slog.New(slog.DiscardHandler))

		answers <- beacon.Builder{Index: 8, Status: "active"}
		synctest.Wait()
		builder, err := id.Builder(1)
		require.NoError(t, err)
		require.EqualValues(t, 8, builder.Index)

		answers <- beacon.Builder{Index: 8, Status: "exited"}
		synctest.Wait()
		require.ErrorContains(t, id.WhyNotServe(1), "exited")
	})
}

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
	return identityWith(fork, index, ethtest.OnChainBuilder().Key)
}

func identityWith(fork eth.Fork, index *uint64, keys ...*eth.SecretKey) *onchain.Identity {
	key := ethtest.OnChainBuilder().Key
	policy := &config.Policy{OnChainBuilder: &config.OnChainBuilder{Key: config.PublicKey(key.Public()), Index: index}}
	id := &onchain.Identity{Network: ethtest.Network(fork, time.Now(), 12*time.Second), Policy: func(auction.Slot) (*config.Policy, bool) { return policy, true }}
	id.Hold(config.Holding(keys...))
	return id
}

func TestOnlyGloasNeedsTheKeyAndAnIndex(t *testing.T) {
	require.NoError(t, identity(eth.Fulu, nil).WhyNotServe(1))
	require.ErrorContains(t, identity(eth.Gloas, nil).WhyNotServe(1), "index")

	id := identity(eth.Gloas, new(uint64(3)))
	require.NoError(t, id.WhyNotServe(1))
	id = identityWith(eth.Gloas, new(uint64(3)))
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

var testBuilder = config.PublicKey(ethtest.OnChainBuilder().Key.Public())

func TestARelayWithOnlyTheNextBuildersKeyIsReadyForItsFirstAuction(t *testing.T) {
	spare := eth.GenerateKey()
	id := identityWith(eth.Gloas, new(uint64(3)), spare)
	first, _ := id.Policy(0)
	next := &config.Policy{OnChainBuilder: &config.OnChainBuilder{Key: config.PublicKey(spare.Public()), Index: new(uint64(4))}}
	id.Policy = func(slot auction.Slot) (*config.Policy, bool) {
		return map[bool]*config.Policy{true: first, false: next}[slot < 10], true
	}
	id.Network.GenesisTime = time.Now().Add(-8 * id.Network.SlotDuration)
	lookOnce(t, id, func(context.Context, auction.PublicKey) (beacon.Builder, error) {
		return beacon.Builder{Index: 4, Status: beacon.Active}, nil
	})
	require.Error(t, id.WhyNotReady(8))
	require.NoError(t, id.WhyNotReady(9))
	require.Error(t, id.WhyNotServe(9))
}

package onchain_test

import (
	"context"
	"errors"
	"log/slog"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tollgate-relay/tollgate/internal/chain/beacon"
	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/ops/onchain"
)

// lookOnce has a relay ask for its builder's entry.
func lookOnce(t *testing.T, id *onchain.Identity, lookUp onchain.LookUp) {
	once, cancel := context.WithCancel(t.Context())
	cancel()
	id.Watch(once, func(_ context.Context, key auction.PublicKey) (beacon.Builder, error) {
		return lookUp(t.Context(), key)
	}, slog.New(slog.DiscardHandler))
}

func TestARelayBesideASilentNodeBelievesItsPeersAndNotTheRostersIndex(t *testing.T) {
	const slot = 6
	silent := func(context.Context, auction.PublicKey) (beacon.Builder, error) {
		return beacon.Builder{}, errors.New("503")
	}
	for status, sells := range map[string]bool{beacon.Active: true, beacon.Pending: false} {
		relays := startRelays(t, branch{}, branch{}, branch{})
		restarted := relays[0]
		policy, _ := restarted.id.Policy(slot)
		policy.OnChainBuilder.Index = new(uint64(3))
		lookOnce(t, restarted.id, restarted.OrPeers(silent))
		require.Error(t, restarted.id.WhyNotServe(slot), "nobody has said that the builder is active")

		for _, peer := range relays[1:] {
			lookOnce(t, peer.id, func(context.Context, auction.PublicKey) (beacon.Builder, error) {
				return beacon.Builder{Index: 3, Status: status}, nil
			})
		}
		lookOnce(t, restarted.id, restarted.OrPeers(silent))
		require.Equal(t, sells, restarted.id.WhyNotServe(slot) == nil)
	}
}

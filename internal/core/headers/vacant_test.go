package headers

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/core/register"
)

func TestARelayThatNeverSawTheWithdrawnBidAnnouncesTheVacancyOnce(t *testing.T) {
	r := newRelay().at(start).refresh()
	require.NotContains(t, r.host.Finish(nil), Vacant{key})
	r.window.Parent(key).Lanes, _ = r.window.Lanes(key).Merge(register.Step{Bid: auction.Cut(key, auction.PublicKey{1}, 2)})
	require.Contains(t, r.at(start).refresh().host.Finish(nil), Vacant{key})
	require.NotContains(t, r.at(start).refresh().host.Finish(nil), Vacant{key})
}

func TestAReorgThatKeepsTheParentHashEndsTheFirmLeader(t *testing.T) {
	r, abandoned := newRelay(), key
	abandoned.Attributes[0]++
	r.leaders[key.Bare()] = &auction.Bid{Key: abandoned}
	require.Contains(t, r.at(start).refresh().host.Finish(nil), Vacant{key})
	require.NotContains(t, r.at(start).refresh().host.Finish(nil), Vacant{key})
}

package eth_test

import (
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tollgate-relay/tollgate/internal/base/knownbug"
	"github.com/tollgate-relay/tollgate/internal/chain/builderapi"
	"github.com/tollgate-relay/tollgate/internal/chain/eth"
	"github.com/tollgate-relay/tollgate/internal/chain/eth/ethtest"
)

func TestACapIsSignedByItsProposer(t *testing.T) {
	overheard := ethtest.RequestAuth(authNetwork, 9, 0, ethtest.URL)
	replay := ethtest.Encode(&builderapi.BuilderPreferencesRequest{Preferences: &builderapi.BuilderPreferences{MaxExecutionPayment: 7}, Auth: overheard}, true)
	paymentCap, auth, err := eth.ParseBuilderPreferences(replay, true)
	require.NoError(t, err)
	var breach error
	if paymentCap == 7 && auth.SignedBy(authNetwork, ethtest.Validator(0).Public()) {
		breach = errors.New("the auth of a request for a bid vouches for a stranger's cap")
	}
	knownbug.Expect(t, "X12", breach)
}

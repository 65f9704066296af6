package main

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tollgate-relay/tollgate/internal/chain/eth"
)

func TestABuilderWithNoKeyFileCanConsentToFirmBids(t *testing.T) {
	t.Setenv(builderKeyVariable, eth.GenerateKey().Hex())
	for _, consents := range []bool{false, true} {
		logins, err := (&gatewayRunCmd{BuilderKey: true, FirmBids: consents}).logins()
		require.NoError(t, err)
		require.Equal(t, consents, logins[0].FirmBids)
	}
}

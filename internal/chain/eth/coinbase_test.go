package eth_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tollgate-relay/tollgate/internal/base/knownbug"
	"github.com/tollgate-relay/tollgate/internal/chain/eth"
)

func TestAGloasHeaderHasTheCoinbase(t *testing.T) {
	f := newFixture(eth.Gloas, 2000, 0)
	bid, err := f.validate(f.submit())
	require.NoError(t, err)
	header, err := eth.ParseHeader(bid)
	require.NoError(t, err)
	if coinbase := eth.Address(bid.Rank.Builder[:]); header.Coinbase() != coinbase {
		err = fmt.Errorf("a top bid has %s for the coinbase %s", header.Coinbase(), coinbase)
	}
	knownbug.Expect(t, "L13", err)
}

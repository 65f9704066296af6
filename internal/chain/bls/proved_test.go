package bls

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
)

func TestAValidSignatureIsRememberedOnlyForItsOwnKeyMessageAndDomain(t *testing.T) {
	key, other := KeyFromSeed([]byte("a")), KeyFromSeed([]byte("b"))
	root, domain := auction.Hash{1}, Domain{2}
	signature := key.Sign(root, domain)
	for range 2 {
		require.True(t, VerifyOnce(key.Public(), root, domain, signature))
		require.True(t, proved.has(claimOf(key.Public(), root, domain, signature)))
		require.False(t, VerifyOnce(other.Public(), root, domain, signature))
		require.False(t, VerifyOnce(key.Public(), auction.Hash{3}, domain, signature))
		require.False(t, VerifyOnce(key.Public(), root, Domain{3}, signature))
		require.False(t, VerifyOnce(key.Public(), root, domain, other.Sign(root, domain)))
	}
}

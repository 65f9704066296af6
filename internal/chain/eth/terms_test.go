package eth_test

import (
	"encoding/binary"
	"encoding/json"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tollgate-relay/tollgate/internal/chain/eth"
	"github.com/tollgate-relay/tollgate/internal/chain/eth/ethtest"
	"github.com/tollgate-relay/tollgate/internal/core/auction"
)

func signedTerms() (*eth.Network, eth.SignedTerms) {
	network := ethtest.Network(eth.Gloas, time.Unix(0, 0), 12*time.Second)
	terms := eth.Terms{Builders: []auction.PublicKey{{2}, {1}}, Filtered: true}
	return network, eth.SignedTerms{Terms: terms, Network: "kestrel", Timestamp: 99}.Signed(network, ethtest.Validator(0))
}

func TestTermsAreSignedAsTheManualSays(t *testing.T) {
	network, signed := signedTerms()
	number := func(n uint64) []byte { return binary.LittleEndian.AppendUint64(nil, n) }
	key := func(k auction.PublicKey) []byte { return merkleize(2, k[:32], k[32:]) }
	name := merkleize(2, merkleize(8, []byte("kestrel")), number(7))
	builders := merkleize(2, merkleize(64, key(auction.PublicKey{2}), key(auction.PublicKey{1})), number(2))
	root := merkleize(8, key(signed.Validator), name, number(99), number(1), number(0), builders)
	require.True(t, eth.Verify(signed.Validator, auction.Hash(root), network.BuilderDomain(), signed.Signature))

	text, err := json.Marshal(signed)
	require.NoError(t, err)
	parsed, err := eth.ParseSignedTerms(text, false)
	require.NoError(t, err)
	require.Equal(t, signed, parsed)
	require.NoError(t, parsed.Verify(network))
	parsed.Terms.Filtered = false
	requireRefusal(t, parsed.Verify(network), auction.BadSignature, "not signed by")
}

func TestTermsHaveOneStoredForm(t *testing.T) {
	terms := eth.Terms{Builders: []auction.PublicKey{{2}, {1}, {2}}, Filtered: true}
	encoded, err := terms.Encode()
	require.NoError(t, err)
	require.Equal(t, []byte{0: 2, 1: 2, 2: 1, 50: 2, 97: 0}, encoded)
	for i := range byte(eth.MaxTrustedBuilders - 1) {
		terms.Builders = append(terms.Builders, auction.PublicKey{3, i})
	}
	_, err = terms.Encode()
	requireRefusal(t, err, auction.TooLarge, "65 keys")
}

func FuzzTerms(f *testing.F) {
	_, signed := signedTerms()
	text, _ := signed.MarshalJSON()
	stored, _ := signed.Terms.Encode()
	f.Add(text, false)
	f.Add(stored, true)
	f.Fuzz(func(t *testing.T, body []byte, isSSZ bool) {
		_, size := eth.DecodeTerms(body)
		require.LessOrEqual(t, size, len(body))
		if parsed, err := eth.ParseSignedTerms(body, isSSZ); !refused(t, err) {
			encoded, err := parsed.Terms.Encode()
			require.NoError(t, err)
			decoded, _ := eth.DecodeTerms(encoded)
			require.Equal(t, parsed.Terms.TrustedBuilders(), decoded.TrustedBuilders())
		}
	})
}

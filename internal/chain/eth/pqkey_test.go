package eth

import (
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/crypto"
	"github.com/stretchr/testify/require"

	"github.com/tollgate-relay/tollgate/internal/chain/xmss"
	"github.com/tollgate-relay/tollgate/internal/core/auction"
)

func TestTheProofOfPossessionIsThatOfEIP8483(t *testing.T) {
	domain := common.HexToHash("0x5654fdebb59ef4357514dda715e61c6b234b1eb45090e015c2c2b3d0d7bac873")
	hoodi, builder, key := common.HexToHash("0x088bb0"), auction.PublicKey{1}, xmss.PublicKey{2}
	require.EqualValues(t, crypto.Keccak256Hash(domain[:], hoodi[:], builder[:], key[:]), PossessionDigest(560048, builder, key))
}

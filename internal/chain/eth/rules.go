package eth

import (
	"maps"

	"github.com/ethereum/go-ethereum/common"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
)

// NoAttesterSlashings is EIP-8560's rule, which makes a block with an attester slashing invalid until Izar.
const NoAttesterSlashings = "ATTESTER_SLASHINGS_DISABLED_EPOCH"

// Rules are consensus rules that begin outside the fork schedule: each one's first epoch, by its key in the spec.
// A node that lacks one still follows the chain, but calls blocks valid that the chain rejects.
type Rules map[string]uint64

// publicRules hold even if every beacon node is outdated. They are by genesis validators root.
var publicRules = map[common.Hash]Rules{
	common.HexToHash("0x4b363db94e286120d76eb905340fdd4e54bfe9f06bf33ff6cf5ad27f511bfe95"): {NoAttesterSlashings: 501248}, // mainnet
	common.HexToHash("0xd8ea171f3c94aea21ebc42a1ed61052acf3f9209c00e4efbaaddac09ed9b8078"): {NoAttesterSlashings: 373880}, // Sepolia
	common.HexToHash("0x212f13fc4df078b6cb7db228f1c8307566dcecf900867401a92023d7ba99cb5f"): {NoAttesterSlashings: 148672}, // Hoodi
}

// Rules returns those that this version knows the chain to have.
func (n *Network) Rules() Rules { return publicRules[common.Hash(n.GenesisValidatorsRoot)] }

// With returns the rules of both, each from the earlier epoch.
func (r Rules) With(other Rules) Rules {
	both := Rules{}
	maps.Copy(both, r)
	for name, epoch := range other {
		both[name] = min(epoch, r.From(name))
	}
	return both
}

// From returns a rule's first epoch, or Never.
func (r Rules) From(name string) uint64 {
	if epoch, has := r[name]; has {
		return epoch
	}
	return Never
}

// MayBreakRules is false of nearly every block, whatever the rules are.
// EIP-8560 ends at Izar, and the draft of Izar keeps it. A node that is in Izar knows which won, so there its verdict decides.
func (b *SignedBlock) MayBreakRules() bool { return b.attesterSlashings > 0 && b.Fork < Izar }

// CheckRules refuses a block that the chain rejects, though an outdated node would take it.
func (b *SignedBlock) CheckRules(network *Network, rules Rules) error {
	if from := rules.From(NoAttesterSlashings); b.MayBreakRules() && network.Epoch(b.Slot) >= from {
		return auction.Refuse(auction.BlockRejected, "the block has an attester slashing, which makes it invalid from epoch %d on (EIP-8560): upgrade your beacon node", from)
	}
	return nil
}

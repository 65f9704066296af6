package beacon

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"time"

	"github.com/attestantio/go-eth2-client/spec/phase0"
	"github.com/ethereum/go-ethereum/common/hexutil"

	"github.com/tollgate-relay/tollgate/internal/chain/eth"
	"github.com/tollgate-relay/tollgate/internal/core/auction"
)

const genesisPath = "/eth/v1/beacon/genesis"

type genesis struct {
	Time           int64       `json:"genesis_time,string"`
	ValidatorsRoot phase0.Root `json:"genesis_validators_root"`
	Version        version     `json:"genesis_fork_version"`
}

type version eth.Version

func (v *version) UnmarshalText(text []byte) error {
	return hexutil.UnmarshalFixedText("fork version", text, v[:])
}

// number is an integer in the spec, which some clients leave unquoted.
type number uint64

func (n *number) UnmarshalJSON(text []byte) error {
	parsed, err := strconv.ParseUint(string(bytes.Trim(text, `"`)), 10, 64)
	*n = number(parsed)
	return err
}

// chainConfig is what a node says about its chain.
type chainConfig struct {
	genesis genesis
	spec    struct {
		SecondsPerSlot  number  `json:"SECONDS_PER_SLOT"`
		SlotMillis      number  `json:"SLOT_DURATION_MS"`
		SlotsPerEpoch   number  `json:"SLOTS_PER_EPOCH"`
		ElectraVersion  version `json:"ELECTRA_FORK_VERSION"`
		ElectraEpoch    *number `json:"ELECTRA_FORK_EPOCH"`
		FuluVersion     version `json:"FULU_FORK_VERSION"`
		FuluEpoch       *number `json:"FULU_FORK_EPOCH"`
		GloasEpoch      *number `json:"GLOAS_FORK_EPOCH"`
		MaxBlobsElectra number  `json:"MAX_BLOBS_PER_BLOCK_ELECTRA"`
		BlobSchedule    []struct {
			Epoch    number `json:"EPOCH"`
			MaxBlobs number `json:"MAX_BLOBS_PER_BLOCK"`
		} `json:"BLOB_SCHEDULE"`
	}
	schedule []scheduledFork
}

type scheduledFork struct {
	Version version `json:"current_version"`
	Epoch   number  `json:"epoch"`
}

func (n *node) chainConfig(ctx context.Context) (*chainConfig, error) {
	config := new(chainConfig)
	if err := n.get(ctx, genesisPath, &config.genesis); err != nil {
		return nil, err
	}
	if err := n.get(ctx, "/eth/v1/config/spec", &config.spec); err != nil {
		return nil, err
	}
	return config, n.get(ctx, "/eth/v1/config/fork_schedule", &config.schedule)
}

// network fails if the chain is in a fork that this version does not know.
func (c *chainConfig) network() (*eth.Network, error) {
	network := &eth.Network{
		GenesisTime:           time.Unix(c.genesis.Time, 0),
		SlotDuration:          cmp.Or(time.Duration(c.spec.SlotMillis)*time.Millisecond, time.Duration(c.spec.SecondsPerSlot)*time.Second),
		SlotsPerEpoch:         uint64(c.spec.SlotsPerEpoch),
		GenesisVersion:        eth.Version(c.genesis.Version),
		GenesisValidatorsRoot: auction.Hash(c.genesis.ValidatorsRoot),
		ElectraVersion:        eth.Version(c.spec.ElectraVersion),
		ElectraEpoch:          epochOrNever(c.spec.ElectraEpoch),
		FuluVersion:           eth.Version(c.spec.FuluVersion),
		FuluEpoch:             epochOrNever(c.spec.FuluEpoch),
		MaxBlobsElectra:       int(c.spec.MaxBlobsElectra),
	}
	for _, limit := range c.spec.BlobSchedule {
		network.BlobSchedule = append(network.BlobSchedule, eth.BlobLimit{Epoch: uint64(limit.Epoch), MaxBlobs: int(limit.MaxBlobs)})
	}
	if network.SlotDuration <= 0 || network.SlotsPerEpoch == 0 {
		return nil, errors.New("its spec lacks SECONDS_PER_SLOT or SLOTS_PER_EPOCH")
	}
	if network.ElectraEpoch == eth.Never {
		return nil, auction.Refuse(auction.UnknownFork, "it has no Electra fork, and Tollgate supports only Electra and Fulu")
	}
	if network.MaxBlobs(network.SlotAt(time.Now())) == 0 {
		return nil, errors.New("its spec lacks MAX_BLOBS_PER_BLOCK_ELECTRA or BLOB_SCHEDULE")
	}
	unknown := c.unknownForkEpoch()
	if unknown <= network.Epoch(network.SlotAt(time.Now())) {
		return nil, auction.Refuse(auction.UnknownFork, "it has been in a fork after Fulu since epoch %d: upgrade Tollgate", unknown)
	}
	if unknown != eth.Never {
		network.UnsupportedEpoch = unknown
	}
	return network, nil
}

// unknownForkEpoch returns when the first fork after Fulu starts, whatever its name.
func (c *chainConfig) unknownForkEpoch() uint64 {
	epoch := epochOrNever(c.spec.GloasEpoch)
	// The API promises no order. Only among forks of Electra's own epoch is there nothing else to go by.
	slices.SortStableFunc(c.schedule, func(a, b scheduledFork) int { return cmp.Compare(a.Epoch, b.Epoch) })
	pastElectra := false
	for _, fork := range c.schedule {
		isKnown := fork.Version == c.spec.ElectraVersion || fork.Version == c.spec.FuluVersion
		if pastElectra && !isKnown {
			epoch = min(epoch, uint64(fork.Epoch))
		}
		pastElectra = pastElectra || isKnown
	}
	return epoch
}

func epochOrNever(epoch *number) uint64 {
	if epoch == nil {
		return eth.Never
	}
	return uint64(*epoch)
}

// checkChain guards against a list of nodes that mixes networks.
func (n *node) checkChain(ctx context.Context, network *eth.Network) error {
	var g genesis
	if err := n.get(ctx, genesisPath, &g); err != nil {
		return err
	}
	if auction.Hash(g.ValidatorsRoot) != network.GenesisValidatorsRoot || g.Time != network.GenesisTime.Unix() {
		return fmt.Errorf("it follows another chain, whose genesis is at %d and not %d", g.Time, network.GenesisTime.Unix())
	}
	return nil
}

package beacon

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"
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
		GloasVersion    version `json:"GLOAS_FORK_VERSION"`
		GloasEpoch      *number `json:"GLOAS_FORK_EPOCH"`
		HezeEpoch       *number `json:"HEZE_FORK_EPOCH"`
		MaxBlobsElectra number  `json:"MAX_BLOBS_PER_BLOCK_ELECTRA"`
		BlobSchedule    []struct {
			Epoch    number `json:"EPOCH"`
			MaxBlobs number `json:"MAX_BLOBS_PER_BLOCK"`
		} `json:"BLOB_SCHEDULE"`
	}
	// values is the whole spec, for checkPreset.
	values   map[string]json.RawMessage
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
	var spec json.RawMessage
	if err := n.get(ctx, "/eth/v1/config/spec", &spec); err != nil {
		return nil, err
	}
	if err := cmp.Or(json.Unmarshal(spec, &config.spec), json.Unmarshal(spec, &config.values)); err != nil {
		return nil, fmt.Errorf("its spec: %w", err)
	}
	return config, n.get(ctx, "/eth/v1/config/fork_schedule", &config.schedule)
}

// mainnetPreset has the sizes that shape the SSZ types which a relay decodes and
// hashes. With any other, a header's roots or a block's signature would be wrong.
var mainnetPreset = map[string]string{
	"PRESET_BASE":                            "mainnet",
	"MAX_WITHDRAWALS_PER_PAYLOAD":            "16",
	"MAX_TRANSACTIONS_PER_PAYLOAD":           "1048576",
	"MAX_BYTES_PER_TRANSACTION":              "1073741824",
	"MAX_BLOB_COMMITMENTS_PER_BLOCK":         "4096",
	"FIELD_ELEMENTS_PER_BLOB":                "4096",
	"MAX_DEPOSIT_REQUESTS_PER_PAYLOAD":       "8192",
	"MAX_WITHDRAWAL_REQUESTS_PER_PAYLOAD":    "16",
	"MAX_CONSOLIDATION_REQUESTS_PER_PAYLOAD": "2",
	"MAX_COMMITTEES_PER_SLOT":                "64",
	"MAX_VALIDATORS_PER_COMMITTEE":           "2048",
	"SYNC_COMMITTEE_SIZE":                    "512",
}

// checkPreset goes by the values that the node gives, as not every client gives them all.
func (c *chainConfig) checkPreset() error {
	for _, name := range slices.Sorted(maps.Keys(mainnetPreset)) {
		value, given := c.values[name]
		if text := string(bytes.Trim(value, `"`)); given && !strings.EqualFold(text, mainnetPreset[name]) {
			return fmt.Errorf("its %s is %.32s and not %s, and Tollgate supports only the mainnet preset", name, text, mainnetPreset[name])
		}
	}
	return nil
}

// network fails if the chain is in a fork that this version does not know.
func (c *chainConfig) network(checks ...func(*eth.Network) error) (*eth.Network, error) {
	network, err := c.parse()
	if err != nil {
		return nil, err
	}
	if unknown := c.unknownForkEpoch(); unknown <= network.Epoch(network.SlotAt(time.Now())) {
		return nil, auction.Refuse(auction.UnknownFork, "it has been in a fork after Gloas since epoch %d: upgrade Tollgate", unknown)
	}
	for _, check := range checks {
		if err := check(network); err != nil {
			return nil, err
		}
	}
	return network, nil
}

func (c *chainConfig) parse() (*eth.Network, error) {
	if err := c.checkPreset(); err != nil {
		return nil, err
	}
	network := &eth.Network{
		GenesisTime:           time.Unix(c.genesis.Time, 0),
		SlotDuration:          cmp.Or(time.Duration(c.spec.SlotMillis)*time.Millisecond, time.Duration(c.spec.SecondsPerSlot)*time.Second),
		SlotsPerEpoch:         uint64(c.spec.SlotsPerEpoch),
		GenesisVersion:        eth.Version(c.genesis.Version),
		GenesisValidatorsRoot: auction.Hash(c.genesis.ValidatorsRoot),
		Schedule: eth.Schedule{
			ElectraVersion:  eth.Version(c.spec.ElectraVersion),
			ElectraEpoch:    epochOrNever(c.spec.ElectraEpoch),
			FuluVersion:     eth.Version(c.spec.FuluVersion),
			FuluEpoch:       epochOrNever(c.spec.FuluEpoch),
			GloasVersion:    eth.Version(c.spec.GloasVersion),
			GloasEpoch:      epochOrNever(c.spec.GloasEpoch),
			MaxBlobsElectra: int(c.spec.MaxBlobsElectra),
		},
	}
	for _, limit := range c.spec.BlobSchedule {
		network.BlobSchedule = append(network.BlobSchedule, eth.BlobLimit{Epoch: uint64(limit.Epoch), MaxBlobs: int(limit.MaxBlobs)})
	}
	if network.SlotDuration <= 0 || network.SlotsPerEpoch == 0 {
		return nil, errors.New("its spec lacks SECONDS_PER_SLOT or SLOTS_PER_EPOCH")
	}
	if network.ElectraEpoch == eth.Never {
		return nil, auction.Refuse(auction.UnknownFork, "it has no Electra fork, and Tollgate supports only Electra, Fulu and Gloas")
	}
	if network.MaxBlobs(network.SlotAt(time.Now())) == 0 {
		return nil, errors.New("its spec lacks MAX_BLOBS_PER_BLOCK_ELECTRA or BLOB_SCHEDULE")
	}
	for name, fork := range c.scheduledForks() {
		if fork == (version{}) {
			return nil, fmt.Errorf("its spec has %[1]s_FORK_EPOCH but lacks %[1]s_FORK_VERSION", name)
		}
	}
	if unknown := c.unknownForkEpoch(); unknown != eth.Never {
		network.UnsupportedEpoch = unknown
	}
	return network, nil
}

// scheduledForks returns, by name, the versions of the supported forks that have an epoch. The others'
// may be missing from the spec, and must not be read as zero, which is mainnet's genesis version.
func (c *chainConfig) scheduledForks() map[string]version {
	forks := map[string]version{}
	add := func(name string, v version, epoch *number) {
		if epochOrNever(epoch) != eth.Never {
			forks[name] = v
		}
	}
	add("ELECTRA", c.spec.ElectraVersion, c.spec.ElectraEpoch)
	add("FULU", c.spec.FuluVersion, c.spec.FuluEpoch)
	add("GLOAS", c.spec.GloasVersion, c.spec.GloasEpoch)
	return forks
}

// unknownForkEpoch returns when the first fork after Gloas starts, whatever its name.
func (c *chainConfig) unknownForkEpoch() uint64 {
	epoch, known := epochOrNever(c.spec.HezeEpoch), slices.Collect(maps.Values(c.scheduledForks()))
	for _, fork := range c.schedule {
		// The API promises no order. Among forks of Electra's own epoch, later ones have higher versions.
		order := cmp.Or(cmp.Compare(uint64(fork.Epoch), epochOrNever(c.spec.ElectraEpoch)), bytes.Compare(fork.Version[:], c.spec.ElectraVersion[:]))
		if order > 0 && !slices.Contains(known, fork.Version) {
			epoch = min(epoch, uint64(fork.Epoch))
		}
	}
	return epoch
}

func epochOrNever(epoch *number) uint64 {
	if epoch == nil {
		return eth.Never
	}
	return uint64(*epoch)
}

// readSchedule also guards against a list of nodes that mixes networks.
func (n *node) readSchedule(ctx context.Context, ours *eth.Network) (*eth.Schedule, error) {
	config, err := n.chainConfig(ctx)
	if err != nil {
		return nil, err
	}
	theirs, err := config.parse()
	switch {
	case err != nil:
		return nil, err
	case theirs.GenesisValidatorsRoot != ours.GenesisValidatorsRoot || !theirs.GenesisTime.Equal(ours.GenesisTime):
		return nil, fmt.Errorf("%w, whose genesis is at %d and not %d", errOtherChain, theirs.GenesisTime.Unix(), ours.GenesisTime.Unix())
	case theirs.SlotDuration != ours.SlotDuration || theirs.SlotsPerEpoch != ours.SlotsPerEpoch:
		return nil, fmt.Errorf("its epochs have %d slots of %s, and not %d of %s", theirs.SlotsPerEpoch, theirs.SlotDuration, ours.SlotsPerEpoch, ours.SlotDuration)
	}
	return &theirs.Schedule, nil
}

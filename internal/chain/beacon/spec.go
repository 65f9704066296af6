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

const (
	genesisPath = "/eth/v1/beacon/genesis"
	epochSuffix = "_FORK_EPOCH"
)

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
		SecondsPerSlot  number `json:"SECONDS_PER_SLOT"`
		SlotMillis      number `json:"SLOT_DURATION_MS"`
		SlotsPerEpoch   number `json:"SLOTS_PER_EPOCH"`
		MaxBlobsElectra number `json:"MAX_BLOBS_PER_BLOCK_ELECTRA"`
		BlobSchedule    []struct {
			Epoch    number `json:"EPOCH"`
			MaxBlobs number `json:"MAX_BLOBS_PER_BLOCK"`
		} `json:"BLOB_SCHEDULE"`
	}
	// values is the whole spec, for the preset and the forks.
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
	if err := config.readSpec(spec); err != nil {
		return nil, fmt.Errorf("its spec: %w", err)
	}
	return config, n.get(ctx, "/eth/v1/config/fork_schedule", &config.schedule)
}

func (c *chainConfig) readSpec(spec []byte) error {
	return cmp.Or(json.Unmarshal(spec, &c.spec), json.Unmarshal(spec, &c.values))
}

// mainnetPreset has the sizes that shape the SSZ types which a relay decodes and
// hashes. With any other, a header's roots or a block's signature would be wrong.
var mainnetPreset = map[string]string{
	"PTC_SIZE":                               strconv.Itoa(payloadCommittee),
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
	if unknown, _ := c.unknownFork(network.Forks); unknown <= network.Epoch(network.SlotAt(time.Now())) {
		return nil, auction.Refuse(auction.UnknownFork, "it has been in a fork that this version does not know since epoch %d: upgrade Tollgate", unknown)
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
	forks, err := c.scheduledForks()
	if err != nil {
		return nil, err
	}
	network := &eth.Network{
		GenesisTime:           time.Unix(c.genesis.Time, 0),
		SlotDuration:          cmp.Or(time.Duration(c.spec.SlotMillis)*time.Millisecond, time.Duration(c.spec.SecondsPerSlot)*time.Second),
		SlotsPerEpoch:         uint64(c.spec.SlotsPerEpoch),
		GenesisVersion:        eth.Version(c.genesis.Version),
		GenesisValidatorsRoot: auction.Hash(c.genesis.ValidatorsRoot),
		Schedule:              eth.Schedule{Forks: forks, MaxBlobsElectra: int(c.spec.MaxBlobsElectra)},
	}
	for _, limit := range c.spec.BlobSchedule {
		network.BlobSchedule = append(network.BlobSchedule, eth.BlobLimit{Epoch: uint64(limit.Epoch), MaxBlobs: int(limit.MaxBlobs)})
	}
	if network.SlotDuration <= 0 || network.SlotsPerEpoch == 0 {
		return nil, errors.New("its spec lacks SECONDS_PER_SLOT or SLOTS_PER_EPOCH")
	}
	if network.Start(eth.Electra) == eth.Never {
		return nil, auction.Refuse(auction.UnknownFork, "it has no Electra fork, and Tollgate supports none before it")
	}
	if network.MaxBlobs(network.SlotAt(time.Now())) == 0 {
		return nil, errors.New("its spec lacks MAX_BLOBS_PER_BLOCK_ELECTRA or BLOB_SCHEDULE")
	}
	if epoch, name := c.unknownFork(forks); epoch != eth.Never {
		network.UnsupportedEpoch, network.UnsupportedName = epoch, name
	}
	c.retime(network)
	return network, nil
}

// retime reads the length that each fork gives slots, from a key that is named as EIP-8198 names its own.
// A fork with any other than a shorter one, in whole seconds, is not one that this version knows.
func (c *chainConfig) retime(network *eth.Network) {
	last := network.SlotDuration
	for fork := range eth.Forks() {
		var millis number
		value, given := c.values["SLOT_DURATION_MS_"+strings.ToUpper(fork.String())]
		epoch := network.Start(fork)
		if !given || epoch == eth.Never {
			continue
		}
		switch err := json.Unmarshal(value, &millis); {
		case err != nil || millis == 0 || millis%1000 != 0 || millis > number(last.Milliseconds()): //nolint:gosec // it is positive
			if network.UnsupportedEpoch == 0 || epoch < network.UnsupportedEpoch {
				network.UnsupportedEpoch, network.UnsupportedName = max(epoch, 1), fork.String()+" with its length of slot"
			}
			return
		case time.Duration(millis)*time.Millisecond < last: //nolint:gosec // it is no more than last
			last = time.Duration(millis) * time.Millisecond //nolint:gosec // likewise
			network.SlotLengths = append(network.SlotLengths, auction.Retiming{From: auction.Slot(epoch * network.SlotsPerEpoch), Length: last})
		}
	}
}

// forkNamed returns what the spec says of a fork. One that has no epoch may lack a version too.
func (c *chainConfig) forkNamed(name string) (fork scheduledFork, err error) {
	fork.Epoch = number(eth.Never)
	for key, into := range map[string]any{name + epochSuffix: &fork.Epoch, name + "_FORK_VERSION": &fork.Version} {
		if value, given := c.values[key]; given && string(value) != "null" && json.Unmarshal(value, into) != nil {
			return fork, fmt.Errorf("its spec has a malformed %s", key)
		}
	}
	return fork, nil
}

// scheduledForks returns the supported forks that have an epoch.
func (c *chainConfig) scheduledForks() (map[eth.Fork]eth.Activation, error) {
	forks := map[eth.Fork]eth.Activation{}
	for fork := range eth.Forks() {
		name := strings.ToUpper(fork.String())
		switch at, err := c.forkNamed(name); {
		case err != nil:
			return nil, err
		case uint64(at.Epoch) == eth.Never:
		case at.Version == version{}: // which is mainnet's genesis version
			return nil, fmt.Errorf("its spec has %[1]s_FORK_EPOCH but lacks %[1]s_FORK_VERSION", name)
		default:
			forks[fork] = eth.Activation{Epoch: uint64(at.Epoch), Version: eth.Version(at.Version)}
		}
	}
	return forks, nil
}

// unknownFork returns the first scheduled fork that this version cannot serve. Some clients
// put a fork in their spec before their fork schedule has it, and only the spec names it.
func (c *chainConfig) unknownFork(known map[eth.Fork]eth.Activation) (epoch uint64, name string) {
	epoch, electra := eth.Never, known[eth.Electra]
	isNew := func(fork scheduledFork) bool {
		// The API promises no order. Among forks of Electra's own epoch, later ones have higher versions.
		order := cmp.Or(cmp.Compare(uint64(fork.Epoch), electra.Epoch), bytes.Compare(fork.Version[:], electra.Version[:]))
		return order > 0 && !slices.ContainsFunc(slices.Collect(maps.Values(known)), func(a eth.Activation) bool { return a.Version == eth.Version(fork.Version) })
	}
	for _, key := range slices.Sorted(maps.Keys(c.values)) {
		if prefix, isFork := strings.CutSuffix(key, epochSuffix); isFork {
			fork, err := c.forkNamed(prefix)
			// An epoch with no version of its own may be a client's name for some feature.
			if err == nil && fork.Version != (version{}) && isNew(fork) && uint64(fork.Epoch) < epoch {
				epoch, name = uint64(fork.Epoch), fmt.Sprintf("%.32s", strings.ToLower(prefix))
			}
		}
	}
	for _, fork := range c.schedule {
		if isNew(fork) && uint64(fork.Epoch) < epoch {
			epoch, name = uint64(fork.Epoch), ""
		}
	}
	return epoch, name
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
	n.rules.Store(new(config.rules()))
	return &theirs.Schedule, nil
}

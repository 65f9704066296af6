package beacon

import (
	"encoding/json"
	"fmt"
	"io"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tollgate-relay/tollgate/internal/chain/eth"
	"github.com/tollgate-relay/tollgate/internal/chain/eth/ethtest"
	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/core/feeds"
)

const mainnetSpec = `{"SECONDS_PER_SLOT":"12","SLOTS_PER_EPOCH":"32","TERMINAL_TOTAL_DIFFICULTY":"58750000000000000000000",
	"ELECTRA_FORK_VERSION":"0x05000000","ELECTRA_FORK_EPOCH":"364032","FULU_FORK_VERSION":"0x06000000","FULU_FORK_EPOCH":"411392",
	"GLOAS_FORK_EPOCH":"18446744073709551615","MAX_BLOBS_PER_BLOCK_ELECTRA":"9",
	"BLOB_SCHEDULE":[{"EPOCH":"412672","MAX_BLOBS_PER_BLOCK":"15"},{"EPOCH":419072,"MAX_BLOBS_PER_BLOCK":21}]}`

func mainnetWith(t *testing.T, laterForks string) (*eth.Network, error) {
	config := chainConfig{genesis: genesis{Time: 1606824023}}
	require.NoError(t, config.readSpec([]byte(mainnetSpec)))
	require.NoError(t, json.Unmarshal([]byte(`[{"current_version":"0x00000000","epoch":"0"},{"current_version":"0x04000000","epoch":"269568"},
		{"current_version":"0x05000000","epoch":"364032"},{"current_version":"0x06000000","epoch":"411392"}`+laterForks+`]`), &config.schedule))
	return config.network()
}

func TestMainnetSpec(t *testing.T) {
	network, err := mainnetWith(t, "")
	require.NoError(t, err)
	require.Equal(t, "0x00000001f5a5fd42d16a20302798ef6ed309979b43003d2320d9f0e8ea9831a9", auction.Hash(network.BuilderDomain()).String())
	require.Equal(t, 21, network.MaxBlobs(419072*32))
	require.Zero(t, network.UnsupportedEpoch)
}

func TestUnknownForkIsRefused(t *testing.T) {
	network, err := mainnetWith(t, `,{"current_version":"0x07000000","epoch":"99000000"}`)
	require.NoError(t, err)
	_, err = network.ForkAt(99000000 * 32)
	require.ErrorContains(t, err, "unsupported fork")

	_, err = mainnetWith(t, `,{"current_version":"0x07000000","epoch":"411393"}`)
	require.ErrorContains(t, err, "upgrade Tollgate")

	err = newFeed(nil).apply(network, "payload_attributes", []byte(`{"version":"gloas","data":{"proposal_slot":"14000000"}}`))
	require.ErrorContains(t, err, `fork "gloas"`)
}

// A testnet starts with several forks at epoch 0, and a node may list them in any order of epoch.
func TestTestnetSpec(t *testing.T) {
	var config chainConfig
	require.NoError(t, json.Unmarshal([]byte(`{"genesis_time":"1742213400","genesis_fork_version":"0x10000910"}`), &config.genesis))
	require.NoError(t, config.readSpec([]byte(`{"SLOT_DURATION_MS":"12000","SLOTS_PER_EPOCH":"32","BLOB_SCHEDULE":null,
		"ELECTRA_FORK_VERSION":"0x60000910","ELECTRA_FORK_EPOCH":"2048","FULU_FORK_VERSION":"0x70000910","FULU_FORK_EPOCH":"50688"}`)))
	require.NoError(t, json.Unmarshal([]byte(`[{"current_version":"0x80000910","epoch":"99000000"},
		{"current_version":"0x70000910","epoch":"50688"},{"current_version":"0x60000910","epoch":"2048"},
		{"current_version":"0x50000910","epoch":"0"},{"current_version":"0x10000910","epoch":"0"}]`), &config.schedule))
	_, err := config.network()
	require.ErrorContains(t, err, "MAX_BLOBS_PER_BLOCK_ELECTRA")

	config.spec.MaxBlobsElectra = 9
	network, err := config.network()
	require.NoError(t, err)
	require.Equal(t, 12*time.Second, network.SlotDuration)
	require.EqualValues(t, 99000000, network.UnsupportedEpoch)
}

func TestEventStreamFraming(t *testing.T) {
	var got []string
	err := readEvents(strings.NewReader(": hello\n\nevent:head\r\ndata:{}\r\n\r\ndata: [1,\ndata: 2]\nevent: other\n\nevent: head\ndata: {"),
		func(topic string, data []byte) error {
			got = append(got, topic+"="+string(data))
			return nil
		})
	require.ErrorIs(t, err, io.ErrUnexpectedEOF)
	require.Equal(t, []string{"head={}", "other= [1, 2]"}, got)
}

func TestURLSecretsStayOutOfNames(t *testing.T) {
	n, err := newNode("https://user:secret@node.test/token")
	require.NoError(t, err)
	require.Equal(t, "https://node.test", n.name)
	_, err = newNode("localhost:5052")
	require.ErrorContains(t, err, "must look like")
}

func FuzzEvents(f *testing.F) {
	f.Add(fmt.Sprintf(`event: head
data: {"slot":"1","block":"%[1]s"}

event: chain_reorg
data: {"slot":"1","old_head_block":"%[1]s","new_head_block":"%[2]s"}

event: payload_attributes
data: {"version":"fulu","data":{"proposal_slot":"2","parent_block_root":"%[2]s","payload_attributes":{"withdrawals":[null]}}}

`, auction.Hash{1}, auction.Hash{2}))
	network := ethtest.Network(eth.Fulu, time.Unix(0, 0), 12*time.Second)
	f.Fuzz(func(t *testing.T, stream string) {
		set := new(feeds.Set)
		one := newFeed(nil)
		set.Add(one.Feed)
		one.duties = []Duty{{Proposer: auction.PublicKey{1}}}
		require.Error(t, readEvents(strings.NewReader(stream), func(topic string, data []byte) error {
			return one.apply(network, topic, data)
		}))
		require.LessOrEqual(t, len(set.View().Openings), 24)
	})
}

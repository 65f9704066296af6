package beacon

import (
	"encoding/json"
	"fmt"
	"maps"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tollgate-relay/tollgate/internal/chain/eth"
	"github.com/tollgate-relay/tollgate/internal/chain/eth/ethtest"
	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/core/feeds"
	"github.com/tollgate-relay/tollgate/internal/lab/chain"
)

type values = map[string]any

// respecified returns a way to a node, and a function that overrides values of its spec.
func respecified(to *wire) (*wire, func(values)) {
	var overrides atomic.Pointer[values]
	overrides.Store(&values{})
	mux := http.NewServeMux()
	mux.Handle("/", to.handler)
	mux.HandleFunc("/eth/v1/config/spec", func(w http.ResponseWriter, r *http.Request) {
		recorder, spec := httptest.NewRecorder(), map[string]values{}
		to.handler.ServeHTTP(recorder, r)
		_ = json.Unmarshal(recorder.Body.Bytes(), &spec)
		maps.Copy(spec["data"], *overrides.Load())
		_ = json.NewEncoder(w).Encode(spec)
	})
	return &wire{handler: mux}, func(v values) { overrides.Store(&v) }
}

func TestOnlyTheMainnetPresetIsServed(t *testing.T) {
	for name, value := range (values{"PRESET_BASE": "minimal", "MAX_WITHDRAWALS_PER_PAYLOAD": "4", "SYNC_COMMITTEE_SIZE": 32}) {
		synctest.Test(t, func(t *testing.T) {
			plan := newPlan(t, chain.Script{}, 1)
			_, good := startNode(t, plan, chain.ServerOptions{})
			odd, override := respecified(good)
			override(values{name: value})
			_, err := connect(t.Context(), []*node{odd.node()}, quiet)
			require.ErrorContains(t, err, name)

			client, viewAt := follow(t, good, odd)
			viewAt(plan.Slot(1).Start)
			require.Contains(t, client.Status()[1].Problem, "only the mainnet preset")
		})
	}
}

func TestAnUpgradedNodesScheduleTakesOverWithinASlot(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		plan := newPlan(t, chain.Script{}, 1)
		_, old := startNode(t, plan, chain.ServerOptions{})
		upgraded, override := respecified(old)
		client, viewAt := follow(t, old, upgraded)
		network := client.Network()
		viewAt(plan.Slot(1).Start)
		require.Equal(t, 21, network.MaxBlobs(32))

		override(values{"LATER_FORK_EPOCH": "2", "BLOB_SCHEDULE": []values{{"EPOCH": 0, "MAX_BLOBS_PER_BLOCK": 21}, {"EPOCH": 1, "MAX_BLOBS_PER_BLOCK": 48}}})
		viewAt(plan.Slot(2).Start)
		require.Equal(t, []int{21, 48}, []int{network.MaxBlobs(31), network.MaxBlobs(32)})
		_, err := network.ForkAt(64)
		require.ErrorContains(t, err, "unsupported fork")

		override(values{})
		viewAt(plan.Slot(3).Start)
		_, err = network.ForkAt(64)
		require.NoError(t, err, "the fork was put off")
	})
}

func TestOneNodesSpecDoesNotOutvoteTwo(t *testing.T) {
	usual := eth.Schedule{MaxBlobsElectra: 9}
	require.Equal(t, &usual, scheduleOf([]*feed{{schedule: &eth.Schedule{UnsupportedEpoch: 1}}, {schedule: &usual}, {}, {schedule: new(usual)}}, time.Time{}))
}

var fulu = ethtest.Network(eth.Fulu, time.Unix(0, 0), 12*time.Second)

func (f *feed) hear(label string, slot auction.Slot) error {
	return f.apply(fulu, "payload_attributes", fmt.Appendf(nil, `{"version":%q,"data":{"proposal_slot":"%d","payload_attributes":{"timestamp":"%d"}}}`, label, slot, fulu.SlotStart(slot).Unix()))
}

func TestAnEventMayCarryThePreviousForksLabel(t *testing.T) {
	set := new(feeds.Set)
	f := newFeed(nil)
	set.Add(f.Feed)
	f.schedule, f.duties = &fulu.Schedule, []Duty{{Proposer: auction.PublicKey{1}}}
	require.NoError(t, f.hear("electra", 1))
	require.NoError(t, f.hear("FULU", 2))
	require.Len(t, set.View().Openings, 2)

	f.schedule = &ethtest.Network(eth.Electra, fulu.GenesisTime, fulu.SlotDuration).Schedule
	require.ErrorContains(t, f.hear("electra", 3), "upgrade it", "this node has really missed the fork")
}

func TestAForkThatIsMovedOrCalledOffLeavesNoTrace(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		plan := newPlan(t, chain.Script{Fork: "gloas"}, 1)
		_, node := startNode(t, plan, chain.ServerOptions{})
		upgraded, override := respecified(node)
		client, viewAt := follow(t, upgraded)
		before := client.Network().Current()
		for i, epoch := range []uint64{2, 3, eth.Never} {
			override(values{"HEZE_FORK_EPOCH": fmt.Sprint(epoch), "HEZE_FORK_VERSION": "0x08000000"})
			viewAt(plan.Slot(auction.Slot(2 * (i + 1))).Start)
			require.Equal(t, epoch, client.Network().Current().Start(eth.Heze))
		}
		require.Equal(t, before, client.Network().Current())
	})
}

func TestAnUnknownForkIsFoundByItsName(t *testing.T) {
	client, err := connect(t.Context(), []*node{mainnet.node(values{
		"JABBAH_FORK_EPOCH": "99000000", "JABBAH_FORK_VERSION": "0x0a000000", "EIP7594_FORK_EPOCH": "411392",
	})}, quiet)
	require.NoError(t, err)
	require.EqualValues(t, 99000000, client.Network().UnsupportedEpoch)
	require.Equal(t, "jabbah", client.Network().UnsupportedName)
}

func TestAForkMayShortenSlots(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		plan := newPlan(t, chain.Script{Fork: "heze", IzarEpoch: 2}, 1)
		_, node := startNode(t, plan, chain.ServerOptions{})
		upgraded, override := respecified(node)
		client, viewAt := follow(t, upgraded)
		network, slot := client.Network(), auction.Slot(0)
		give := func(millis string) {
			override(values{"SLOT_DURATION_MS_IZAR": millis})
			slot += 2
			viewAt(plan.Slot(slot).Start)
		}
		give("10000")
		require.Equal(t, (64*12+2*10)*time.Second, network.SlotStart(66).Sub(network.GenesisTime))
		require.Equal(t, []time.Duration{6 * time.Second, 5 * time.Second}, []time.Duration{network.PayloadDue(63), network.PayloadDue(64)})
		for _, unknown := range []string{"13000", "9500", "0", "soon"} {
			give(unknown)
			_, err := network.ForkAt(64)
			require.ErrorContains(t, err, "unsupported fork", unknown)
		}
		give("12000")
		require.Equal(t, plan.Network().Current().Forks, network.Current().Forks)
		require.Equal(t, plan.Network().SlotStart(66), network.SlotStart(66))
	})
}

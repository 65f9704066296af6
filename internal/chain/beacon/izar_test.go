package beacon

import (
	"context"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"

	"github.com/OffchainLabs/go-bitfield"
	"github.com/ethereum/go-ethereum/common"
	"github.com/stretchr/testify/require"

	"github.com/tollgate-relay/tollgate/internal/chain/eth"
	"github.com/tollgate-relay/tollgate/internal/chain/eth/ethtest"
	"github.com/tollgate-relay/tollgate/internal/chain/xmss"
	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/lab/chain"
)

func TestVotesInIzarAreWeighedByStake(t *testing.T) {
	const members = 12
	// Members 0 to 3 have 8,192 ETH. Member 4 had too, and is slashed.
	uneven := func(member int) (stake int, slashed bool) {
		return map[bool]int{true: 8192, false: 32}[member <= 4], member == 4
	}
	even := func(int) (int, bool) { return 2048, false }
	for name, c := range map[string]struct {
		stakeOf func(int) (int, bool)
		voters  []uint64
		over    share
		want    bool
	}{
		"most heads, and little stake":      {uneven, []uint64{0, 5, 6, 7, 8, 9, 10, 11}, majority, false},
		"few heads, and most stake":         {uneven, []uint64{0, 1, 2}, majority, true},
		"a slashed member's stake":          {uneven, []uint64{0, 1, 4}, majority, false},
		"all heads but one":                 {uneven, []uint64{1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11}, unbeatable, false},
		"all the stake that matters":        {uneven, []uint64{0, 1, 2, 3}, unbeatable, true},
		"a majority only with the orbit":    {even, []uint64{0, 1, 2, 3, 4, 5, 6}, majority, false},
		"a majority even without the orbit": {even, []uint64{0, 1, 2, 3, 4, 5, 6, 7}, majority, true},
	} {
		for _, pooled := range []bool{false, true} {
			synctest.Test(t, func(t *testing.T) {
				block, bits := ballot{voteData{9, common.Hash{1}}, true}, bitfield.NewBitlist(members)
				var listed, rows []string
				for member := members - 1; member >= 0; member-- { // so that a bit's place is not its member's index
					stake, slashed := c.stakeOf(member)
					bits.SetBitAt(uint64(len(listed)), pooled && slices.Contains(c.voters, uint64(member)))
					listed = append(listed, fmt.Sprintf(`"%d"`, member))
					rows = append(rows, fmt.Sprintf(`{"index":"%d","validator":{"effective_balance":"%d000000000","slashed":%t}}`, member, stake, slashed))
				}
				mux := http.NewServeMux()
				mux.Handle("/eth/v1/beacon/states/head/committees", cannedAnswer{200, `{"data":[{"validators":[` + strings.Join(listed, ",") + `]}]}`})
				mux.Handle(validatorsPath, cannedAnswer{200, `{"data":[` + strings.Join(rows, ",") + `]}`})
				mux.Handle("/eth/v2/beacon/pool/attestations", cannedAnswer{200, fmt.Sprintf(
					`{"data":[{"committee_bits":"0x0100000000000000","aggregation_bits":"0x%x","data":{"slot":"9","beacon_block_root":"%s"}}]}`, []byte(bits), block.Root)})
				n := (&wire{handler: mux}).node()
				for _, voter := range c.voters {
					if !pooled {
						n.heard.add(vote{Attester: voter, Data: block.voteData}, block.Slot, true)
					}
				}
				got, err := n.hasVotes(t.Context(), block, c.over)
				require.NoError(t, err, name)
				require.Equal(t, c.want, got, "%s, pooled %t", name, pooled)
			})
		}
	}
}

func TestIzarsPayloadCommitteeIsSmaller(t *testing.T) {
	network, root := ethtest.Network(eth.Heze, fulu.GenesisTime, fulu.SlotDuration), auction.Hash{1}
	ethtest.Schedule(network, eth.Izar, 1)
	keeps := func(slot auction.Slot, votes uint64) bool {
		return forkChoice{{root, "full"}: {Slot: slot, Validity: "valid", committeeVotes: committeeVotes{votes, votes}}}.keepsPayload(network, root)
	}
	require.Equal(t, []bool{false, true, false}, []bool{keeps(32, 32), keeps(32, 33), keeps(31, 33)})
}

func TestEveryKeyChangesAtIzar(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		// With two validators, each proposes on both sides of the fork.
		plan := newPlan(t, chain.Script{Fork: "heze", IzarEpoch: 1, SlotsPerEpoch: 3, Validators: 2}, 1)
		builder, pqKey := plan.BuilderKey(), xmss.PublicKey{7}
		plan.RegisterPQKey(pqKey)
		_, node := startNode(t, plan, chain.ServerOptions{})
		client, viewAt := follow(t, node)
		var heard sync.Map
		go client.FollowPreferences(t.Context(), func(_ context.Context, slot auction.Slot, _ auction.Hash, wishes eth.Registration) error {
			heard.Store(slot, wishes.Validator)
			return nil
		})
		for slot := auction.Slot(1); slot <= 8; slot++ {
			view, want := viewAt(plan.Slot(slot).Start), plan.Slot(slot).Final().Attributes
			proposer, found := heard.Load(slot)
			if require.Equal(t, slot < 3 || slot > 5, found, "preferences for slot %d", slot); found {
				require.Equal(t, want.Proposer, proposer)
				require.Contains(t, view.Openings, want.Opening())
			}
		}

		parent, err := client.BidBlock(t.Context(), plan.Slot(8).Final().Attributes.ParentRoot)
		require.NoError(t, err)
		_, err = client.Builder(t.Context(), builder)
		require.ErrorContains(t, err, "is not at hand")
		client.KnowAs(builder, xmss.PublicKey{8})
		_, err = client.BuilderAfter(t.Context(), parent, builder)
		require.ErrorContains(t, err, "no builder with the key", "a relay with the wrong key must not tell others that there is no stake")
		client.KnowAs(builder, pqKey)
		entry, err := client.BuilderAfter(t.Context(), parent, builder)
		require.NoError(t, err)
		require.Equal(t, ethtest.OnChainBuilder().Index, entry.Index)
	})
}

package beacon

import (
	"fmt"
	"net/http"
	"strings"
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/stretchr/testify/require"
)

func TestABlockHasTheVotesOfMostOfOneCommittee(t *testing.T) {
	ours, rival := voteData{7, common.Hash{1}}, voteData{7, common.Hash{2}}
	// Committees have four members, and the bit after them ends a list.
	pooled := func(committee, voters string, block voteData) string {
		return fmt.Sprintf(`{"committee_bits":%q,"aggregation_bits":%q,"data":{"slot":"%d","beacon_block_root":"%s"}}`, committee, voters, block.Slot, block.Root)
	}
	for name, c := range map[string]struct {
		heard []vote
		pool  []string
		want  bool
	}{
		"none":                   {},
		"most, heard":            {heard: []vote{{1, 1, ours}, {1, 2, ours}, {1, 3, ours}, {0, 9, ours}}, want: true},
		"half, one heard twice":  {heard: []vote{{1, 1, ours}, {1, 2, ours}, {1, 2, ours}, {1, 3, rival}}},
		"few in each committee":  {heard: []vote{{0, 1, ours}, {1, 2, ours}, {2, 3, ours}}},
		"most, in two parts":     {pool: []string{pooled("0x01", "0x13", ours), pooled("0x01", "0x16", ours)}, want: true},
		"half, pooled twice":     {pool: []string{pooled("0x01", "0x13", ours), pooled("0x01", "0x13", ours)}},
		"half of two committees": {pool: []string{pooled("0x01", "0x13", ours), pooled("0x02", "0x1c", ours)}},
		"all for a rival":        {pool: []string{pooled("0x01", "0x1f", rival)}},
		"all in another slot":    {pool: []string{pooled("0x01", "0x1f", voteData{8, ours.Root})}},
		"an empty list":          {pool: []string{pooled("0x01", "0x", ours)}},
	} {
		mux := http.NewServeMux()
		mux.HandleFunc("GET /eth/v1/beacon/states/head/committees", func(w http.ResponseWriter, _ *http.Request) {
			fmt.Fprint(w, `{"data":[{"validators":["1","2","3","4"]}]}`)
		})
		mux.HandleFunc("GET /eth/v2/beacon/pool/attestations", func(w http.ResponseWriter, _ *http.Request) {
			fmt.Fprintf(w, `{"data":[%s]}`, strings.Join(c.pool, ","))
		})
		n := (&wire{handler: mux}).node()
		for _, v := range c.heard {
			n.heard.add(v, ours.Slot, false)
		}
		got, err := n.hasVotes(t.Context(), ballot{voteData: ours}, majority)
		require.NoError(t, err, name)
		require.Equal(t, c.want, got, name)
	}
}

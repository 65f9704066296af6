package beacon

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
)

func TestWhatABranchFinalizesNextIsReadInEachClientsForm(t *testing.T) {
	root := auction.Hash{1}
	for fields, want := range map[string]uint64{
		`"extra_data":{"unrealized_finalized_epoch":"15"}`:                              15,
		`"extra_data":{"unrealised_finalized_epoch":"15"}`:                              15,
		`"unrealized_finalized_epoch":"15"`:                                             15,
		`"extra_data":{"unrealized_finalized_checkpoint":{"epoch":"15","root":"0x01"}}`: 15,
		`"extra_data":{"unrealized_finalized_checkpoint":null}`:                         0,
		`"unrealized_finalized_epoch":null`:                                             0,
		`"finalized_epoch":"15","extra_data":{"balance":"32"}`:                          0,
		`"extra_data":{"unrealized_finalized_epoch":{"epoch":"1"}}`:                     0,
	} {
		tree, err := readForkChoice(strings.NewReader(fmt.Sprintf(`{"fork_choice_nodes":[{"block_root":"%s","payload_status":"pending",%s}]}`, root, fields)), []auction.Hash{root})
		require.NoError(t, err, fields)
		got, err := tree.finalizedNext(root)
		require.Equal(t, []any{want, want == 0}, []any{got, err != nil}, fields)
		_, err = tree.finalizedNext(auction.Hash{2})
		require.Error(t, err)
	}
}

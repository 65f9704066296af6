package beacon

import (
	"encoding/json"
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
)

func TestOnlyAnExecutedPayloadWithItsCommitteesVotesIsKept(t *testing.T) {
	root := auction.Hash{1}
	kept := fmt.Sprintf(`{"fork_choice_nodes": [
		{"block_root": "%[1]v", "payload_status": "empty", "validity": "valid", "weight": "0", "parent_payload_status": null, "extra_data": {}},
		{"block_root": "%[1]v", "payload_status": "full", "validity": "valid", "weight": "32", "payload_attester_count": "512",
			"payload_availability_yes_count": "257", "payload_data_availability_yes_count": "258"}]}`, root)
	keeps := func(text string) bool {
		tree, err := readForkChoice(strings.NewReader(text), []auction.Hash{root})
		require.NoError(t, err)
		return tree.keepsPayload(fulu, root)
	}
	require.True(t, keeps(kept))
	for name, edit := range map[string][2]string{
		"it has not come":            {`"full"`, `"pending"`},
		"it has not been executed":   {`"valid"`, `"optimistic"`},
		"it is invalid":              {`"valid"`, `"invalid"`},
		"only half call it timely":   {`"257"`, `"256"`},
		"only half have its blobs":   {`"258"`, `"256"`},
		"the client gives no counts": {`_yes_count`, `_other`},
		"attesters have left it out": {`"weight": "0"`, `"weight": "33"`},
		"it is another block's":      {root.String(), auction.Hash{2}.String()},
	} {
		require.False(t, keeps(strings.ReplaceAll(kept, edit[0], edit[1])), name)
	}
}

func TestAForkChoiceIsReadInPrysmsFormToo(t *testing.T) {
	root := auction.Hash{1}
	bare := fmt.Sprintf(`{"fork_choice_nodes": [
		{"block_root": "%[1]v", "payload_status": "pending", "validity": "valid", "weight": "64",
			"extra_data": {"payload_availability_yes_count": "257", "payload_data_availability_yes_count": "258"}},
		{"block_root": "%[1]v", "payload_status": "full", "validity": "valid", "weight": "0", "extra_data": "a client's own"}]}`, root)
	for text, want := range map[string]bool{
		bare: true, `{"data": ` + bare + `}`: true, strings.ReplaceAll(bare, "257", "256"): false, strings.ReplaceAll(bare, "258", "256"): false,
	} {
		tree, err := readForkChoice(strings.NewReader(text), []auction.Hash{root})
		require.NoError(t, err)
		require.Equal(t, want, tree.keepsPayload(fulu, root), text)
	}
}

func keptNode(root auction.Hash) string {
	return fmt.Sprintf(`{"block_root": "%v", "payload_status": "full", "validity": "valid", "weight": "0",
		"payload_availability_yes_count": "512", "payload_data_availability_yes_count": "512"}`, root)
}

func TestAForkChoiceOfAnyLengthIsReadIfItsPartsAreSmall(t *testing.T) {
	root := auction.Hash{1}
	unfinalized := strings.Repeat(keptNode(auction.Hash{2})+",", maxReplySize/200)
	whole := `{"data": {"justified_checkpoint": {"epoch": "1"}, "fork_choice_nodes": [` + unfinalized + keptNode(root) + `], "extra_data": null}}`
	require.Greater(t, len(whole), maxReplySize)
	tree, err := readForkChoice(strings.NewReader(whole), []auction.Hash{root})
	require.NoError(t, err)
	require.True(t, tree.keepsPayload(fulu, root))
	require.Len(t, tree, 1)

	for name, text := range map[string]string{
		"cut short":       `{"fork_choice_nodes": [` + keptNode(root),
		"an endless part": `{"extra_data": "` + strings.Repeat("a", 2*maxForkChoiceValue) + `"}`,
		"a page":          `<html>`,
		"another form":    `{"fork_choice_nodes": {}}`,
	} {
		_, err := readForkChoice(strings.NewReader(text), []auction.Hash{root})
		require.Error(t, err, name)
	}
}

func FuzzForkChoice(f *testing.F) {
	root := auction.Hash{1}
	f.Add(`{"data": {"fork_choice_nodes": [` + keptNode(root) + `]}, "extra_data": [1, {}]}`)
	f.Fuzz(func(t *testing.T, text string) {
		if tree, err := readForkChoice(strings.NewReader(text), []auction.Hash{root}); err == nil {
			require.NoError(t, json.NewDecoder(strings.NewReader(text)).Decode(new(json.RawMessage)))
			require.LessOrEqual(t, len(tree), 3)
		}
	})
}

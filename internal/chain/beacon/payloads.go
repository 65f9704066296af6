package beacon

import (
	"context"
	"encoding/json"
	"net/http"
	"slices"
	"time"

	"github.com/attestantio/go-eth2-client/spec/phase0"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/core/feeds"
)

const (
	forkChoicePath = "/eth/v2/debug/fork_choice"
	// payloadCommittee is the preset's PTC_SIZE.
	payloadCommittee = 512
	// forkChoiceRest is how many times as long as an answer took a node is left alone. The tree is large while the chain does not finalize.
	forkChoiceRest = 4
)

// forkChoiceNode is a block with its payload, or without.
type forkChoiceNode struct {
	Root     phase0.Root `json:"block_root"`
	Status   string      `json:"payload_status"`
	Validity string      `json:"validity"`
	Weight   uint64      `json:"weight,string"`
	committeeVotes
	// Extra has a form of each client's own.
	Extra json.RawMessage `json:"extra_data"`
}

type committeeVotes struct {
	Timely    uint64 `json:"payload_availability_yes_count,string"`
	Available uint64 `json:"payload_data_availability_yes_count,string"`
}

// forkChoice is a node's answer. The standard wraps it in Data, and Prysm does not.
type forkChoice struct {
	Data  *forkChoice      `json:"data"`
	Nodes []forkChoiceNode `json:"fork_choice_nodes"`
}

func (t forkChoice) find(root auction.Hash, status string) forkChoiceNode {
	if t.Data != nil {
		t = *t.Data
	}
	if i := slices.IndexFunc(t.Nodes, func(n forkChoiceNode) bool { return auction.Hash(n.Root) == root && n.Status == status }); i >= 0 {
		return t.Nodes[i]
	}
	return forkChoiceNode{}
}

// keepsPayload reports whether the node must build on a block's payload. The spec's should_build_on_full asks only that
// the committee has not voted against it. Its vote in favour leaves no room for a client's own policy, or for later votes.
func (t forkChoice) keepsPayload(root auction.Hash) bool {
	full := t.find(root, "full")
	votes := full.committeeVotes
	if votes == (committeeVotes{}) && json.Unmarshal(t.find(root, "pending").Extra, &votes) != nil { // where Prysm has them
		return false
	}
	return full.Validity == "valid" && min(votes.Timely, votes.Available) > payloadCommittee/2 && full.Weight >= t.find(root, "empty").Weight
}

// confirmPayloads asks about the payloads that the node may have left out unheard, until their slots have ended.
func (f *follower) confirmPayloads(ctx context.Context) (retryIn time.Duration) {
	f.mu.Lock()
	open := slices.DeleteFunc(f.set.Questions(f.feed.Feed), func(q feeds.Question) bool { return q.Slot < f.slotNow() })
	f.mu.Unlock()
	if len(open) == 0 {
		return 0
	}
	var tree forkChoice
	asked := time.Now()
	err := f.feed.node.call(ctx, http.MethodGet, forkChoicePath, nil, &tree)
	if err != nil {
		f.logger.Debug("a beacon node does not show its fork choice", "node", f.feed.node.name, "error", err)
	}
	for _, q := range open {
		if err == nil && tree.keepsPayload(q.Root) {
			f.update(func() { f.feed.Confirm(q) })
		} else {
			retryIn = max(f.network.SlotDuration/24, forkChoiceRest*time.Since(asked))
		}
	}
	return retryIn
}

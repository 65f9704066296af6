package beacon

import (
	"context"
	"encoding/json"
	"slices"
	"time"

	"github.com/tollgate-relay/tollgate/internal/chain/eth"
	"github.com/tollgate-relay/tollgate/internal/chain/izar"
	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/core/feeds"
)

const (
	// payloadCommittee is the preset's PTC_SIZE.
	payloadCommittee = 512
	// forkChoiceRest is how many times as long as an answer took a node is left alone. The tree is large while the chain does not finalize.
	forkChoiceRest = 4
)

// keepsPayload reports whether the node must build on a block's payload. The spec's should_build_on_full asks only that
// the committee has not voted against it. Its vote in favour leaves no room for a client's own policy, or for later votes.
func (t forkChoice) keepsPayload(network *eth.Network, root auction.Hash) bool {
	full := t.find(root, "full")
	votes := full.committeeVotes
	if votes == (committeeVotes{}) && json.Unmarshal(t.find(root, "pending").Extra, &votes) != nil { // where Prysm has them
		return false
	}
	members := uint64(payloadCommittee)
	if network.InIzar(full.Slot) {
		members = izar.PayloadCommittee
	}
	return full.Validity == "valid" && min(votes.Timely, votes.Available) > members/2 && full.Weight >= t.find(root, "empty").Weight
}

// confirmPayloads asks about the payloads that the node may have left out unheard, until their slots have ended.
func (f *follower) confirmPayloads(ctx context.Context) (retryIn time.Duration) {
	f.mu.Lock()
	open := slices.DeleteFunc(f.set.Questions(f.feed.Feed), func(q feeds.Question) bool { return q.Slot < f.slotNow() })
	f.mu.Unlock()
	if len(open) == 0 {
		return 0
	}
	var roots []auction.Hash
	for _, q := range open {
		roots = append(roots, q.Root)
	}
	ctx, cancel := context.WithTimeout(ctx, max(requestTimeout, f.network.SlotDuration))
	defer cancel()
	asked := time.Now()
	tree, err := f.feed.node.forkChoice(ctx, roots)
	if err != nil {
		f.logger.Debug("a beacon node does not show its fork choice", "node", f.feed.node.name, "error", err)
	}
	for _, q := range open {
		if err == nil && tree.keepsPayload(f.network, q.Root) {
			f.update(func() { f.feed.Confirm(q) })
		} else {
			retryIn = max(f.network.SlotDuration/24, forkChoiceRest*time.Since(asked))
		}
	}
	return retryIn
}

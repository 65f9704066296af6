package beacon

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"

	"github.com/attestantio/go-eth2-client/spec/phase0"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
)

const (
	forkChoicePath = "/eth/v2/debug/fork_choice"
	// maxForkChoiceValue bounds each part of the tree. The whole has no bound, as it grows for as long as the chain does not finalize.
	maxForkChoiceValue = 1 << 20
)

// forkChoiceNode is a block with its payload, or without.
type forkChoiceNode struct {
	Slot     auction.Slot `json:"slot,string"`
	Root     phase0.Root  `json:"block_root"`
	Status   string       `json:"payload_status"`
	Validity string       `json:"validity"`
	Weight   uint64       `json:"weight,string"`
	committeeVotes
	unrealized
	// Extra has a form of each client's own.
	Extra json.RawMessage `json:"extra_data"`
}

type committeeVotes struct {
	Timely    uint64 `json:"payload_availability_yes_count,string"`
	Available uint64 `json:"payload_data_availability_yes_count,string"`
}

// unrealized has the epoch that a block's branch finalizes once the block's epoch ends. Clients write it in three ways.
type unrealized struct {
	Finalized  *number                 `json:"unrealized_finalized_epoch"`
	Finalised  *number                 `json:"unrealised_finalized_epoch"`
	Checkpoint struct{ Epoch *number } `json:"unrealized_finalized_checkpoint"`
}

// FinalizedNext returns an epoch that is final in every state of a later epoch that descends from a block.
// No state that a node serves shows that until such a block has come.
func (c *Client) FinalizedNext(ctx context.Context, root auction.Hash) (uint64, error) {
	return firstAnswer(ctx, c, func(n *node, ctx context.Context) (uint64, error) {
		tree, err := n.forkChoice(ctx, []auction.Hash{root})
		if err != nil {
			return 0, err
		}
		return tree.finalizedNext(root)
	})
}

// ActivatesBy reports whether a pending builder is active in a slot's block, if that builds on the head. It is false if no node says.
func (c *Client) ActivatesBy(ctx context.Context, builder Builder, slot auction.Slot) bool {
	head, err := firstAnswer(ctx, c, func(n *node, ctx context.Context) (header, error) { return n.header(ctx, "head") })
	if err != nil || c.network.Epoch(head.slot) >= c.network.Epoch(slot) {
		return false
	}
	finalized, err := c.FinalizedNext(ctx, head.root)
	return err == nil && builder.Epoch < finalized
}

func (t forkChoice) finalizedNext(root auction.Hash) (uint64, error) {
	var epoch number
	for name, node := range t {
		var extra unrealized
		if name.root == root && (node.Extra == nil || json.Unmarshal(node.Extra, &extra) == nil) {
			epoch = max(epoch, *cmp.Or(node.Finalized, node.Finalised, extra.Finalized, extra.Finalised, node.Checkpoint.Epoch, extra.Checkpoint.Epoch, new(number)))
		}
	}
	if epoch == 0 {
		return 0, errors.New("its fork choice gives the block no unrealized finalized epoch")
	}
	return uint64(epoch), nil
}

// forkChoice is what a node's fork choice has on some blocks.
type forkChoice map[forkChoiceName]forkChoiceNode

type forkChoiceName struct {
	root   auction.Hash
	status string
}

func (t forkChoice) find(root auction.Hash, status string) forkChoiceNode {
	return t[forkChoiceName{root, status}]
}

func (n *node) forkChoice(ctx context.Context, roots []auction.Hash) (forkChoice, error) {
	reply, err := n.open(ctx, http.MethodGet, forkChoicePath, http.Header{"Accept": {"application/json"}}, nil)
	if err != nil {
		return nil, err
	}
	defer reply.Close()
	return readForkChoice(reply, roots)
}

// readForkChoice keeps only what concerns some blocks.
func readForkChoice(reply io.Reader, roots []auction.Hash) (forkChoice, error) {
	r := forkChoiceReader{limit: &io.LimitedReader{R: reply}, roots: roots, kept: forkChoice{}}
	r.Decoder = json.NewDecoder(r.limit)
	if err := r.readTree(true); err != nil {
		return nil, err
	}
	return r.kept, nil
}

type forkChoiceReader struct {
	*json.Decoder
	limit *io.LimitedReader
	roots []auction.Hash
	kept  forkChoice
}

// each calls read for every member of an object or array.
func (r *forkChoiceReader) each(opens json.Delim, read func() error) error {
	r.limit.N = maxForkChoiceValue
	switch token, err := r.Token(); {
	case err != nil || token == nil:
		return err
	case token != opens:
		return fmt.Errorf("the fork choice lacks a %v at byte %d", opens, r.InputOffset())
	}
	for ; r.More(); r.limit.N = maxForkChoiceValue {
		if err := read(); err != nil {
			return err
		}
	}
	_, err := r.Token()
	return err
}

// readTree takes the standard's form, which wraps the tree in data, and Prysm's, which does not.
func (r *forkChoiceReader) readTree(mayWrap bool) error {
	return r.each('{', func() error {
		switch name, err := r.Token(); {
		case err != nil:
			return err
		case name == "data" && mayWrap:
			return r.readTree(false)
		case name == "fork_choice_nodes":
			return r.each('[', r.readNode)
		}
		return r.Decode(new(json.RawMessage))
	})
}

func (r *forkChoiceReader) readNode() error {
	var node forkChoiceNode
	err := r.Decode(&node)
	if root := auction.Hash(node.Root); slices.Contains(r.roots, root) && slices.Contains([]string{"pending", "empty", "full"}, node.Status) {
		r.kept[forkChoiceName{root, node.Status}] = node
	}
	return err
}

package beacon

import (
	"bytes"
	"context"
	"errors"
	"io"
	"net/http"
	"time"

	"github.com/tollgate-relay/tollgate/internal/base/wait"
	"github.com/tollgate-relay/tollgate/internal/chain/eth"
	"github.com/tollgate-relay/tollgate/internal/core/auction"
)

const (
	envelopesPath = "/eth/v1/beacon/execution_payload_envelopes"
	// A node that is importing a block calls it known, but does not hold it yet.
	importPoll, importPatience = 25 * time.Millisecond, 300 * time.Millisecond
	// An envelope's SSZ names its block within so many bytes.
	envelopeHead = 512
)

// PublishBlock gives each node a Gloas block, which has no payload to give away. It returns Held as soon as one has the block.
func (c *Client) PublishBlock(ctx context.Context, root auction.Hash, block []byte) (verdict auction.Verdict, detail string) {
	return c.publishEverywhere(ctx, func(ctx context.Context, n *node) (auction.Verdict, string) { return n.give(ctx, root, block) })
}

// give returns Held if the node has a Gloas block, and has not called it an equivocation.
func (n *node) give(ctx context.Context, root auction.Hash, block []byte) (auction.Verdict, string) {
	verdict, detail := n.publish(ctx, eth.Gloas, root, block)
	if verdict == auction.Dropped {
		verdict = auction.Unproven // it had no payload
	}
	switch {
	case verdict == auction.InvalidPayload || n.calledEquivocation(root):
		return auction.Rejected, detail // a block holds only its parent's payload to account
	case verdict == auction.Broadcast || verdict == auction.Unproven && n.imports(ctx, root):
		return auction.Held, ""
	}
	return verdict, detail
}

func (n *node) imports(ctx context.Context, root auction.Hash) bool {
	ctx, cancel := context.WithTimeout(ctx, importPatience)
	defer cancel()
	for wait.For(ctx, importPoll) {
		if held, err := n.header(ctx, root.String()); err == nil && held.root == root {
			return true
		}
	}
	return false
}

// PublishEnvelope is Publish for Gloas: it gives each node the block, and then the envelope's SSZ contents.
// A node is sent those only if it holds the block within a time.
func (c *Client) PublishEnvelope(ctx context.Context, block *eth.SignedBlock, contents []byte, within time.Duration) (verdict auction.Verdict, detail string) {
	start := time.Now()
	return c.publishEverywhere(ctx, func(ctx context.Context, n *node) (auction.Verdict, string) {
		if verdict, detail := n.give(ctx, block.Root, block.SSZ()); verdict != auction.Held {
			return verdict, detail
		}
		if time.Since(start) > within {
			return auction.Unreachable, "it took the block too late for an envelope"
		}
		ctx, cancel := context.WithTimeout(ctx, requestTimeout)
		defer cancel()
		header := sszHeader(block.Fork)
		header.Set("Eth-Blob-Data-Included", "true")
		return n.post(ctx, envelopesPath+"?broadcast_validation=consensus_and_equivocation", header, contents, func(answer *statusError) auction.Verdict {
			return n.judgeEnvelope(ctx, block.Root, answer)
		})
	})
}

// judgeEnvelope reads any answer but a bare 200. It may only mean that another relay's copy came first.
func (n *node) judgeEnvelope(ctx context.Context, root auction.Hash, answer *statusError) auction.Verdict {
	switch {
	case answer.refuses() && answer.says(saysEquivocation):
		return auction.Rejected
	case answer.blamesPayload():
		return auction.InvalidPayload
	}
	if err := n.findEnvelope(ctx, root); err != nil {
		return answer.unconfirmed(err)
	}
	return auction.Broadcast
}

func (n *node) findEnvelope(ctx context.Context, root auction.Hash) error {
	held, err := n.open(ctx, http.MethodGet, envelopesPath+"/"+root.String(), http.Header{"Accept": {sszType}}, nil)
	if err != nil {
		return err
	}
	defer held.Close()
	if head, _ := io.ReadAll(io.LimitReader(held, envelopeHead)); !bytes.Contains(head, root[:]) {
		return errors.New("the reply is not the block's envelope")
	}
	return nil
}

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
	"github.com/tollgate-relay/tollgate/internal/chain/izar"
	"github.com/tollgate-relay/tollgate/internal/core/auction"

	"github.com/ethereum/go-ethereum/common"
)

const (
	envelopesPath = "/eth/v1/beacon/execution_payload_envelopes"
	// A node that is importing a block calls it known, but does not hold it yet.
	importPoll, importPatience = 25 * time.Millisecond, 300 * time.Millisecond
	// An envelope's SSZ names its block within so many bytes, after the signature.
	envelopeHead = 512 + izar.SignatureSize
)

// PublishBlock gives each node a Gloas block, which has no payload to give away. It returns Held as soon as one has the block.
func (c *Client) PublishBlock(ctx context.Context, slot auction.Slot, root auction.Hash, block []byte) (verdict auction.Verdict, detail string) {
	fork := c.network.Current().ForkIn(c.network.Epoch(slot))
	return c.publishEverywhere(ctx, root, func(ctx context.Context, n *node) (auction.Verdict, string) {
		verdict, detail := n.give(ctx, fork, root, block)
		if verdict == auction.Held {
			n.took.Store(&holding{root, time.Now()})
		}
		return verdict, detail
	})
}

// give returns Held if the node has a Gloas block, and has not called it an equivocation.
func (n *node) give(ctx context.Context, fork eth.Fork, root auction.Hash, block []byte) (auction.Verdict, string) {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	if problem := n.whyNotPublish(ctx); problem != "" {
		return auction.Unreachable, problem
	}
	verdict, detail := n.post(ctx, publishPath, sszHeader(fork), block, time.Now().Add(requestTimeout), func(answer *statusError) auction.Verdict {
		if answer.says(saysDuplicate) && !answer.says(saysEquivocation) && n.listed.Load().isFresh(root) {
			return auction.Held // a look-up would only say so again
		}
		return n.judge(ctx, root, answer)
	})
	if verdict == auction.Dropped {
		verdict = auction.Unproven // it had no payload
	}
	switch {
	case verdict == auction.Held && n.calledEquivocation(root):
		return auction.Unproven, detail // it may yet have the votes
	case verdict == auction.InvalidPayload || n.calledEquivocation(root):
		return auction.Rejected, detail // a block holds only its parent's payload to account
	case verdict.IsPublic() || verdict == auction.Unproven && n.imports(ctx, root):
		return auction.Held, ""
	}
	return verdict, detail
}

func (n *node) imports(ctx context.Context, root auction.Hash) bool {
	ctx, cancel := context.WithTimeout(ctx, importPatience)
	defer cancel()
	for wait.For(ctx, importPoll) {
		if n.holds(ctx, root) {
			return true
		}
	}
	return false
}

func (n *node) holds(ctx context.Context, root auction.Hash) bool {
	held, err := n.header(ctx, root.String())
	return err == nil && held.root == root
}

func (n *node) tookEnvelope(root auction.Hash) bool {
	return n.answers.to(root).verdict.IsPublic()
}

// PublishEnvelope is Publish for Gloas: it gives the block, and then the envelope's SSZ contents, to each node that has yet to
// take those. A node is sent them only if it holds the block within a time. If the block has the votes, it no longer matters what a node called it.
func (c *Client) PublishEnvelope(ctx context.Context, block *eth.SignedBlock, contents []byte, within time.Duration, voted bool) (verdict auction.Verdict, detail string) {
	by := time.Now().Add(within)
	return c.publishPayload(ctx, block.Root, func(ctx context.Context, n *node) (auction.Verdict, string) {
		if n.tookEnvelope(block.Root) {
			return auction.Unreachable, "it has the envelope already"
		}
		if !n.hasJustTaken(block.Root) && (!voted || !n.hasJustShown(block.Root)) {
			if verdict, detail := n.give(ctx, block.Fork, block.Root, block.SSZ()); verdict != auction.Held && (verdict == auction.Unreachable || !voted || !n.holds(ctx, block.Root)) {
				return verdict, detail
			}
		}
		if time.Now().After(by) {
			return auction.Unreachable, "it took the block too late for an envelope"
		}
		verdict, detail := n.postEnvelope(ctx, block, contents, by, "consensus_and_equivocation")
		// A node that has seen a rival refuses for good, and the stake pays for a block that stays without its envelope.
		if verdict == auction.Rejected && voted && n.isUnbeatable(ctx, block) && !time.Now().After(by) {
			return n.postEnvelope(ctx, block, contents, by, "consensus")
		}
		return verdict, detail
	})
}

// hasJustShown reports whether a node that is known to validate has shown a block since it was last tried with the envelope.
// Giving it the block again takes up to three requests, for which a slow node has no time after the votes.
func (n *node) hasJustShown(root auction.Hash) bool {
	shown := n.shown.Swap(nil)
	return shown != nil && *shown == root && n.isKnownFit()
}

// holding is when a node last proved to hold a block.
type holding struct {
	root auction.Hash
	at   time.Time
}

func (t *holding) isFresh(root auction.Hash) bool {
	return t != nil && t.root == root && time.Since(t.at) < auction.DeliveryTime
}

// hasJustTaken reports whether the node has just passed a block from this relay. That spares the first envelope two requests.
func (n *node) hasJustTaken(root auction.Hash) bool {
	return n.took.Swap(nil).isFresh(root) && !n.calledEquivocation(root) && n.isKnownFit() && !n.outdated.Load()
}

func (n *node) isKnownFit() bool {
	return n.isKnownSafe() && !n.losesQueries.Load() && !n.peerless.Load()
}

// isUnbeatable reports whether no rival can displace a block, and so leave its payload revealed for nothing.
func (n *node) isUnbeatable(ctx context.Context, block *eth.SignedBlock) bool {
	ctx, cancel := context.WithTimeout(ctx, lookTimeout)
	defer cancel()
	sure, _ := n.hasVotes(ctx, ballot{voteData{block.Slot, common.Hash(block.Root)}, block.Fork >= eth.Izar}, unbeatable) // the caller tries again
	return sure
}

func (n *node) postEnvelope(ctx context.Context, block *eth.SignedBlock, contents []byte, by time.Time, validation string) (auction.Verdict, string) {
	header, p := sszHeader(block.Fork), payloadOf{root: block.Root, enveloped: true}
	header.Set("Eth-Blob-Data-Included", "true")
	return n.handOver(ctx, p, func(ctx context.Context) (auction.Verdict, string) {
		return n.post(ctx, envelopesPath+"?broadcast_validation="+validation, header, contents, by, func(answer *statusError) auction.Verdict {
			return n.judgeEnvelope(ctx, p, answer)
		})
	})
}

// judgeEnvelope reads any answer but a bare 200. It may only mean that another relay's copy came first.
func (n *node) judgeEnvelope(ctx context.Context, p payloadOf, answer *statusError) auction.Verdict {
	switch {
	case answer.refuses() && answer.says(saysEquivocation):
		return auction.Rejected
	case answer.blamesPayload():
		return auction.InvalidPayload
	case answer.status == http.StatusAccepted && answer.says(saysBroadcast):
		return auction.Relayed
	}
	taken := answer.status == http.StatusAccepted && answer.message == "" || answer.says(saysNotAdded) || answer.says(saysDuplicate)
	found, err := n.findPayload(ctx, p, false)
	switch {
	case err == nil:
		return max(found, auction.Relayed)
	case taken && isAbsence(err):
		return auction.Dropped
	}
	return answer.unconfirmed(err)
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

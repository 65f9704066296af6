package beacon

import (
	"context"
	"errors"
	"io"
	"net/http"
	"regexp"
	"time"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
)

// executionPatience is how long a node that has answered 200 may lack the payload before that is held against it.
const executionPatience = time.Second

// Examine reports what the nodes have made of the payload of a slot's block: Broadcast or Held if one has imported it, Unproven
// if one has it in hand, and otherwise what they answered when they were given it. final is set as the slot ends.
// It reports within lookTimeout, and once more if a slower node turns out to have imported it.
func (c *Client) Examine(slot auction.Slot, root auction.Hash, final bool, report func(auction.Verdict)) {
	ctx, cancel := context.WithTimeout(context.Background(), requestTimeout)
	defer cancel()
	verdicts := make(chan auction.Verdict, len(c.feeds))
	for _, f := range c.feeds {
		go func() { verdicts <- f.node.examine(ctx, payloadOf{root, c.network.InGloas(slot)}, final) }()
	}
	var verdict auction.Verdict
	patience := time.After(lookTimeout)
	for awaited := len(c.feeds); awaited > 0 && verdict != auction.Broadcast; {
		select {
		case v := <-verdicts:
			verdict, awaited = max(verdict, v), awaited-1
		case <-patience:
			patience = nil
			report(verdict)
		}
	}
	if patience != nil || verdict.IsImported() || len(c.feeds) == 1 {
		report(verdict)
	}
}

// payloadOf names the payload of a beacon block.
type payloadOf struct {
	root auction.Hash
	// enveloped is set from Gloas on.
	enveloped bool
}

// examine counts a node's lack of a payload only if the node was given it, has done with it, and could have executed it.
func (n *node) examine(ctx context.Context, p payloadOf, final bool) auction.Verdict {
	// These come first, since an import may end during the look-up.
	working, said := n.isWorkingOn(p.root), n.answers.to(p.root)
	verdict, err := n.findPayload(ctx, p, final)
	switch {
	case err == nil && verdict == auction.Rejected && said.verdict == auction.InvalidPayload:
		return auction.InvalidPayload
	case err == nil:
		return verdict
	case working || said.verdict == auction.Relayed && time.Since(said.at) < executionPatience:
		return auction.Unproven
	case said.verdict == auction.Rejected:
		return auction.Rejected
	case said.verdict == auction.Unreachable || !isAbsence(err) || !n.canExecute(ctx):
		return auction.Unreachable
	case said.verdict == auction.Relayed:
		return auction.Dropped
	}
	return said.verdict
}

// isAbsence tells a node's own 404 from that of a proxy that does not know the path.
func isAbsence(err error) bool {
	answer, ok := errors.AsType[*statusError](err)
	return ok && answer.status == http.StatusNotFound && answer.wellFormed
}

// canExecute is false of a node whose engine is behind or away, and of one with no peers to give it blobs.
func (n *node) canExecute(ctx context.Context) bool {
	state, err := n.syncState(ctx)
	return err == nil && state == syncState{} && !n.peerless.Load()
}

// findPayload fails unless the node has the payload, executed or not.
func (n *node) findPayload(ctx context.Context, p payloadOf, final bool) (auction.Verdict, error) {
	if p.enveloped {
		if err := n.findEnvelope(ctx, p.root); err != nil {
			return auction.Unreachable, err
		}
		// These two show an envelope while their engines run it, and delete it if it fails.
		if !final && (n.mayBe("prysm") || n.mayBe("grandine")) {
			return auction.Unproven, nil
		}
	}
	switch held, err := n.header(ctx, p.root.String()); {
	case err != nil && p.enveloped:
		return auction.Unproven, nil
	case err != nil:
		return auction.Unreachable, err
	case held.root != p.root:
		return auction.Unreachable, errors.New("the reply is not the block's header")
	case held.optimistic, p.enveloped && !n.hasExecuted(ctx, p.root):
		return auction.Unproven, nil
	case p.enveloped && !n.peerless.Load() || n.provesPublic(held):
		return auction.Broadcast, nil
	case !p.enveloped && !held.canonical && n.mayBe("grandine"):
		return auction.Rejected, nil // it shows an invalid block just as it does an orphan
	}
	return auction.Held, nil
}

var saysOptimistic = regexp.MustCompile(`"execution_optimistic"\s*:\s*true`)

// hasExecuted is for Gloas, where a header's flag is about the payload that its block builds on. The envelope's own flag is only in its JSON,
// and Teku leaves it out, so the head's must agree. The envelope comes last, since a node that drops it is no longer optimistic.
func (n *node) hasExecuted(ctx context.Context, root auction.Hash) bool {
	if state, err := n.syncState(ctx); err != nil || state.Optimistic {
		return false
	}
	envelope, err := n.open(ctx, http.MethodGet, envelopesPath+"/"+root.String(), http.Header{"Accept": {"application/json"}}, nil)
	if err != nil {
		return false
	}
	defer envelope.Close()
	head, err := io.ReadAll(io.LimitReader(envelope, envelopeHead))
	return err == nil && !saysOptimistic.Match(head)
}

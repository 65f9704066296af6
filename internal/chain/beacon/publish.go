package beacon

import (
	"bytes"
	"context"
	"errors"
	"net/http"
	"strings"

	"github.com/tollgate-relay/tollgate/internal/chain/eth"
	"github.com/tollgate-relay/tollgate/internal/core/auction"
)

// Anything laxer would let a proposer get an invalid or rival block's payload revealed.
const publishPath = "/eth/v2/beacon/blocks?broadcast_validation=consensus_and_equivocation"

// ErrNoValidation is the problem of a node that ignores broadcast_validation.
var ErrNoValidation = errors.New("it is Caplin, which broadcasts blocks without validating them, so an invalid block could expose a payload")

// AllowUnsafePublishing lets the client use nodes that have ErrNoValidation.
// It must come before any call to Follow or Publish.
func (c *Client) AllowUnsafePublishing() {
	for _, f := range c.feeds {
		f.node.unsafe = true
	}
}

// checkValidates goes by the client's name, since a node that fails a trial has broadcast the trial block.
func (n *node) checkValidates(ctx context.Context) error {
	if n.unsafe {
		return nil
	}
	var client struct{ Version string }
	err := n.get(ctx, "/eth/v1/node/version", &client)
	if err == nil && strings.HasPrefix(strings.ToLower(client.Version), "caplin") {
		err = ErrNoValidation
	}
	n.validates.Store(err == nil)
	return err
}

// Publish sends a block's SSZ contents to every node, and returns as soon as one
// has broadcast it. The sending outlives ctx. The detail explains any other verdict.
func (c *Client) Publish(ctx context.Context, fork eth.Fork, root auction.Hash, contents []byte) (verdict auction.Verdict, detail string) {
	type answer struct {
		verdict auction.Verdict
		detail  string
	}
	answers := make(chan answer, len(c.feeds))
	for _, f := range c.feeds {
		go func() {
			verdict, detail := f.node.publish(context.WithoutCancel(ctx), fork, root, contents)
			answers <- answer{verdict, f.node.name + ": " + detail}
		}()
	}
	var details []string
	for range c.feeds {
		select {
		case a := <-answers:
			if a.verdict == auction.Broadcast {
				return auction.Broadcast, ""
			}
			verdict, details = max(verdict, a.verdict), append(details, a.detail)
		case <-ctx.Done():
			return verdict, strings.Join(append(details, ctx.Err().Error()), "; ")
		}
	}
	return verdict, strings.Join(details, "; ")
}

func (n *node) publish(ctx context.Context, fork eth.Fork, root auction.Hash, contents []byte) (auction.Verdict, string) {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	if !n.validates.Load() {
		if err := n.checkValidates(ctx); err != nil {
			return auction.Unreachable, err.Error()
		}
	}
	header := http.Header{"Content-Type": {"application/octet-stream"}, "Eth-Consensus-Version": {fork.String()}}
	response, err := n.open(ctx, http.MethodPost, publishPath, header, bytes.NewReader(contents))
	if err == nil {
		_ = response.Close()
		return auction.Broadcast, ""
	}
	if !hasStatus(err, http.StatusBadRequest) {
		return auction.Unreachable, err.Error()
	}
	// Some clients answer 400 to a block that another relay gave them first.
	held, lookupErr := n.header(ctx, root.String())
	switch {
	case lookupErr == nil && held.root == root && !held.optimistic:
		return auction.Broadcast, ""
	case hasStatus(lookupErr, http.StatusNotFound) && !callsItDuplicate(err):
		return auction.Rejected, err.Error()
	default:
		return auction.Unreachable, err.Error() + ", and it could not say whether it has the block"
	}
}

// callsItDuplicate spots a node that is still importing another relay's copy.
func callsItDuplicate(err error) bool {
	words := strings.ToLower(err.Error())
	return strings.Contains(words, "duplicate") || strings.Contains(words, "already")
}

func hasStatus(err error, status int) bool {
	answer, ok := errors.AsType[*statusError](err)
	return ok && answer.status == status
}

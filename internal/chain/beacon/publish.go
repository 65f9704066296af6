package beacon

import (
	"bytes"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"regexp"
	"slices"
	"strings"
	"time"

	"github.com/tollgate-relay/tollgate/internal/chain/eth"
	"github.com/tollgate-relay/tollgate/internal/core/auction"
)

// Anything laxer would let a proposer get an invalid or rival block's payload revealed.
const publishPath = "/eth/v2/beacon/blocks?broadcast_validation=consensus_and_equivocation"

// blamePatience is how long the other nodes have to contradict one that blames the payload. One of them may be hung.
const blamePatience = 750 * time.Millisecond

// Publish sends a block's SSZ contents to every node, and returns as soon as one
// proves it valid and public. The sending outlives ctx. The detail explains any other verdict.
func (c *Client) Publish(ctx context.Context, fork eth.Fork, root auction.Hash, contents []byte) (verdict auction.Verdict, detail string) {
	shows := func(ctx context.Context, n *node) bool {
		held, err := n.header(ctx, root.String())
		return err == nil && held.root == root && n.provesPublic(held)
	}
	return c.publishPayload(ctx, root, shows, func(ctx context.Context, n *node) (auction.Verdict, string) {
		verdict, detail := n.publish(ctx, fork, root, contents)
		if verdict == auction.Held {
			verdict = auction.Unproven
		}
		return verdict, detail
	})
}

// address matches a URL or an IP address, such as a node quotes for its execution client, or a proxy for the node.
var address = regexp.MustCompile(`\w+://[^\s"]+|\d+(\.\d+){3}(:\d+)?|\[[\da-f]*:[\da-f:]+\](:\d+)?`)

func (c *Client) publishEverywhere(ctx context.Context, publish func(context.Context, *node) (auction.Verdict, string)) (verdict auction.Verdict, detail string) {
	type answer struct {
		from    *feed
		verdict auction.Verdict
		detail  string
	}
	answers := make(chan answer, len(c.feeds))
	for i, f := range c.feeds {
		go func() {
			verdict, detail := publish(context.WithoutCancel(ctx), f.node)
			// The detail may reach the proposer, so it gives a node's place in the config and not its address.
			answers <- answer{f, verdict, fmt.Sprintf("node %d: %s", i+1, address.ReplaceAllString(detail, "(an address)"))}
		}()
	}
	var details []string
	var impatient, recheck <-chan time.Time
	for awaited := slices.Clone(c.feeds); len(awaited) > 0; {
		if verdict == auction.Rejected || verdict == auction.Unproven {
			recheck = time.After(importPoll)
		}
		select {
		case <-recheck:
			// The nodes that have answered may vouch at the next try, which must not wait for a frozen one.
			if !slices.ContainsFunc(awaited, func(f *feed) bool { return !f.node.frozen.Load() }) {
				return max(verdict, auction.Unproven), strings.Join(append(details, "a node is not answering"), "; ")
			}
		case a := <-answers:
			awaited = slices.DeleteFunc(awaited, func(f *feed) bool { return f == a.from })
			if a.verdict == auction.Broadcast || a.verdict == auction.Held {
				return a.verdict, ""
			} else if (a.verdict == auction.InvalidPayload || a.verdict == auction.Dropped) && impatient == nil {
				impatient = time.After(blamePatience)
			}
			verdict, details = max(verdict, a.verdict), append(details, a.detail)
		case <-impatient:
			return verdict, strings.Join(details, "; ")
		case <-ctx.Done(): // a node that is still at work may yet broadcast it
			return max(verdict, auction.Unproven), strings.Join(append(details, ctx.Err().Error()), "; ")
		}
	}
	return verdict, strings.Join(details, "; ")
}

func (n *node) publish(ctx context.Context, fork eth.Fork, root auction.Hash, contents []byte) (auction.Verdict, string) {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	if n.losesQueries.Load() && !n.unsafe {
		return auction.Unreachable, errLosesQueries.Error()
	}
	if client := n.client.Load(); client == nil || n.whyUnsafe(*client) != nil {
		asked := time.Now()
		if err := n.checkValidates(ctx); err != nil {
			return auction.Unreachable, whyUnreachable(err)
		} else if time.Since(asked) > retryDelay && !n.unsafe {
			return auction.Unreachable, "it was slow to say which client it is" // the block may be late by now
		}
	}
	return n.post(ctx, publishPath, sszHeader(fork), contents, func(answer *statusError) auction.Verdict { return n.judge(ctx, root, answer) })
}

// whyUnreachable leaves out the host names that these errors quote.
func whyUnreachable(err error) string {
	if _, failed := errors.AsType[*net.OpError](err); failed {
		return "it cannot be reached"
	}
	if _, failed := errors.AsType[*tls.CertificateVerificationError](err); failed {
		return "its certificate is not trusted"
	}
	return err.Error()
}

func sszHeader(fork eth.Fork) http.Header {
	return http.Header{"Content-Type": {sszType}, "Eth-Consensus-Version": {fork.String()}}
}

// post takes a bare 200 as proof that the body is valid and public, and leaves other answers to judge.
func (n *node) post(ctx context.Context, path string, header http.Header, body []byte, judge func(*statusError) auction.Verdict) (auction.Verdict, string) {
	response, err := n.open(ctx, http.MethodPost, path, header, bytes.NewReader(body))
	if err == nil {
		defer response.Close()
		if text, unread := io.ReadAll(io.LimitReader(response, maxErrorSize)); unread == nil && isBare(text) {
			return auction.Broadcast, ""
		}
		err = &statusError{status: http.StatusOK, message: "a page that may be a proxy's"}
	}
	answer, ok := errors.AsType[*statusError](err)
	if !ok {
		return auction.Unreachable, whyUnreachable(err)
	}
	return judge(answer), err.Error()
}

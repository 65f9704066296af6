package beacon

import (
	"cmp"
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

const (
	// publishTimeout is longer than a node waits for its engine, so that a slow one's answer is heard.
	publishTimeout = 12 * time.Second
	// hungAfter is how long the answers so far wait for nodes that are not at work on the payload.
	hungAfter = 750 * time.Millisecond
	// confirmPatience is how long the news of a publication waits for the node to show the payload. Examine finds it otherwise.
	confirmPatience = 50 * time.Millisecond
)

// Publish sends a block's SSZ contents to every node, and returns as soon as one
// has validated it and made it public. The sending outlives ctx, but no byte leaves after a time. The detail explains any other verdict.
func (c *Client) Publish(ctx context.Context, fork eth.Fork, root auction.Hash, contents []byte, within time.Duration) (verdict auction.Verdict, detail string) {
	by := time.Now().Add(within)
	return c.publishPayload(ctx, root, func(ctx context.Context, n *node) (auction.Verdict, string) {
		if problem := n.whyNotPublish(ctx); problem != "" {
			return auction.Unreachable, problem
		}
		return n.handOver(ctx, payloadOf{root: root}, func(ctx context.Context) (auction.Verdict, string) {
			return n.post(ctx, publishPath, sszHeader(fork), contents, by, func(answer *statusError) auction.Verdict { return n.judge(ctx, root, answer) })
		})
	})
}

// publishPayload is publishEverywhere, and also counts an answer that came too late for an earlier try.
func (c *Client) publishPayload(ctx context.Context, root auction.Hash, publish func(context.Context, *node) (auction.Verdict, string)) (auction.Verdict, string) {
	verdict, detail := c.publishEverywhere(ctx, root, publish)
	for _, f := range c.feeds {
		if said := f.node.answers.to(root).verdict; said.IsPublic() {
			verdict, detail = max(verdict, said), ""
		} else if f.node.isWorkingOn(root) {
			verdict = max(verdict, auction.Unproven)
		}
	}
	return verdict, detail
}

// handOver has post give the node a payload, and remembers the answer.
func (n *node) handOver(ctx context.Context, p payloadOf, post func(context.Context) (auction.Verdict, string)) (verdict auction.Verdict, detail string) {
	ctx, cancel := context.WithTimeout(ctx, publishTimeout)
	defer cancel()
	answered := n.answers.await(p.root)
	defer func() { answered(verdict) }()
	switch verdict, detail = post(ctx); verdict {
	case auction.Held:
		verdict = auction.Unproven
	case auction.Unproven, auction.Dropped, auction.Rejected:
		if n.answers.to(p.root).verdict == auction.InvalidPayload {
			verdict, detail = auction.InvalidPayload, "its execution engine has refused the payload"
		}
	case auction.Relayed:
		ctx, cancel := context.WithTimeout(ctx, confirmPatience)
		defer cancel()
		if found, _ := n.findPayload(ctx, p, false); found.IsImported() {
			verdict = auction.Broadcast
		}
	}
	return verdict, detail
}

// address matches a URL or an IP address, such as a node quotes for its execution client, or a proxy for the node.
var address = regexp.MustCompile(`\w+://[^\s"]+|\d+(\.\d+){3}(:\d+)?|\[[\da-f]*:[\da-f:]+\](:\d+)?`)

func (c *Client) publishEverywhere(ctx context.Context, root auction.Hash, publish func(context.Context, *node) (auction.Verdict, string)) (verdict auction.Verdict, detail string) {
	type reply struct {
		from    *feed
		verdict auction.Verdict
		detail  string
	}
	answers := make(chan reply, len(c.feeds))
	for i, f := range c.feeds {
		go func() {
			verdict, detail := publish(context.WithoutCancel(ctx), f.node)
			// The detail may reach the proposer, so it gives a node's place in the config and not its address.
			answers <- reply{f, verdict, fmt.Sprintf("node %d: %s", i+1, address.ReplaceAllString(detail, "(an address)"))}
		}()
	}
	var details []string
	var recheck <-chan time.Time
	start := time.Now()
	for awaited := slices.Clone(c.feeds); len(awaited) > 0; {
		if verdict != auction.Unreachable {
			recheck = time.After(importPoll)
		}
		select {
		case <-recheck:
			// The nodes that have answered may vouch at the next try, which must not wait for a frozen one.
			blamed := verdict == auction.InvalidPayload || verdict == auction.Dropped
			mayAnswer := func(f *feed) bool {
				if blamed {
					return time.Since(start) < hungAfter || f.node.isWorkingOn(root)
				}
				return !f.node.frozen.Load()
			}
			if !slices.ContainsFunc(awaited, mayAnswer) {
				if !blamed {
					verdict = auction.Unproven
				}
				return verdict, strings.Join(append(details, "a node is not answering"), "; ")
			}
		case a := <-answers:
			awaited = slices.DeleteFunc(awaited, func(f *feed) bool { return f == a.from })
			if a.verdict >= auction.Held {
				return a.verdict, ""
			}
			verdict, details = max(verdict, a.verdict), append(details, a.detail)
		case <-ctx.Done(): // a node that is still at work may yet broadcast it
			return auction.Unproven, strings.Join(append(details, ctx.Err().Error()), "; ")
		}
	}
	return verdict, strings.Join(details, "; ")
}

// whyNotPublish is empty for a node that may be sent a block.
func (n *node) whyNotPublish(ctx context.Context) string {
	switch {
	case n.losesQueries.Load() && !n.unsafe:
		return errLosesQueries.Error()
	case n.peerless.Load():
		return errNoPeers.Error()
	case n.outdated.Load():
		return "its spec lacks a consensus rule that most voters' nodes have: upgrade it"
	}
	if !n.isKnownSafe() {
		asked := time.Now()
		if err := n.checkValidates(ctx); err != nil {
			return whyUnreachable(err)
		} else if time.Since(asked) > retryDelay && !n.unsafe {
			return "it was slow to say which client it is" // the block may be late by now
		}
	}
	return ""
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

// post takes a bare 200 as proof that the body has passed consensus's checks and is public, and leaves other answers to judge.
func (n *node) post(ctx context.Context, path string, header http.Header, body []byte, by time.Time, judge func(*statusError) auction.Verdict) (auction.Verdict, string) {
	err := n.postBy(ctx, path, header, body, by)
	if err == nil {
		return auction.Relayed, ""
	}
	answer, ok := errors.AsType[*statusError](err)
	if !ok {
		return auction.Unreachable, whyUnreachable(err)
	}
	return judge(answer), err.Error()
}

// postBy returns nil only for a bare 200.
func (n *node) postBy(ctx context.Context, path string, header http.Header, body []byte, by time.Time) error {
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, n.base+path, nil)
	if err != nil || time.Now().After(by) {
		return cmp.Or(err, errTooLate)
	}
	request.Header, request.ContentLength = header, int64(len(body))
	request, done := (&departure{by: by}).guard(request, body)
	defer done()
	response, err := do(n.http, request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if text, unread := io.ReadAll(io.LimitReader(response.Body, maxErrorSize)); unread != nil || !isBare(text) {
		return &statusError{status: http.StatusOK, message: "a page that may be a proxy's"}
	}
	return nil
}

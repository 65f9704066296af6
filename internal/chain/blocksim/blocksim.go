// Package blocksim has an execution node run a builder's block, which is the
// only proof that the block is valid and pays what the bid claims.
package blocksim

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/tollgate-relay/tollgate/internal/chain/eth"
	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/payload"
)

const (
	// timeout holds if the caller's deadline is later.
	timeout      = 3 * time.Second
	maxCalls     = 16
	maxReplySize = 64 << 10
)

var methods = map[eth.Fork]string{
	eth.Electra: "flashbots_validateBuilderSubmissionV4",
	eth.Fulu:    "flashbots_validateBuilderSubmissionV5",
}

// Simulator is a set of nodes that simulate blocks. It is safe for concurrent use.
type Simulator struct {
	urls []string
	// current is the node in use, modulo their number. A failure moves it on.
	current atomic.Uint32
	calls   chan struct{}
	http    *http.Client
}

// New returns a simulator that uses the first node until it fails, then the next.
func New(urls ...string) *Simulator {
	transport := &http.Transport{MaxIdleConnsPerHost: maxCalls, IdleConnTimeout: time.Minute}
	return &Simulator{urls: urls, calls: make(chan struct{}, maxCalls), http: &http.Client{Transport: transport}}
}

// Validate returns nil only if a node ran the block and found it good. A block
// found bad is refused as SimulationFailed. No answer in time is Unavailable,
// since builders give up the slot when they read "simulation failed".
func (s *Simulator) Validate(ctx context.Context, fork eth.Fork, p payload.Payload, attributes *eth.Attributes, registeredGasLimit uint64) error {
	select {
	case s.calls <- struct{}{}:
		defer func() { <-s.calls }()
	default:
		return auction.Refuse(auction.Overloaded, "the block simulator is busy")
	}
	request, err := encodeRequest(fork, p, attributes, registeredGasLimit)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()

	err = errors.New("none is configured")
	for range s.urls {
		current := s.current.Load()
		err = s.call(ctx, s.urls[int(current)%len(s.urls)], request)
		if _, isVerdict := errors.AsType[*auction.Refusal](err); err == nil || isVerdict {
			return err
		}
		if !errors.Is(ctx.Err(), context.Canceled) {
			s.current.CompareAndSwap(current, current+1)
		}
		if ctx.Err() != nil {
			break
		}
	}
	return auction.Refuse(auction.Unavailable, "no verdict from the block simulator: %v", err)
}

// body is a request that can be read any number of times.
type body struct {
	size int
	open func() io.Reader
}

func textBody(text string) body {
	return body{size: len(text), open: func() io.Reader { return strings.NewReader(text) }}
}

// encodeRequest splices two members into the submission's JSON, which is
// megabytes of hex and too costly to decode and encode again.
func encodeRequest(fork eth.Fork, p payload.Payload, attributes *eth.Attributes, gasLimit uint64) (body, error) {
	submission, err := eth.SubmissionJSON(fork, p)
	if err != nil {
		return body{}, err
	}
	_, _ = io.CopyN(io.Discard, submission, int64(len("{")))
	const closing = "]}"
	opening := fmt.Sprintf(`{"jsonrpc":"2.0","id":1,"method":%q,"params":[{"registered_gas_limit":"%d","parent_beacon_block_root":"%s",`,
		methods[fork], gasLimit, attributes.ParentRoot)
	return body{size: len(opening) + submission.Len() + len(closing), open: func() io.Reader {
		return io.MultiReader(strings.NewReader(opening), submission.Clone(), strings.NewReader(closing))
	}}, nil
}

// call returns a Refusal if the node judged the block bad, and another error
// if it did not judge it.
func (s *Simulator) call(ctx context.Context, address string, b body) error {
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, address, b.open())
	if err != nil {
		return errors.New("its URL is malformed")
	}
	request.ContentLength = int64(b.size)
	request.GetBody = func() (io.ReadCloser, error) { return io.NopCloser(b.open()), nil }
	request.Header.Set("Content-Type", "application/json")
	response, err := s.http.Do(request)
	if withURL, ok := errors.AsType[*url.Error](err); ok && withURL.Timeout() {
		return errors.New("it timed out")
	} else if err != nil {
		// Builders read this error, and the details would show them the node's address.
		return errors.New("it cannot be reached")
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return fmt.Errorf("it answered with status %d", response.StatusCode)
	}
	return readVerdict(io.LimitReader(response.Body, maxReplySize))
}

func readVerdict(body io.Reader) error {
	var reply struct {
		Version string          `json:"jsonrpc"`
		Result  json.RawMessage `json:"result"` // "null" for a valid block
		Error   *rpcError       `json:"error"`
	}
	switch err := json.NewDecoder(body).Decode(&reply); {
	case err != nil || reply.Version != "2.0" || reply.Result == nil && reply.Error == nil:
		return errors.New("its answer is not JSON-RPC")
	case reply.Error == nil:
		return nil
	case reply.Error.isNodesFault():
		return errors.New(reply.Error.Message)
	default:
		return auction.Refuse(auction.SimulationFailed, "simulation failed: %s", reply.Error.Message)
	}
}

type rpcError struct {
	Code    int    `json:"code"`
	Message string `json:"message"`
}

// nodeSymptoms are what geth and reth say when they are behind, busy or broken.
// Both use the same codes for these as for an invalid block.
var nodeSymptoms = []string{
	"unknown ancestor", "missing trie node", "parent block not found", "no state found", "database",
	"block is too old", "block requires a reorg", "block already known", "timeout", "timed out",
}

// isNodesFault tells the errors that say nothing about the block.
func (e *rpcError) isNodesFault() bool {
	const parseError, invalidRequest, methodNotFound = -32700, -32600, -32601
	// Servers keep this range for their own limits: too busy, too slow, too large.
	overLimit := e.Code >= -32099 && e.Code <= -32001
	message := strings.ToLower(e.Message)
	return overLimit || e.Code == parseError || e.Code == invalidRequest || e.Code == methodNotFound ||
		slices.ContainsFunc(nodeSymptoms, func(symptom string) bool { return strings.Contains(message, symptom) })
}

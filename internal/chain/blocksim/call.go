package blocksim

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"strings"

	"github.com/tollgate-relay/tollgate/internal/chain/eth"
)

const maxReplySize = 64 << 10

// body is a request that can be read any number of times.
type body struct {
	size int
	open func() io.Reader
	// A node must know these to judge the block in it.
	fork    eth.Fork
	upgrade Upgrade
	// form is the fork whose lists of requests it has. earlier is the same block in each older form that can hold it.
	form    eth.Fork
	earlier []body
}

func textBody(text string) body {
	return body{size: len(text), open: func() io.Reader { return strings.NewReader(text) }}
}

// encodeRequest splices two members into the submission's JSON, which is
// megabytes of hex and too costly to decode and encode again.
func encodeRequest(block Block) (body, error) {
	submission, err := eth.SimulationJSON(block.Fork, block.Payload, block.Wallet)
	if err != nil {
		return body{}, err
	}
	_, _ = io.CopyN(io.Discard, submission, int64(len("{")))
	const closing = "]}"
	opening := fmt.Sprintf(`{"jsonrpc":"2.0","id":1,"method":%q,"params":[{"registered_gas_limit":"%d","parent_beacon_block_root":"%s",`,
		block.Fork.ValidationMethod(), block.RegisteredGasLimit, block.ParentRoot)
	wrap := func(text *eth.JSONText) body {
		return body{fork: block.Fork, form: text.Form(), upgrade: block.Upgrade, size: len(opening) + text.Len() + len(closing), open: func() io.Reader {
			return io.MultiReader(strings.NewReader(opening), text.Clone(), strings.NewReader(closing))
		}}
	}
	request := wrap(submission)
	for _, shorter := range submission.EarlierForms() {
		request.earlier = append(request.earlier, wrap(shorter))
	}
	return request, nil
}

// call returns an *rpcError if the node answered with one.
func (s *Simulator) call(ctx context.Context, address string, b body) error {
	result, err := s.ask(ctx, address, b)
	if err == nil && !isPass(result) {
		return errors.New("its result is not one that reth or geth gives for a valid block")
	}
	return err
}

func (s *Simulator) ask(ctx context.Context, address string, b body) (json.RawMessage, error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, address, b.open())
	if err != nil {
		return nil, errors.New("its URL is malformed")
	}
	request.ContentLength = int64(b.size)
	request.GetBody = func() (io.ReadCloser, error) { return io.NopCloser(b.open()), nil }
	request.Header.Set("Content-Type", "application/json")
	response, err := s.http.Do(request)
	if withURL, ok := errors.AsType[*url.Error](err); ok && withURL.Timeout() {
		return nil, errors.New("it timed out")
	} else if err != nil {
		// Builders read this error, and the details would show them the node's address.
		return nil, errors.New("it cannot be reached")
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return nil, fmt.Errorf("it answered with status %d", response.StatusCode)
	}
	return readReply(io.LimitReader(response.Body, maxReplySize))
}

func readReply(body io.Reader) (json.RawMessage, error) {
	var reply struct {
		Version string          `json:"jsonrpc"`
		Result  json.RawMessage `json:"result"`
		Error   *rpcError       `json:"error"`
	}
	switch err := json.NewDecoder(body).Decode(&reply); {
	case err != nil || reply.Version != "2.0" || reply.Result == nil && reply.Error == nil:
		return nil, errors.New("its answer is not JSON-RPC")
	case reply.Error != nil:
		return nil, reply.Error
	}
	return reply.Result, nil
}

// isPass takes null, or the block's value, which some builds of geth give.
func isPass(result json.RawMessage) bool {
	var members map[string]json.RawMessage
	return json.Unmarshal(result, &members) == nil && (members == nil || len(members) == 1 && members["block_value"] != nil)
}

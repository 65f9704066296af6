package chain

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"io"
	"net"
	"net/http"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/ethereum/go-ethereum/common/hexutil"

	"github.com/tollgate-relay/tollgate/internal/chain/eth"
	"github.com/tollgate-relay/tollgate/internal/core/auction"
)

// InvalidExtraData at the start of a payload's extra data stands for a flaw that
// only execution can find, such as a missing payment.
const InvalidExtraData = "invalid"

// Simulator stands in for an execution node that simulates blocks. It passes
// each one after a delay, unless it is marked with InvalidExtraData.
type Simulator struct {
	Delay time.Duration
	// Capacity, if set, limits how many blocks take only that long.
	Capacity *Capacity
	// Network, if set, returns the chain whose forks it gives for eth_config, or nil if there is none yet.
	Network func() *eth.Network
	// Plan, if set, returns the chain whose balances it gives for eth_getBalance, or nil if there is none yet.
	Plan func() *Plan
	// Lists is how many lists of requests it knows. Zero is reth's five.
	Lists int
}

// requestLists are in the order in which forks added them.
var requestLists = []string{
	"deposits", "withdrawals", "consolidations", "builder_deposits", "builder_exits", "validator_pq_registrations", "builder_pq_registrations",
	"legacy_builder_deposits", "validator_deposits",
}

// unknownList returns a list that the method's type lacks. reth refuses a call for one, even if it is empty.
func (s Simulator) unknownList(method string, requests map[string]json.RawMessage) string {
	known := requestLists[:3]
	if method == eth.Gloas.ValidationMethod() {
		known = requestLists[:cmp.Or(s.Lists, eth.Gloas.RequestLists())]
	}
	for name := range requests {
		if !slices.Contains(known, name) {
			return name
		}
	}
	return ""
}

// Serve answers on a listener until ctx ends.
func (s Simulator) Serve(ctx context.Context, listener net.Listener) error {
	return Serve(ctx, listener, s)
}

func (s Simulator) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	began := time.Now()
	var call struct {
		ID     json.RawMessage
		Method string
		Params []struct {
			GasLimit   uint64        `json:"registered_gas_limit,string"`
			ParentRoot hexutil.Bytes `json:"parent_beacon_block_root"`
			Execution  struct {
				ExtraData hexutil.Bytes `json:"extra_data"`
			} `json:"execution_payload"`
			Requests map[string]json.RawMessage `json:"execution_requests"`
		}
	}
	outline, err := withoutLongStrings(http.MaxBytesReader(w, r.Body, 2*maxRequestSize))
	if err == nil {
		err = json.Unmarshal(outline, &call)
	}
	if call.Method == "eth_getBalance" && s.Plan != nil && s.Plan() != nil {
		if node := s.Plan().executionNode(); node != nil {
			r.Body = io.NopCloser(bytes.NewReader(outline))
			node.ServeHTTP(w, r)
			return
		}
	}
	capacity := s.Capacity
	if len(call.Params) == 0 {
		capacity = nil // a ping takes none
	}
	select {
	case <-capacity.start(s.Delay - time.Since(began)): // the delay includes decoding, as a real node's time does
	case <-r.Context().Done():
		return
	}
	reply := object{"jsonrpc": "2.0", "id": call.ID}
	switch {
	case err != nil:
		reply["error"] = object{"code": -32700, "message": err.Error()}
	case call.Method == "eth_config" && s.Network != nil && s.Network() != nil:
		reply["result"] = forkTimes(s.Network())
	case !strings.HasPrefix(call.Method, "flashbots_validateBuilderSubmissionV"):
		reply["error"] = object{"code": -32601, "message": "method not found"}
	case len(call.Params) != 1 || call.Params[0].GasLimit == 0 || len(call.Params[0].ParentRoot) == 0:
		reply["error"] = object{"code": -32602, "message": "invalid params"}
	case s.unknownList(call.Method, call.Params[0].Requests) != "":
		reply["error"] = object{"code": -32602, "message": "Invalid params", "data": "unknown field `" + s.unknownList(call.Method, call.Params[0].Requests) + "`"}
	case bytes.HasPrefix(call.Params[0].Execution.ExtraData, []byte(InvalidExtraData)):
		reply["error"] = object{"code": -32000, "message": "could not verify proposer payment"}
	default:
		reply["result"] = nil
	}
	writeJSON(w, http.StatusOK, reply)
}

func forkTimes(network *eth.Network) object {
	times := object{"current": object{"activationTime": 0}, "next": nil, "last": nil}
	for _, epoch := range network.Changes() {
		if epoch == 0 {
			continue
		}
		at := network.SlotStart(auction.Slot(epoch * network.SlotsPerEpoch))
		if config := (object{"activationTime": at.Unix()}); at.Before(time.Now()) {
			times["current"] = config
		} else if times["last"] = config; times["next"] == nil {
			times["next"] = config
		}
	}
	return times
}

var readers = sync.Pool{New: func() any { return bufio.NewReaderSize(nil, 256<<10) }}

// withoutLongStrings reads JSON and empties its transactions, blobs and proofs, and a run of them
// becomes one. Decoding them would take longer than a short Delay.
func withoutLongStrings(body io.Reader) (outline []byte, err error) {
	const longest = len(`0x"`) + 2*len(auction.Hash{})
	reader := readers.Get().(*bufio.Reader)
	defer readers.Put(reader)
	reader.Reset(body)
	for inString := false; ; inString = !inString {
		span, err := reader.ReadSlice('"')
		isLong := inString && len(span) > longest
		for inString && errors.Is(err, bufio.ErrBufferFull) {
			_, err = reader.ReadSlice('"')
		}
		if isLong && bytes.HasSuffix(outline, []byte(`"","`)) {
			outline, span = outline[:len(outline)-len(`,"`)], nil
		} else if isLong {
			span = []byte{'"'}
		}
		if outline = append(outline, span...); errors.Is(err, io.EOF) {
			return outline, nil
		} else if err != nil {
			return nil, err
		}
	}
}

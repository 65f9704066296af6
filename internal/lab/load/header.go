package load

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"net/http"
	"strconv"
	"sync"
	"time"

	"github.com/tollgate-relay/tollgate/internal/chain/eth"
	"github.com/tollgate-relay/tollgate/internal/chain/eth/ethtest"
	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/lab/history"
)

// headerTimeout is mev-boost's.
const headerTimeout = 950 * time.Millisecond

// relayClient makes a proposer's calls. Its connections never carry a bid, so
// none of them is busy with an upload.
type relayClient struct {
	network *eth.Network
	http    *http.Client
	// auths has a func() []byte for each recent authKey, so that a round of requests signs once.
	auths sync.Map
}

func newRelayClient(network *eth.Network) *relayClient {
	return &relayClient{network: network, http: newHTTPClient()}
}

func (c *relayClient) close() { c.http.CloseIdleConnections() }

// ping asks for the status. That also opens a connection, so that the next request need not.
func (c *relayClient) ping(ctx context.Context, relay Relay, due time.Time) history.Ping {
	call := history.Call{Due: history.At(due)}
	exchange(ctx, c.http, request{relay: relay, path: "/eth/v1/builder/status", timeout: warmAhead}, &call, http.StatusOK)
	return history.Ping{Call: call}
}

type headerRequest struct {
	relay  Relay
	parent *eth.Attributes
	due    time.Time
	// dated sends the due time as Date-Milliseconds.
	dated bool
	json  bool
	kind  history.AskKind
	round int
}

type headerReply struct {
	headerRequest
	record history.Ask
	answer *reply
	// header is set by check, if a good one was served.
	header offered
}

// offered is an ethtest.Header, or from Gloas on an ethtest.PayloadBid.
type offered interface {
	BlockHash() auction.Hash
	ParentHash() auction.Hash
	Value() auction.Value
}

// getHeader only fetches. The reply is complete once it has been checked.
func (c *relayClient) getHeader(ctx context.Context, ask headerRequest) *headerReply {
	parent := ask.parent
	h := &headerReply{
		headerRequest: ask,
		record:        history.Ask{Call: history.Call{Due: history.At(ask.due)}, Key: keyRecord(parent.Key()), Kind: ask.kind, Round: ask.round},
	}
	r := request{
		relay:   ask.relay,
		path:    fmt.Sprintf("/eth/v1/builder/header/%d/%s/%s", parent.Slot, parent.ParentHash, parent.Proposer),
		header:  http.Header{"Accept": {accept(!ask.json)}},
		timeout: headerTimeout,
	}
	if fork, _ := c.network.ForkAt(parent.Slot); fork >= eth.Gloas {
		r.path = fmt.Sprintf("/eth/v1/builder/execution_payload_bid/%d/%s/%s/%s", parent.Slot, parent.ParentHash, parent.ParentRoot, parent.Proposer)
		r.body = bytes.NewReader(c.auth(authKey{parent.Slot, parent.ProposerIndex, ask.json}))
		r.header.Set("Content-Type", mediaType(!ask.json))
		r.header.Set(versionHeader, fork.String())
	}
	if ask.dated {
		h.record.Date = history.At(ask.due.Truncate(time.Millisecond))
		r.header.Set("Date-Milliseconds", strconv.FormatInt(ask.due.UnixMilli(), 10))
		r.header.Set("X-Timeout-Ms", strconv.FormatInt(headerTimeout.Milliseconds(), 10))
	}
	h.answer = exchange(ctx, c.http, r, &h.record.Call, http.StatusOK, http.StatusNoContent)
	if h.answer != nil && h.answer.status == http.StatusNoContent {
		h.record.Outcome, h.answer = history.NoBid, nil
	}
	return h
}

// check reads the served header, if there is one, and judges it as mev-boost does.
func (h *headerReply) check(chain Chain) {
	if h.answer == nil {
		return
	}
	header, check, err := h.parse(chain)
	if err == nil {
		h.record.Served = rankRecord(auction.Rank{Value: header.Value(), BlockHash: header.BlockHash()})
		h.record.ServedParent = history.Hash(header.ParentHash())
		err = check()
	}
	if err != nil {
		reject(&h.record.Call, err)
		return
	}
	h.header = header
}

func (h *headerReply) parse(chain Chain) (_ offered, check func() error, err error) {
	network := chain.Network()
	if network.InGloas(h.parent.Slot) {
		bid, err := ethtest.ParsePayloadBid(h.answer.body, h.answer.isSSZ())
		return bid, func() error { return bid.Check(network, h.parent, chain.BuilderKey()) }, err
	}
	header, err := ethtest.ParseHeader(h.answer.body, h.answer.isSSZ())
	return header, func() error {
		return header.Check(network, cmp.Or(h.relay.Key, auction.PublicKey(header.Message.Pubkey)), h.parent.Key())
	}, err
}

type authKey struct {
	slot     auction.Slot
	proposer uint64
	json     bool
}

func (c *relayClient) auth(key authKey) []byte {
	sign, known := c.auths.LoadOrStore(key, sync.OnceValue(func() []byte {
		return ethtest.Encode(ethtest.RequestAuth(c.network, key.slot, int(key.proposer), ethtest.URL), !key.json)
	}))
	if !known {
		time.AfterFunc(2*c.network.SlotDuration, func() { c.auths.Delete(key) })
	}
	return sign.(func() []byte)()
}

package load

import (
	"cmp"
	"context"
	"fmt"
	"net/http"
	"strconv"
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
	header *ethtest.Header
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
func (h *headerReply) check(network *eth.Network) {
	if h.answer == nil {
		return
	}
	header, err := ethtest.ParseHeader(h.answer.body, h.answer.isSSZ())
	if err != nil {
		reject(&h.record.Call, err)
		return
	}
	h.record.Served = rankRecord(auction.Rank{Value: header.Value(), BlockHash: header.BlockHash()})
	h.record.ServedParent = history.Hash(header.ParentHash())
	signer := cmp.Or(h.relay.Key, auction.PublicKey(header.Message.Pubkey))
	if err := header.Check(network, signer, h.parent.Key()); err != nil {
		reject(&h.record.Call, err)
		return
	}
	h.header = &header
}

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
	"github.com/tollgate-relay/tollgate/internal/lab/load/traffic"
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
	return &relayClient{network: network, http: newHTTPClient(dial)}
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
	// A form that waits leaves ahead of due, and asks to be answered as of then.
	form  traffic.Asking
	kind  history.AskKind
	round int
}

type headerReply struct {
	headerRequest
	record   history.Ask
	answer   *reply
	messages []streamed
	// header is set by check, if a good one was served.
	header offered
}

// offered is an ethtest.Header, or from Gloas on an ethtest.PayloadBid.
type offered interface {
	BlockHash() auction.Hash
	ParentHash() auction.Hash
	Value() auction.Value
}

// leaves returns when the request should be sent.
func (ask *headerRequest) leaves() time.Time { return ask.due.Add(-waitingOf(ask.form).lead()) }

// getHeader only fetches. The reply is complete once it has been checked.
func (c *relayClient) getHeader(ctx context.Context, ask headerRequest) *headerReply {
	h := &headerReply{headerRequest: ask}
	record := &h.record
	*record = history.Ask{Call: history.Call{Due: history.At(ask.leaves())}, Key: keyRecord(ask.parent.Key()), Kind: ask.kind, Round: ask.round}
	if ask.dated {
		record.Date = history.At(ask.due.Truncate(time.Millisecond))
	}
	if ask.form != traffic.AskPlain {
		record.Form = string(ask.form)
	}
	if ask.form.Streams() {
		c.followBids(ctx, h, c.requestFor(ask))
	} else if h.answer = exchange(ctx, c.http, c.requestFor(ask), &record.Call, http.StatusOK, http.StatusNoContent); h.answer != nil && h.answer.status == http.StatusNoContent {
		record.Outcome, h.answer = history.NoBid, nil
	}
	if ask.leaves().Before(ask.due) {
		record.Due = min(history.At(ask.due), record.Answered) // the wait that it asked for is no latency
		if record.Outcome == history.OK || record.Outcome == history.NoBid {
			record.Early, record.Sent = record.Sent, max(record.Sent, record.Due)
		}
	}
	return h
}

func (c *relayClient) requestFor(ask headerRequest) request {
	parent, waits := ask.parent, waitingOf(ask.form)
	r := request{
		relay:   ask.relay,
		path:    fmt.Sprintf("/eth/v1/builder/header/%d/%s/%s", parent.Slot, parent.ParentHash, parent.Proposer),
		header:  http.Header{"Accept": {accept(!ask.json)}},
		timeout: waits.lead() + headerTimeout,
	}
	if fork, _ := c.network.ForkAt(parent.Slot); c.network.InGloas(parent.Slot) {
		endpoint, json := "execution_payload_bid", ask.json
		if ask.form.Streams() {
			endpoint, json = "execution_payload_bid_stream", false
		}
		r.path = fmt.Sprintf("/eth/v1/builder/%s/%d/%s/%s/%s", endpoint, parent.Slot, parent.ParentHash, parent.ParentRoot, parent.Proposer)
		r.body = bytes.NewReader(c.auth(authKey{parent.Slot, parent.ProposerIndex, json, ask.form.Delegates()}))
		r.header.Set("Content-Type", mediaType(!json))
		r.header.Set(versionHeader, fork.String())
	}
	if ask.form == traffic.AskDelayed {
		r.path += fmt.Sprint("?headerDelay=", max(ask.due.Add(waits.margin).Sub(c.network.SlotStart(parent.Slot)), 0).Milliseconds())
	}
	if ask.dated {
		r.header.Set("Date-Milliseconds", strconv.FormatInt(ask.leaves().UnixMilli(), 10))
		r.header.Set("X-Timeout-Ms", strconv.FormatInt(cmp.Or(waits.timeout, headerTimeout).Milliseconds(), 10))
	}
	return r
}

func (h *headerReply) checkAndRecord(chain Chain, recorder *history.Recorder) {
	h.check(chain)
	recorder.Record(&h.record)
	for _, message := range h.messages {
		recorder.Record(h.offerIn(message, chain))
	}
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
		return bid, func() error { return bid.CheckAmong(network, h.parent, chain.BuilderKeys(h.parent.Slot)) }, err
	}
	header, err := ethtest.ParseHeader(h.answer.body, h.answer.isSSZ())
	return header, func() error {
		return header.Check(network, cmp.Or(h.relay.Key, auction.PublicKey(header.Message.Pubkey)), h.parent.Key())
	}, err
}

type authKey struct {
	slot            auction.Slot
	proposer        uint64
	json, delegated bool
}

func (c *relayClient) auth(key authKey) []byte {
	sign, known := c.auths.LoadOrStore(key, sync.OnceValue(func() []byte {
		if key.delegated {
			return ethtest.Encode(ethtest.DelegatedAuth(c.network, key.slot, int(key.proposer), ethtest.Host), !key.json)
		}
		return ethtest.Encode(ethtest.RequestAuth(c.network, key.slot, int(key.proposer), ethtest.URL), !key.json)
	}))
	if !known {
		time.AfterFunc(2*c.network.SlotDuration, func() { c.auths.Delete(key) })
	}
	return sign.(func() []byte)()
}

package load

import (
	"bytes"
	"context"
	"encoding/base64"
	"errors"
	"io"
	"net/http"

	"github.com/coder/websocket"

	"github.com/tollgate-relay/tollgate/internal/chain/eth/ethtest"
	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/lab/history"
)

// streamed is one message of a bid stream.
type streamed struct {
	at   history.Time
	kind websocket.MessageType
	data []byte
}

// followBids reads a bid stream to its end. If that is normal, the last message is the relay's answer.
func (c *relayClient) followBids(ctx context.Context, h *headerReply, r request) {
	ctx, cancel := context.WithTimeout(ctx, r.timeout)
	defer cancel()
	auth, _ := io.ReadAll(r.body)
	r.header.Set("X-Request-Auth", base64.StdEncoding.EncodeToString(auth))
	h.record.Relay, h.record.Sent = r.relay.Name, history.Now()
	socket, response, err := websocket.Dial(ctx, r.relay.URL+r.path, &websocket.DialOptions{HTTPClient: c.http, HTTPHeader: r.header}) //nolint:bodyclose // Dial has.
	if err == nil {
		err = h.readMessages(ctx, socket)
		_ = socket.CloseNow()
	} else if response != nil {
		body, _ := io.ReadAll(response.Body)
		err = (&reply{status: response.StatusCode, body: body}).refusalUnless(nil)
	}
	switch finish(&h.record.Call, err); {
	case err != nil:
	case len(h.messages) == 0:
		h.record.Outcome = history.NoBid
	default:
		h.answer = sszReply(h.messages[len(h.messages)-1].bid())
	}
}

func (h *headerReply) readMessages(ctx context.Context, socket *websocket.Conn) error {
	for {
		kind, data, err := socket.Read(ctx)
		switch closed, isClose := errors.AsType[websocket.CloseError](err); {
		case isClose && closed.Code == websocket.StatusNormalClosure:
			return nil
		case isClose:
			return auction.Refuse(auction.Code(closed.Reason), "the stream ended with status %d", closed.Code)
		case err != nil:
			return err
		}
		h.messages = append(h.messages, streamed{history.Now(), kind, data})
	}
}

func sszReply(body []byte) *reply {
	return &reply{status: http.StatusOK, header: http.Header{"Content-Type": {mediaSSZ}}, body: body}
}

func (m streamed) bid() []byte { return m.data[min(2, len(m.data)):] }

// offerIn judges a message as a proposer that stopped reading there would.
func (h *headerReply) offerIn(m streamed, chain Chain) history.Offer {
	offer := history.Offer{From: h.relay.Name, Since: h.record.Left(), At: m.at, Key: h.record.Key}
	fork, _ := chain.Network().ForkAt(h.parent.Slot)
	bid, err := ethtest.ParsePayloadBid(m.bid(), true)
	if m.kind != websocket.MessageBinary || !bytes.HasPrefix(m.data, []byte{1, byte(fork)}) {
		err = errors.New("the message is not a bid of the slot's fork")
	} else if err == nil {
		offer.Served = rankRecord(auction.Rank{Value: bid.Value(), BlockHash: bid.BlockHash()})
		err = bid.CheckAmong(chain.Network(), h.parent, chain.BuilderKeys(h.parent.Slot))
	}
	if err != nil {
		offer.Flaw = err.Error()
	}
	return offer
}

package gateway

import (
	"context"
	"net/http"

	"github.com/coder/websocket"

	"github.com/tollgate-relay/tollgate/builder"
	wire "github.com/tollgate-relay/tollgate/internal/ingest/stream"
)

// topBacklog is how many frames a subscriber may fall behind before it loses the oldest.
const topBacklog = 64

// topBids serves the top-bid websocket, which stays open while any relay gives it top bids.
func (g *Gateway) topBids(w http.ResponseWriter, r *http.Request) error {
	leave, err := g.admitReader()
	if err != nil {
		return err
	}
	defer leave()
	socket, err := websocket.Accept(w, r, nil)
	if err != nil {
		return nil //nolint:nilerr // Accept has answered.
	}
	defer func() { _ = socket.CloseNow() }()
	ctx, cancel := context.WithCancel(socket.CloseRead(r.Context()))
	defer cancel()
	go func() {
		_ = wire.KeepAlive(ctx, socket)
		cancel()
	}()
	frames := make(chan []byte, topBacklog)
	go func() {
		defer cancel()
		g.followTop(ctx, func(top builder.TopBid) { pushOut(frames, top.Bytes()) })
	}()
	for {
		select {
		case <-ctx.Done():
			return nil
		case frame := <-frames:
			if socket.Write(ctx, websocket.MessageBinary, wire.TopFrameAt(r.URL.Path, frame)) != nil {
				return nil //nolint:nilerr // The subscriber has gone.
			}
		}
	}
}

// pushOut adds to a queue, and drops the oldest to make room.
func pushOut(queue chan []byte, frame []byte) {
	for {
		select {
		case queue <- frame:
			return
		default:
		}
		select {
		case <-queue:
		default:
		}
	}
}

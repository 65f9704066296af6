package load

import (
	"context"

	"github.com/coder/websocket"

	"github.com/tollgate-relay/tollgate/internal/base/wait"
	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/ingest/stream"
	"github.com/tollgate-relay/tollgate/internal/lab/history"
)

// watch records when each of a relay's top bids arrives, until ctx ends.
func watch(ctx context.Context, relay Relay, config *Config) {
	for ok := true; ok; ok = wait.For(ctx, retryPause) {
		err := watchOnce(ctx, relay, config.Recorder)
		config.Logger.Debug("top-bid stream ended", "relay", relay.Name, "error", err)
	}
}

func watchOnce(ctx context.Context, relay Relay, recorder *history.Recorder) error {
	dialling, cancel := context.WithTimeout(ctx, dialTimeout)
	defer cancel()
	socket, _, err := websocket.Dial(dialling, relay.URL+"/relay/v1/builder/top_bid", &websocket.DialOptions{HTTPClient: newHTTPClient(dial)}) //nolint:bodyclose // the library closes it
	if err != nil {
		return err
	}
	defer func() { _ = socket.CloseNow() }()
	for {
		_, frame, err := socket.Read(ctx)
		if err != nil {
			return err
		}
		arrived := history.Now()
		top, err := stream.ParseTopBid(frame)
		if err != nil {
			return err
		}
		recorder.Record(&history.Top{
			Relay: relay.Name,
			At:    arrived,
			Key:   keyRecord(auction.Key{Slot: top.Slot, Parent: top.Parent}),
			Rank:  rankRecord(auction.Rank{Value: top.Value, BlockHash: top.BlockHash, Builder: top.Builder}),
		})
	}
}

package builder

import (
	"context"
	"time"

	"github.com/tollgate-relay/tollgate/internal/base/wait"
	"github.com/tollgate-relay/tollgate/internal/ingest/stream"
)

// Standbys says which of several clients should send a bid with Standby set. The bid is then uploaded and
// copied once, by the relay that gets it served everywhere soonest, unless that one is late.
//
//	for i, standby := range builder.Standbys(clients...) {
//		bid.Standby = standby
//		err := clients[i].Send(bid, answered)
//		...
//	}
//
// None stands by until the clients can tell. That takes a bid on each connection, and a ping, which they send themselves.
func Standbys(clients ...*Client) []bool {
	ways, measured := make([]stream.Way, len(clients)), true
	for i, c := range clients {
		if ways[i] = c.way(); ways[i].Lead > 0 {
			c.startMeasuring()
			measured = measured && ways[i].RoundTrip > 0
		}
	}
	if !measured {
		return make([]bool, len(clients))
	}
	return stream.Standbys(ways)
}

// way has no lead for a client that is nil, or has ended.
func (c *Client) way() stream.Way {
	if c == nil {
		return stream.Way{}
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.err != nil {
		return stream.Way{}
	}
	return stream.Way{Lead: c.lead, RoundTrip: c.roundTrip, Idle: time.Since(c.lastBidAt)}
}

// measure pings a few times, since a ping may wait behind an upload.
func (c *Client) measure(ctx context.Context) {
	const pings, gap = 4, 300 * time.Millisecond
	for range pings {
		if c.Ping(ctx) != nil || !wait.For(ctx, gap) {
			return
		}
	}
}

func (c *Client) handleLead(record stream.Record) error {
	lead, err := stream.ParseLead(record.Body)
	c.mu.Lock()
	defer c.mu.Unlock()
	c.lead = lead
	return err
}

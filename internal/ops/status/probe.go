package status

import (
	"context"
	"encoding/binary"
	"slices"
	"sync"
	"time"

	"github.com/tollgate-relay/tollgate/internal/core/roster"
	"github.com/tollgate-relay/tollgate/internal/ops/config"
	"github.com/tollgate-relay/tollgate/internal/peer/rpc"
	"github.com/tollgate-relay/tollgate/internal/peer/transport"
)

const (
	methodClock  = "status/1/clock"
	probeTimeout = 3 * time.Second
	// probeCalls is enough for one to escape the handshake and any lost packet.
	probeCalls = 3
)

// Link is the result of probing one peer. GET /links lists them.
type Link struct {
	Relay string `json:"relay"`
	// ID is missing from the answers of v0.6.0.
	ID        roster.RelayID `json:"id"`
	Answered  bool           `json:"answered"`
	RoundTrip Millis         `json:"round_trip_ms"`
	// Mismatch is as in Peer.
	Mismatch string `json:"mismatch,omitempty"`
	// Ahead is how far the peer's clock is ahead of the prober's, if the route is as long both ways.
	Ahead Millis `json:"ahead_ms"`
}

// AnswerProbes lets peers probe this relay.
func AnswerProbes(peers *rpc.Endpoint, clock func() time.Time) {
	peers.Handle(methodClock, func(context.Context, roster.RelayID, []byte) ([]byte, error) {
		return binary.BigEndian.AppendUint64(nil, uint64(clock().UnixNano())), nil
	})
}

// Probe measures the link to each relay but self.
func Probe(ctx context.Context, port *transport.Transport, peers *rpc.Endpoint, clock func() time.Time, self roster.RelayID, relays []config.Member) []Link {
	ctx, cancel := context.WithTimeout(rpc.Directly(ctx), probeTimeout)
	defer cancel()
	relays = slices.DeleteFunc(slices.Clone(relays), func(m config.Member) bool { return m.ID == self })
	links := make([]Link, len(relays))
	var probes sync.WaitGroup
	for i, m := range relays {
		links[i].Relay, links[i].ID = m.Name, m.ID
		probes.Go(func() { links[i].measure(ctx, peers, clock, m.ID) })
	}
	probes.Wait()
	versions := port.Mismatches()
	for i, m := range relays {
		if version, failed := versions[m.ID]; failed && !links[i].Answered {
			links[i].Mismatch = Mismatch(version)
		}
	}
	return links
}

// measure keeps the quickest exchange, which is the most exact.
func (l *Link) measure(ctx context.Context, peers *rpc.Endpoint, clock func() time.Time, peer roster.RelayID) {
	for range probeCalls {
		asked := clock()
		reply, err := peers.Call(ctx, peer, methodClock, nil)
		if err != nil || len(reply) != 8 {
			return
		}
		trip, theirs := clock().Sub(asked), time.Unix(0, int64(binary.BigEndian.Uint64(reply)))
		if !l.Answered || InMillis(trip) < l.RoundTrip {
			l.Answered, l.RoundTrip, l.Ahead = true, InMillis(trip), InMillis(theirs.Sub(asked.Add(trip/2)))
		}
	}
}

package message_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/core/delivery"
	"github.com/tollgate-relay/tollgate/internal/core/headers"
	"github.com/tollgate-relay/tollgate/internal/core/message"
	"github.com/tollgate-relay/tollgate/internal/core/node"
	"github.com/tollgate-relay/tollgate/internal/core/replication"
	"github.com/tollgate-relay/tollgate/internal/core/roster"
	"github.com/tollgate-relay/tollgate/internal/core/roster/rostertest"
)

// FuzzMessages checks that whatever decodes can be encoded again, and cannot make a node panic.
func FuzzMessages(f *testing.F) {
	samples := message.Samples()
	for i, m := range samples {
		f.Add(message.Encode(m), message.Encode(samples[(i+2)%len(samples)]), uint8(1))
	}
	members := rostertest.Voters(3, 1, 1)
	key := auction.Key{Slot: 1}
	bid := &auction.Bid{Key: key}

	f.Fuzz(func(t *testing.T, first, second []byte, from uint8) {
		now := node.Time{Mono: time.Second}
		n := node.New(node.Config{Roster: members, SlotDuration: time.Second, BytesPerSecond: 1 << 20, Seed: 1}, now)
		n.Step(now, node.Observed{View: auction.FeedView{Connected: true, Openings: []auction.Opening{{Key: key}}}})
		n.Step(now, node.Header{Request: 1, Query: headers.Query{Key: key}})
		n.Step(now, node.Deliver{Request: 2, Block: delivery.SignedBlock{Key: key}, Reveal: true})
		for _, data := range [][]byte{first, second} {
			m, err := message.Decode(data)
			if err != nil {
				continue
			}
			again, err := message.Decode(message.Encode(m))
			require.NoError(t, err)
			require.Equal(t, m, again)

			n.Step(now, node.Received{From: roster.RelayID(from), Message: m})
			n.Step(now, node.Received{From: roster.RelayID(from), Message: m, Payload: bid})
			n.Step(now, node.Persisted{Persist: replication.Persist{Bid: bid}, Synced: true})
			now.Mono += 100 * time.Millisecond
			n.Step(now, node.Tick{})
			n.Step(now, node.Received{From: 1, Message: &message.Pull{}})
			n.Status(now)
		}
	})
}

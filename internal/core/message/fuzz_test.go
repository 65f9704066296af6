package message_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/core/message"
	"github.com/tollgate-relay/tollgate/internal/core/node"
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
		n := node.New(node.Config{Roster: members, SlotDuration: time.Second, LaunchBytesPerSecond: 1 << 20, Seed: 1}, now)
		n.Observe(now, auction.FeedView{Connected: true, Openings: []auction.Opening{{Key: key}}})
		n.Header(now, 1, key, nil)
		n.Deliver(now, 2, node.SignedBlock{Slot: key.Slot}, true, 0)
		for _, data := range [][]byte{first, second} {
			m, err := message.Decode(data)
			if err != nil {
				continue
			}
			again, err := message.Decode(message.Encode(m))
			require.NoError(t, err)
			require.Equal(t, m, again)

			n.Receive(now, roster.RelayID(from), m)
			n.Arrived(now, roster.RelayID(from), m, node.Cargo{Bid: bid})
			n.Kept(now, bid.ID, true)
			now.Mono += 100 * time.Millisecond
			n.Tick(now)
			n.Receive(now, 1, &message.Pull{})
			n.Status(now)
		}
	})
}

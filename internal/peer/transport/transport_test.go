package transport_test

import (
	"bytes"
	"crypto/rand"
	"log/slog"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tollgate-relay/tollgate/internal/core/roster"
	"github.com/tollgate-relay/tollgate/internal/lab/shaper"
	"github.com/tollgate-relay/tollgate/internal/peer/transport"
	"github.com/tollgate-relay/tollgate/internal/peer/transport/transporttest"
)

// patience bounds every wait. No test depends on how much of it is used.
const patience = 20 * time.Second

func randomBytes(size int) []byte {
	data := make([]byte, size)
	_, _ = rand.Read(data)
	return data
}

func listen(relay *transport.Transport) chan []byte {
	inbox := make(chan []byte, 4096)
	relay.Handle(transport.Payloads, func(_ roster.RelayID, msg []byte) { inbox <- msg })
	return inbox
}

func next[T any](tb testing.TB, from chan T) T {
	tb.Helper()
	select {
	case value := <-from:
		return value
	case <-time.After(patience):
		require.FailNow(tb, "nothing arrived")
		panic("unreachable")
	}
}

func eventually(tb testing.TB, condition func() bool) {
	tb.Helper()
	require.Eventually(tb, condition, patience, 5*time.Millisecond)
}

// pair starts relays 0 and 1 in different regions, and returns what 1 receives.
func pair(tb testing.TB, link shaper.Link) (*transporttest.Network, chan []byte) {
	n := transporttest.New(tb, link, 0, 1)
	inbox := listen(n.Relays[1])
	n.Start(0)
	n.Start(1)
	return n, inbox
}

func sendBulk(from *transport.Transport, to roster.RelayID, msg []byte, urgency transport.Urgency) {
	from.SendBulk(to, transport.Payloads, [][]byte{msg}, urgency)
}

func TestControlMessagesOfEverySizeArriveIntact(t *testing.T) {
	n, inbox := pair(t, shaper.Link{})
	for _, size := range []int{0, 1, 1340, 1341, 2048, transport.MaxControlSize, transport.MaxControlSize + 1} {
		msg := randomBytes(size)
		n.Relays[0].Send(1, transport.Payloads, msg)
		require.Equal(t, msg, next(t, inbox))
	}
	require.Zero(t, n.Shaper.Stats().Oversized)
}

func TestMessagesHeldForAHandshakeKeepTheNewestAndShareAPacket(t *testing.T) {
	n := transporttest.New(t, shaper.Link{}, 0, 1)
	inbox := listen(n.Relays[1])
	for i := range 100 {
		n.Relays[0].Send(1, transport.Payloads, []byte{byte(i)})
	}
	n.Start(1)
	n.Start(0)
	for i := 36; i < 100; i++ {
		require.Equal(t, []byte{byte(i)}, next(t, inbox))
	}
	require.EqualValues(t, 36, n.Relays[0].Stats().ControlDropped)
	require.EqualValues(t, 1, n.Relays[0].Stats().ControlPacketsSent)
}

func TestBulkMessagesArriveIntactOnceDespiteLoss(t *testing.T) {
	n, inbox := pair(t, shaper.Link{Delay: time.Millisecond, Jitter: time.Millisecond, Loss: 0.15})
	sizes := []int{0, 1, 1328, 1329, 128 * 1328, 128*1328 + 1, 1_500_000}
	for _, size := range sizes {
		msg := randomBytes(size)
		parts := append([][]byte{nil}, slices.Collect(slices.Chunk(msg, 777))...)
		n.Relays[0].SendBulk(1, transport.Payloads, parts, transport.Normal)
		require.True(t, bytes.Equal(msg, next(t, inbox)), "size %d", size)
	}
	eventually(t, func() bool { return n.Relays[0].Stats().BulkDelivered == uint64(len(sizes)) })
	require.Empty(t, inbox)
}

func TestTheLargestMessageArrivesAndALargerOneIsRefused(t *testing.T) {
	n, inbox := pair(t, shaper.Link{})
	msg := randomBytes(transport.MaxMessageSize + 1)
	sendBulk(n.Relays[0], 1, msg, transport.Normal)
	require.EqualValues(t, 1, n.Relays[0].Stats().BulkDropped)
	sendBulk(n.Relays[0], 1, msg[1:], transport.Normal)
	require.True(t, bytes.Equal(msg[1:], next(t, inbox)))
}

func TestBulkGoesByUrgencyThenAge(t *testing.T) {
	n := transporttest.New(t, shaper.Link{}, 0, 0)
	inbox := listen(n.Relays[1])
	for i, urgency := range []transport.Urgency{transport.Background, transport.Normal, transport.Urgent, transport.Normal} {
		sendBulk(n.Relays[0], 1, bytes.Repeat([]byte{byte(i)}, 20_000), urgency)
	}
	n.Start(1)
	n.Start(0)
	for _, want := range []byte{2, 1, 3, 0} {
		require.Equal(t, want, next(t, inbox)[0])
	}
}

func TestBulkGetsThroughABandwidthCap(t *testing.T) {
	n, inbox := pair(t, shaper.Link{Delay: 5 * time.Millisecond, BitsPerSecond: 40_000_000})
	msg := randomBytes(1_500_000)
	sendBulk(n.Relays[0], 1, msg, transport.Normal)
	require.True(t, bytes.Equal(msg, next(t, inbox)))
}

func TestBulkOutlastsACutAndOthersPassIt(t *testing.T) {
	n := transporttest.New(t, shaper.Link{}, 0, 1, 2)
	cutOff, reachable := listen(n.Relays[1]), listen(n.Relays[2])
	for id := range roster.RelayID(3) {
		n.Start(id)
	}
	n.Relays[0].Send(1, transport.Payloads, nil)
	next(t, cutOff)

	heal := n.Shaper.Cut([]roster.RelayID{0}, []roster.RelayID{1})
	msg := randomBytes(300_000)
	sendBulk(n.Relays[0], 1, msg, transport.Urgent)
	sendBulk(n.Relays[0], 2, msg, transport.Background)
	require.True(t, bytes.Equal(msg, next(t, reachable)))
	require.Empty(t, cutOff)
	heal()
	require.True(t, bytes.Equal(msg, next(t, cutOff)))
}

func TestAStuckBulkHandlerHoldsUpNoControlMessage(t *testing.T) {
	n := transporttest.New(t, shaper.Link{}, 0, 1)
	inbox, stuck := listen(n.Relays[1]), make(chan bool)
	n.Relays[1].Handle(transport.Repair, func(roster.RelayID, []byte) { stuck <- true; <-t.Context().Done() })
	n.Start(0)
	n.Start(1)
	n.Relays[0].SendBulk(1, transport.Repair, nil, transport.Normal)
	next(t, stuck)
	n.Relays[0].Send(1, transport.Payloads, []byte("hello"))
	require.Equal(t, "hello", string(next(t, inbox)))
}

func TestARestartedPeerIsNoticedAndGetsWhatWasSentToItsOldSelf(t *testing.T) {
	n := transporttest.New(t, shaper.Link{Loss: 0.1}, 0, 1)
	restarts, inbox := make(chan roster.RelayID, 8), listen(n.Relays[1])
	n.Relays[0].HandleRestart(func(id roster.RelayID) { restarts <- id })
	n.Start(0)
	stop := n.Start(1)
	sendBulk(n.Relays[0], 1, []byte("before"), transport.Normal)
	next(t, inbox)
	eventually(t, func() bool { return n.Relays[0].Stats().BulkDelivered == 1 })
	require.Empty(t, restarts)

	stop()
	sendBulk(n.Relays[0], 1, []byte("after"), transport.Normal)
	n.Reopen(1)
	inbox = listen(n.Relays[1])
	n.Start(1)
	require.Equal(t, "after", string(next(t, inbox)))
	require.EqualValues(t, 1, next(t, restarts))
}

func TestWarmPeersThatAllStartAtOnceAllConnect(t *testing.T) {
	n := transporttest.New(t, shaper.Link{Delay: 5 * time.Millisecond, Loss: 0.1}, 0, 1, 2, 3, 4)
	peers := slices.Clone(n.Configs[0].Peers)
	for i := range peers {
		peers[i].Warm = true
	}
	var inboxes []chan []byte
	for id, relay := range n.Relays {
		relay.SetPeers(peers)
		inboxes = append(inboxes, listen(relay))
		n.Start(roster.RelayID(id))
	}
	for _, relay := range n.Relays {
		eventually(t, func() bool { return relay.Stats().Handshakes >= 4 })
		for _, peer := range peers {
			sendBulk(relay, peer.ID, nil, transport.Normal)
		}
	}
	for i, relay := range n.Relays {
		eventually(t, func() bool { return relay.Stats().BulkDelivered == 4 && len(inboxes[i]) == 4 })
	}
}

type logLines chan string

func (l logLines) Write(line []byte) (int, error) {
	l <- string(line)
	return len(line), nil
}

func TestStrangersAreRefusedWithAReason(t *testing.T) {
	for name, change := range map[string]func(*transport.Config){
		"another network": func(c *transport.Config) { c.Network[0]++ },
		"another key":     func(c *transport.Config) { c.PrivateKey = transport.GenerateKey() },
	} {
		t.Run(name, func(t *testing.T) {
			n, log := transporttest.New(t, shaper.Link{}, 0, 1), make(logLines, 16)
			change(&n.Configs[0])
			n.Configs[1].Logger = slog.New(slog.NewTextHandler(log, nil))
			n.Reopen(0)
			n.Reopen(1)
			n.Start(0)
			n.Start(1)
			n.Relays[0].Send(1, transport.Payloads, nil)
			for line := ""; !strings.Contains(line, "handshake failed"); {
				line = next(t, log)
			}
			require.Zero(t, n.Relays[1].Stats().Handshakes)
		})
	}
}

func TestAPeerMayBeNamedByHost(t *testing.T) {
	n, inbox := pair(t, shaper.Link{})
	peers := slices.Clone(n.Configs[0].Peers)
	peers[1].Address = strings.Replace(peers[1].Address, "127.0.0.1", "localhost", 1)
	n.Relays[0].SetPeers(peers)
	sendBulk(n.Relays[0], 1, []byte("hello"), transport.Normal)
	require.Equal(t, "hello", string(next(t, inbox)))
}

func TestAPortInUseIsRefused(t *testing.T) {
	n := transporttest.New(t, shaper.Link{}, 0)
	_, err := transport.Listen(n.Configs[0])
	require.ErrorContains(t, err, "in use")
}

func TestGatheredMessagesSharePackets(t *testing.T) {
	n, inbox := pair(t, shaper.Link{})
	from := n.Relays[0]
	from.Send(1, transport.Payloads, []byte("opens the session"))
	next(t, inbox)

	const messages = 100
	before := from.Stats().ControlPacketsSent
	from.Gather(func() {
		for i := range byte(messages) {
			from.Send(1, transport.Payloads, []byte{i})
		}
	})
	for i := range byte(messages) {
		require.Equal(t, []byte{i}, next(t, inbox))
	}
	require.Less(t, from.Stats().ControlPacketsSent-before, uint64(messages/10))
}

package courier

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tollgate-relay/tollgate/internal/core/placement"
	"github.com/tollgate-relay/tollgate/internal/core/roster"
	"github.com/tollgate-relay/tollgate/internal/payload"
)

// origin is a courier whose stripes are confirmed when a test says so.
type origin struct {
	deaf
	*Courier
	now         time.Duration
	pieces      byte
	sent        []*Message
	unconfirmed map[roster.RelayID][]func(time.Duration)
}

func newOrigin(usual time.Duration) *origin {
	o := &origin{unconfirmed: map[roster.RelayID][]func(time.Duration){}}
	o.Courier = New(0, o, 1<<24)
	o.send(3)
	o.confirm(usual, 1, 2, 3)
	return o
}

func (o *origin) Now() time.Duration { return o.now }

func (o *origin) Transmit(to roster.RelayID, m *Message, over func(time.Duration)) {
	o.sent, o.unconfirmed[to] = append(o.sent, m), append(o.unconfirmed[to], over)
}

func (o *origin) send(stripes int) (forwarders []roster.RelayID) {
	o.sent = nil
	for range stripes {
		o.pieces++
		o.Forward(1, placement.Placement{{1, 2, 3}, {10, 11}}, payload.Payload{payload.NewPiece(slices.Repeat([]byte{o.pieces}, ChunkBytes))})
		forwarders = append(forwarders, o.sent[len(o.sent)-1].Chunk.Route.Head())
	}
	return forwarders
}

func (o *origin) confirm(after time.Duration, forwarders ...roster.RelayID) {
	o.now += after
	for _, id := range forwarders {
		for _, over := range o.unconfirmed[id] {
			over(o.now)
		}
		delete(o.unconfirmed, id)
	}
}

func (o *origin) tick(after time.Duration) (sent []*Message) {
	o.now, o.sent = o.now+after, nil
	o.Tick(o.now)
	return o.sent
}

func TestAStalledForwardersStripesGoByTheOthersUntilItAnswers(t *testing.T) {
	o := newOrigin(time.Millisecond)
	o.send(6)
	o.confirm(time.Millisecond, 1, 3)
	require.Empty(t, o.tick(leastWait/2))
	again := o.tick(leastWait / 2)
	require.Len(t, again, 2)
	for _, m := range again {
		assert.ElementsMatch(t, []roster.RelayID{1, 3, 10, 11}, m.Chunk.Route.Relays())
	}
	assert.ElementsMatch(t, []roster.RelayID{1, 1, 1, 3, 3, 3}, o.send(6))
	assert.Contains(t, o.sent[0].Chunk.Route.Relays(), roster.RelayID(2), "it is still a holder")
	o.confirm(time.Millisecond, 1, 2, 3)
	assert.ElementsMatch(t, []roster.RelayID{1, 2, 3}, o.send(3))
}

func TestNoStripeIsSentAgainWhileAQueueExplainsItsWait(t *testing.T) {
	o := newOrigin(time.Millisecond)
	o.send(6)
	o.confirm(time.Millisecond, 1)
	assert.Empty(t, o.tick(10*leastWait), "two are late")

	o = newOrigin(2 * leastWait)
	o.send(6)
	o.confirm(2*leastWait, 1, 3)
	assert.Empty(t, o.tick(leastWait), "all are usually slow")
	assert.Len(t, o.tick(3*leastWait), 2)
}

func TestNeighboursShareTheStripesThatNoHolderCouldLeaveOut(t *testing.T) {
	o, holders := newOrigin(time.Millisecond), placement.Placement{{1, 2, 3}, {10, 11}}
	o.SetNeighbours(0, []roster.RelayID{0, 1, 2, 3, 4, 5})
	assert.Subset(t, holders[0], o.send(5), "they are another slot's")
	o.SetNeighbours(1, []roster.RelayID{0, 1, 2, 3, 4, 5})
	assert.ElementsMatch(t, []roster.RelayID{1, 2, 3, 4, 5}, o.send(5))
	for _, m := range o.sent {
		assert.Subset(t, m.Chunk.Route.Relays(), holders.Relays())
	}

	o.sent = nil
	for n := range byte(5) {
		known := payload.NewPiece(slices.Repeat([]byte{200 + n}, ChunkBytes))
		o.Placed(1, holders[1], known.Name)
		o.Forward(1, holders, payload.Payload{known})
	}
	o.Forward(1, holders, numbered(3*ChunkBytes))
	require.Greater(t, len(o.sent), 10)
	for _, m := range o.sent {
		assert.Contains(t, holders[0], m.Chunk.Route.Head())
	}
}

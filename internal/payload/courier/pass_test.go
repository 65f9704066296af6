package courier

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tollgate-relay/tollgate/internal/core/placement"
	"github.com/tollgate-relay/tollgate/internal/core/roster"
)

// outbox notes whom each message is for.
type outbox struct {
	deaf
	to []roster.RelayID
}

func (o *outbox) Transmit(to roster.RelayID, _ *Message, _ func(time.Duration)) {
	o.to = append(o.to, to)
}

func (o *outbox) take() (to []roster.RelayID) {
	to, o.to = o.to, nil
	return to
}

func TestNeighboursGetTheirStripesAfterOtherRegions(t *testing.T) {
	out, p := new(outbox), numbered(10)
	c := New(1, out, 1<<20)
	stripe := func(now time.Duration, from roster.RelayID, piece int, route placement.Placement) []roster.RelayID {
		c.Receive(now, from, &Message{Chunk: &Chunk{Route: route, Reaches: []roster.RelayID{1}, Pieces: p[2*piece:][:2]}})
		return out.take()
	}
	require.Equal(t, []roster.RelayID{20, 10}, stripe(0, 0, 0, placement.Placement{{1, 2}, {10, 11}, {20}}))
	require.Equal(t, []roster.RelayID{10}, stripe(time.Millisecond, 5, 1, placement.Placement{{1, 3}, {10}}))
	require.Equal(t, []roster.RelayID{2, 3}, stripe(time.Millisecond, 0, 2, placement.Placement{{1, 2, 3}}), "no other region waits for this one")

	c.Receive(2*time.Millisecond, 0, manifestOf(p))
	require.Equal(t, []roster.RelayID{2}, out.take(), "only its own sender's upload has ended")
	require.Equal(t, []roster.RelayID{10, 2}, stripe(3*time.Millisecond, 0, 3, placement.Placement{{1, 2}, {10}}), "its manifest has overtaken it")
	require.Equal(t, time.Millisecond+neighboursWait, c.NextWake())
	c.Tick(c.NextWake())
	require.Equal(t, []roster.RelayID{3}, out.take())

	c.Receive(time.Second, 5, &Message{Chunk: &Chunk{Route: placement.Placement{{1, 2}, {10}}, Reaches: []roster.RelayID{2, 10}, Pieces: p[8:]}})
	require.Equal(t, []roster.RelayID{10, 2}, out.take(), "no manifest comes to a forwarder that is no holder")
}

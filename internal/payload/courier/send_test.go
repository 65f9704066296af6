package courier

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/core/placement"
	"github.com/tollgate-relay/tollgate/internal/core/roster"
	"github.com/tollgate-relay/tollgate/internal/payload"
	"github.com/tollgate-relay/tollgate/internal/peer/transport"
)

func TestARegionTakesTwoBlocksOfBlobsAheadAndThenATrickle(t *testing.T) {
	const voters = 5
	c := &Courier{Table: NewTable(1 << 20)}
	offer := func(now time.Duration) (taken, fresh int) {
		for i := range byte(100) {
			if yes, first := c.TakeAhead(now, 7, auction.Hash{i}, voters, 20); first {
				taken, fresh = taken+1, fresh+1
			} else if yes {
				taken++
			}
		}
		return taken, fresh
	}
	taken, fresh := offer(time.Second)
	assert.Equal(t, [2]int{40 / voters, 40 / voters}, [2]int{taken, fresh})
	taken, fresh = offer(2 * time.Second)
	assert.Equal(t, [2]int{60 / voters, 20 / voters}, [2]int{taken, fresh}, "a blob that many relays offer is paid for once")
}

func TestTheBlobsTakenAheadGrowWithTheChainsLimit(t *testing.T) {
	c := &Courier{Table: NewTable(1 << 20)}
	for i := range byte(96) {
		taken, _ := c.TakeAhead(time.Second, 7, auction.Hash{i}, 1, 48)
		assert.True(t, taken, i)
	}
}

func TestAPeerThatMissedABidIsSentOnlyItsNewPiecesAgain(t *testing.T) {
	c, p := New(1, deaf{}, 1<<20), numbered(4)
	for _, received := range []payload.Payload{p[:3], p} {
		m := manifestOf(received)
		m.Chunk.Pieces, m.Chunk.Reaches = received, []roster.RelayID{0, 1, 2, 3}
		c.Receive(0, 0, m)
	}
	ref := manifestOf(p).Chunk.Manifest.Bid.Ref()
	sent := func(to roster.RelayID) (bytes int) {
		c.Send(placement.At(to), ref, nil, transport.Normal, func(left int) { bytes = left })
		return bytes
	}
	c.Missed(2, ref)
	assert.Equal(t, p[3:].Size(), sent(2))
	assert.Zero(t, sent(3))
}

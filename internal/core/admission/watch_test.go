package admission

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/core/message"
	"github.com/tollgate-relay/tollgate/internal/core/register"
	"github.com/tollgate-relay/tollgate/internal/core/roster"
)

// watching returns a relay that has launched nothing, and has heard of some launches elsewhere whose receipts from some regions were 400 ms late.
func watching(launches byte, late ...roster.Region) *relay {
	r := newRelay()
	for n := range launches {
		id := auction.Hash{1 + n}
		r.hear(3, &message.Valid{Bid: auction.Bid{ID: id, Key: onSale}, SentTo: []roster.RelayID{3}})
		r.wait(400 * ms)
		for _, region := range late {
			r.hear(3, &message.Receipt{Write: message.Write{ID: id, Entry: 3}, Receipt: register.Receipt{Region: region}})
		}
	}
	return r
}

func TestLateReceiptsFromMostRegionsAreABacklogForEveryRegion(t *testing.T) {
	r := watching(2, 0, 1)
	assert.Equal(t, 1400*ms, r.Peers.Backlog())
	assert.Greater(t, r.waitAfter(unknownBytes), 600*ms)
	r.wait(2 * time.Second)
	r.Peers.Woke(r.Now, r.Now)
	assert.Zero(t, r.Peers.Backlog())

	assert.Zero(t, watching(5, 1).Peers.Backlog(), "one slow region is not the network")
	assert.Zero(t, watching(1, 0, 1).Peers.Backlog(), "one launch may have been sent again")
}

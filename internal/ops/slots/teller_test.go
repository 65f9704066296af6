package slots

import (
	"context"
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/core/roster"
	"github.com/tollgate-relay/tollgate/internal/ops/config"
	"github.com/tollgate-relay/tollgate/internal/peer/rpc"
	"github.com/tollgate-relay/tollgate/internal/peer/transport"
	"github.com/tollgate-relay/tollgate/internal/records/ledger"
)

// blankPeers count their calls, and have no records.
type blankPeers struct{ calls atomic.Int64 }

func (*blankPeers) Handle(rpc.Method, rpc.Handler)           {}
func (*blankPeers) SetUrgency(rpc.Method, transport.Urgency) {}
func (p *blankPeers) Call(context.Context, roster.RelayID, rpc.Method, []byte) ([]byte, error) {
	p.calls.Add(1)
	return []byte("[]"), nil
}

func TestOnlyVotersAskALargeNetworkAboutADoubtfulSlot(t *testing.T) {
	calls := func(size int, self roster.RelayID) int {
		var relays []config.Member
		for id := roster.RelayID(0); len(relays) < size; id++ {
			relays = append(relays, config.Member{ID: id, Name: fmt.Sprint(id), Voter: id < 3})
		}
		var peers blankPeers
		recorder := NewRecorder(network, func() time.Time { return network.SlotStart(slot + 2) })
		teller := NewTeller(recorder, nil, &peers, self, func() []config.Member { return relays }, nil)
		teller.delivered = func(auction.Slot) (ledger.Row, bool) { return ledger.Row{}, false }
		assert.Equal(t, Unknown, teller.Review(t.Context(), fmt.Sprint(self), slot).Outcome)
		return int(peers.calls.Load())
	}
	assert.Equal(t, mostReviewers-1, calls(mostReviewers, 3))
	assert.Equal(t, 999, calls(1000, 2))
	assert.Zero(t, calls(1000, 3))
}

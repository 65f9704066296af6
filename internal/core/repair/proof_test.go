package repair_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/core/roster"
)

// restart returns how many copies were listed until nothing was pending.
func (n *network) restart(id roster.RelayID) (listed int) {
	for _, v := range n.voters {
		v.listed = 0
	}
	n.start(id)
	n.settle()
	for _, v := range n.voters {
		listed += v.listed
	}
	return listed
}

func provedNetwork(t *testing.T) *network {
	n := newNetwork(t, 1, 1, 1, 1)
	n.addSavedBids(2000)
	require.GreaterOrEqual(t, n.restart(0), 4000)
	return n
}

func TestOneVotersProofsSpareEveryVoterTheListing(t *testing.T) {
	n := provedNetwork(t)
	for _, id := range n.roster.AllVoters() {
		assert.Zero(t, n.restart(id))
	}
}

func TestRangesAreProvedAsTheyEnd(t *testing.T) {
	n := newNetwork(t, 1, 1, 1, 1)
	for n.closed < 1089 {
		n.addBid(n.closed+1, 0, 1+roster.RelayID(n.closed%2))
		n.closeSlot()
		n.settle()
	}
	assert.Equal(t, 4, n.restart(1), "the copies of slots 1088 and 1089")
}

func TestAProofHidesNoLoss(t *testing.T) {
	for name, harm := range map[string]func(n *network, lost auction.Ref){
		"dropped":    func(n *network, _ auction.Ref) { n.voters[1].disk = n.voters[1].disk[1:] },
		"unreadable": func(n *network, lost auction.Ref) { n.voters[1].unreadable = []auction.Ref{lost} },
		"expiring":   func(n *network, lost auction.Ref) { n.voters[1].keepsFrom = lost.Slot + 1 },
		"silent":     func(n *network, _ auction.Ref) { n.voters[1].machine = nil },
		"swapped": func(n *network, lost auction.Ref) {
			n.voters[1].disk = n.voters[1].disk[1:]
			n.addBid(lost.Slot, 1)
		},
	} {
		t.Run(name, func(t *testing.T) {
			n := provedNetwork(t)
			lost := n.voters[1].disk[0]
			harm(n, lost)
			n.restart(2)
			assert.True(t, slices.ContainsFunc(n.sent, func(s sent) bool { return s.ref == lost }))
			n.requireSafe()
		})
	}
}

func TestARefillLeavesProofs(t *testing.T) {
	n := provedNetwork(t)
	n.wipe(0)
	n.settle()
	n.requireSafe()
	assert.Zero(t, n.restart(1))
}

func TestBidsThatHadExpiredProveNothingOnceRetentionIsLonger(t *testing.T) {
	n := newNetwork(t, 1, 1, 1, 1)
	n.addBid(5, 0)
	n.voters[1].keepsFrom, n.voters[2].keepsFrom = 100, 100
	n.restart(0)
	n.voters[1].keepsFrom = 0
	n.restart(1)
	n.requireSafe()
}

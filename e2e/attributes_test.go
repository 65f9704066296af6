package e2e

import (
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/lab/chain"
)

// twinOf returns the same execution parent under another beacon root.
func twinOf(parent *chain.Parent) *chain.Parent {
	attributes := *parent.Attributes
	attributes.ParentRoot[0]++
	return &chain.Parent{Attributes: &attributes}
}

func (n *network) requireEveryRelayServes(t *testing.T, on *chain.Parent, winner auction.Hash) {
	t.Helper()
	time.Sleep(settleTime)
	for relay := range n.Relays() {
		assert.Equal(t, winner, n.header(t, relay, on).BlockHash(), "at relay %d", relay)
	}
}

func TestBidsCompeteOnlyOnTheSameAttributes(t *testing.T) {
	n := startRegistered(t, "chain.slot_length=6s")

	t.Run("one region announces a wrong root", func(t *testing.T) {
		slot := n.nextAuction()
		parent := slot.Final()
		wrong := twinOf(parent)
		correct := n.Feed(tokyo).AnnounceTwin(wrong.Attributes.ParentRoot, false)
		time.Sleep(settleTime)
		n.insist(t, tokyo, bidsPath, sszType, n.submission(wrong, 9).SSZ()).requireRefusal(t, auction.WrongAttributes)
		n.requireEveryRelayServes(t, parent, n.bid(t, usEast, parent, 5))
		n.requireEveryRelayServes(t, parent, n.bid(t, tokyo, parent, 6))
		n.insist(t, tokyo, bidsPath, sszType, n.submission(parent, 4).SSZ()).requireRefusal(t, auction.Outbid)

		correct()
		n.requireEveryRelayServes(t, parent, n.bid(t, euNorth, parent, 7))
		n.propose(t, tokyo, parent, n.header(t, tokyo, parent))

		// A header now would leave the proposer less than a twelfth of the slot.
		sleepUntil(slot.Start.Add(n.eth.SlotDuration/4 + 50*time.Millisecond))
		n.insist(t, usWest, headerPath(parent), sszType, nil).requireRefusal(t, auction.TooLate)
	})

	t.Run("a reorg keeps the execution parent", func(t *testing.T) {
		parent := n.nextAuction().Final()
		twin := twinOf(parent)
		var reorgsBack []func()
		for region := range n.Relays() {
			reorgsBack = append(reorgsBack, n.Feed(region).AnnounceTwin(twin.Attributes.ParentRoot, true))
		}
		time.Sleep(settleTime)
		n.requireEveryRelayServes(t, twin, n.bid(t, usEast, twin, 9))

		for _, reorgBack := range reorgsBack {
			reorgBack()
		}
		time.Sleep(settleTime)
		n.insist(t, tokyo, headerPath(parent), sszType, nil).require(t, http.StatusNoContent)
		n.requireEveryRelayServes(t, parent, n.bid(t, euWest, parent, 5))
		n.insist(t, usEast, bidsPath, sszType, n.submission(twin, 10).SSZ()).requireRefusal(t, auction.AbandonedParent)
	})
}

func TestABidOnARootThatOnlyItsBuilderHasSeenIsNeverOutbid(t *testing.T) {
	n := startRegistered(t, "chain.slot_length=12s")
	gateway := n.gatewayTo(t, 1, usEast)
	parent := n.nextAuction().Final()
	twin := twinOf(parent)
	n.bid(t, usEast, parent, 9)
	time.Sleep(settleTime)
	n.insist(t, usEast, bidsPath, sszType, n.submission(parent, 4).SSZ()).requireRefusal(t, auction.Outbid)
	n.insist(t, usEast, bidsPath, sszType, n.submission(twin, 5).SSZ()).requireRefusal(t, auction.UnknownParent)
	n.insist(t, usEast, bidsPath, jsonType, n.submission(twin, 6).JSON()).requireRefusal(t, auction.UnknownParent)
	asRbuilder(t, gateway.url(), 1, "", n.submission(twin, 7)).requireRefusal(t, auction.UnknownParent)
}

package e2e

import (
	"fmt"
	"testing"
	"time"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
)

func TestAnotherBuildersBidForTheSameBlockIsUnsold(t *testing.T) {
	n := startNetwork(t, "chain.fork=gloas", "chain.slot_length=6s")
	a, theirs := n.winSlot(t, usEast)
	theirs.Message.BuilderIndex++
	n.insist(t, tokyo, beaconBlocks, sszType, theirs.SignBlock(n.eth, a).SSZ()).requireRefusal(t, auction.UnknownBid)
	sleepUntil(n.eth.SlotStart(a.Slot).Add(n.eth.SlotDuration / 2))
	n.requireSays(t, euWest, fmt.Sprint("slot ", a.Slot), true, "is UNSOLD: .*from elsewhere")
}

func TestARelayWhoseNodeHasStalledLearnsOfAnOrphanFromItsPeers(t *testing.T) {
	n := startRegistered(t, "chain.fork=fulu", "chain.slot_length=6s", `chain.events=[{kind="late_head", slot=3, at="1s"}]`)
	sold := n.Plan.Slot(2).Final()
	sleepUntil(sold.Announced)
	n.bid(t, euWest, sold, 1e17)
	time.Sleep(settleTime)
	defer n.Feed(usEast).Stall()()
	n.propose(t, usEast, sold, n.header(t, tokyo, sold))
	n.requireLogged(t, usEast, "slot 2 was missed")
}

package e2e

import (
	"fmt"
	"math"
	"testing"
	"time"

	"github.com/attestantio/go-eth2-client/spec/gloas"
	"github.com/stretchr/testify/require"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/lab/scenario"
)

func TestAnotherBuildersBidForTheSameBlockIsUnsold(t *testing.T) {
	t.Parallel()
	for cause, change := range map[string]func(*gloas.ExecutionPayloadBid){
		"from elsewhere":      func(bid *gloas.ExecutionPayloadBid) { bid.BuilderIndex++ },
		"built its own block": func(bid *gloas.ExecutionPayloadBid) { bid.BuilderIndex = math.MaxUint64 },
	} {
		t.Run(cause, func(t *testing.T) {
			n := startNetwork(t, "chain.fork=gloas", "chain.slot_length=6s")
			a, theirs := n.winSlot(t, usEast)
			change(theirs.Message)
			n.insist(t, tokyo, beaconBlocks, sszType, theirs.SignBlock(n.eth, a).SSZ()).requireRefusal(t, auction.UnknownBid)
			sleepUntil(n.eth.SlotStart(a.Slot).Add(n.eth.SlotDuration / 2))
			n.requireSays(t, euWest, fmt.Sprint("slot ", a.Slot), true, "is UNSOLD: [^\n]*"+cause)
		})
	}
}

func TestASlotsStoryOutlastsARollingRestartAndACrashOfEveryRelay(t *testing.T) {
	n := startRegistered(t)
	sleepUntil(n.eth.SlotStart(n.eth.SlotAt(time.Now()) + 1))
	sold := n.nextAuction()
	n.bid(t, euWest, sold.Final(), 1e17)
	time.Sleep(settleTime)
	n.propose(t, usEast, sold.Final(), n.header(t, tokyo, sold.Final()))
	sleepUntil(n.eth.SlotStart(sold.Number + 2).Add(settleTime))
	for _, fault := range []scenario.Kind{scenario.Restart, scenario.Kill} {
		require.NoError(t, n.breakNow(t, fault, "all")())
		for relay := range n.Relays() {
			n.awaitReady(t, relay)
		}
		n.requireSays(t, usWest, fmt.Sprint("slot ", sold.Number), true,
			`won with 0.1 ETH.*is DELIVERED: \S+ published.*reached eu-west-1.*Requests for a header.*127.0.0.0/24 Go-http-client.*at tokyo-1`)
	}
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

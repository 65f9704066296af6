package e2e

import (
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tollgate-relay/tollgate/internal/chain/eth/ethtest"
	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/lab/chain"
	"github.com/tollgate-relay/tollgate/internal/ops/status"
	"github.com/tollgate-relay/tollgate/internal/payload"
)

type badBid struct {
	name  string
	cause auction.Code
	body  []byte
}

// badBids are each wrong in one way, and offer far more than the honest bid.
func (n *network) badBids(on *chain.Parent) []badBid {
	const high = 1_000_000
	body := n.body(on.Attributes.Slot, 0)
	changed := func(change func(*ethtest.Bid)) []byte {
		bid, attributes := n.newBid(on, high), *on.Attributes
		bid.Attributes = &attributes
		change(&bid)
		return bid.Submit(body).SSZ()
	}
	valid := n.newBid(on, high).Submit(body)
	const signatureAt = 248
	forged := valid.SSZ()
	otherSignature := n.submission(on, high+1).Trace.Signature
	copy(forged[signatureAt:], otherSignature[:])
	otherBody := ethtest.Body{Transactions: ethtest.Transactions(99, 3, 200)}
	swapped := valid
	swapped.Payload = n.newBid(on, high).Sign(body.Digest()).Payload(otherBody)

	return []badBid{
		{"signature", auction.BadSignature, forged},
		{"block hash", auction.BadPayload, swapped.SSZ()},
		{"parent", auction.UnknownParent, changed(func(b *ethtest.Bid) { b.Attributes.ParentHash[0]++ })},
		{"future slot", auction.UnknownParent, changed(func(b *ethtest.Bid) { b.Attributes.Slot += 50 })},
		{"past slot", auction.PastSlot, changed(func(b *ethtest.Bid) { b.Attributes.Slot = 0 })},
		{"randao", auction.WrongAttributes, changed(func(b *ethtest.Bid) { b.Attributes.PrevRandao[0]++ })},
		{"timestamp", auction.WrongAttributes, changed(func(b *ethtest.Bid) { b.Attributes.Timestamp++ })},
		{"gas limit", auction.WrongAttributes, changed(func(b *ethtest.Bid) { b.GasLimit++ })},
		{"proposer", auction.WrongProposer, changed(func(b *ethtest.Bid) { b.Attributes.Proposer = ethtest.Validator(validators).Public() })},
		{"fee recipient", auction.WrongFeeRecipient, changed(func(b *ethtest.Bid) { b.FeeRecipient[0]++ })},
		{"unlisted builder", auction.BuilderNotAllowed, changed(func(b *ethtest.Bid) { b.Builder = ethtest.Builder(9999) })},
		{"cut in the trace", auction.Malformed, valid.SSZ()[:100]},
		{"cut in the payload", auction.Malformed, valid.SSZ()[:600]},
		{"oversized", auction.TooLarge, append(valid.SSZ(), make([]byte, payload.MaxBytes)...)},
	}
}

func TestBadBidsNeverEnterOrSuppress(t *testing.T) {
	n := startRegistered(t, "chain.slot_length=6s")
	parent := n.nextAuction().Final()
	for i, bad := range n.badBids(parent) {
		t.Run(bad.name, func(t *testing.T) {
			n.insist(t, i%len(n.Relays()), bidsPath, sszType, bad.body).requireRefusal(t, bad.cause)
		})
	}
	n.insist(t, usEast, headerPath(parent), sszType, nil).require(t, http.StatusNoContent)

	honest := n.bid(t, usEast, parent, 1)
	time.Sleep(settleTime)
	for relay := range n.Relays() {
		assert.Equal(t, honest, n.header(t, relay, parent).BlockHash())
	}
}

func TestOnlyTheProposersFirstBlockUnlocksAPayload(t *testing.T) {
	n := startRegistered(t, "chain.slot_length=6s")
	slot := n.nextAuction()
	parent := slot.Final()
	var headers []ethtest.Header
	for _, wei := range []uint64{100, 200} {
		n.bid(t, usEast, parent, wei)
		time.Sleep(settleTime)
		headers = append(headers, n.header(t, euWest, parent))
	}
	sleepUntil(slot.Start)

	forged := headers[0].SignBlock(n.eth, parent.Attributes)
	forged.Sign(n.eth, ethtest.Validator(validators))
	n.insist(t, usWest, blocksV1, sszType, forged.SSZ()).requireRefusal(t, auction.BadSignature)
	n.insist(t, usWest, blocksV1, sszType, forged.SSZ()[:200]).requireRefusal(t, auction.Malformed)
	assert.Empty(t, n.Recorder.History().Publications)

	n.propose(t, euWest, parent, headers[1])
	second := headers[0].SignBlock(n.eth, parent.Attributes)
	n.insist(t, tokyo, blocksV1, sszType, second.SSZ()).requireRefusal(t, auction.Equivocation)
}

func TestOnlyAListedBuildersPayloadTravelsUnchecked(t *testing.T) {
	simulator := httptest.NewServer(chain.Simulator{})
	t.Cleanup(simulator.Close)
	n := startWithSimulator(t, simulator.URL, "chain.slot_length=6s")
	n.registerAll(t)
	parent := n.nextAuction().Final()
	const junkBytes = 2_000_000
	sentForJunkFrom := func(builder int, wei uint64) sent {
		bid, body := n.newBid(parent, wei), n.body(parent.Attributes.Slot, 0)
		bid.Builder = ethtest.Builder(builder)
		n.insist(t, usEast, bidsPath, sszType, bid.Submit(body).SSZ()).require(t, http.StatusOK)

		// That has earned the sender a grant.
		bid.Value = auction.Wei(wei + 1)
		junk := bid.Submit(body)
		junk.Payload = bid.Sign(body.Digest()).Payload(ethtest.Body{Transactions: ethtest.Transactions(wei, junkBytes/10_000, 10_000)})
		before := n.sentSince(t, usEast, sent{})
		n.call(t, usEast, bidsPath, sszType, junk.SSZ()).requireRefusal(t, auction.BadPayload)
		time.Sleep(settleTime)
		return n.sentSince(t, usEast, before)
	}
	assert.Less(t, sentForJunkFrom(9999, 100).bulk, uint64(junkBytes/20), "a stranger")
	assert.Greater(t, sentForJunkFrom(0, 200).farBulk(), uint64(junkBytes/10), "a listed builder")
}

// sent counts a relay's bytes. Bulk leaves out gossip, which grows with the time that a test takes.
type sent struct{ bulk, crossRegion uint64 }

// farBulk is the most bulk that can have left the region.
func (s sent) farBulk() uint64 { return min(s.bulk, s.crossRegion) }

func (n *network) sentSince(t *testing.T, relay int, before sent) sent {
	t.Helper()
	var s status.Status
	require.NoError(t, status.Fetch(t.Context(), n.Relays()[relay].AdminURL(), "/status", &s))
	return sent{s.Counters["bulk_bytes_queued"] - before.bulk, s.Counters["cross_region_bytes_sent"] - before.crossRegion}
}

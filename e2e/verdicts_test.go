package e2e

import (
	"bytes"
	"encoding/json"
	"fmt"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tollgate-relay/tollgate/builder"
	"github.com/tollgate-relay/tollgate/internal/chain/eth"
	"github.com/tollgate-relay/tollgate/internal/chain/eth/ethtest"
	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/ingest/stream"
	"github.com/tollgate-relay/tollgate/internal/lab/scenario"
	"github.com/tollgate-relay/tollgate/internal/web"
	"github.com/tollgate-relay/tollgate/internal/web/webtest"
)

func TestABuilderLearnsWhyItsBidLostOrThatNobodyCanTell(t *testing.T) {
	n := startRegistered(t, "chain.slot_length=6s")
	firstWhole := n.eth.SlotAt(time.Now()) + 3
	m, relays := &builderMachine{dir: t.TempDir()}, n.Relays()
	m.withKey(t, "authorize", "--firm-bids")
	m.startGateway(t, "--relay", relays[usEast].URL, "--relay", relays[usWest].URL)
	m.awaitStatus(t, "standing by", 1)

	parent := n.Plan.Slot(max(firstWhole, n.eth.SlotAt(time.Now())+2)).Final()
	slot := parent.Attributes.Slot
	sleepUntil(parent.Announced.Add(200 * time.Millisecond))
	won := n.bid(t, euWest, parent, 200)
	time.Sleep(settleTime)
	streamed, posted, forged := n.submission(parent, 150), n.submission(parent, 140), n.submission(parent, 130)
	forgery := bytes.Replace(forged.SSZ(), forged.Trace.Signature[:], posted.Trace.Signature[:], 1)
	asRbuilder(t, m.url(), 1, "", streamed).requireRefusal(t, auction.Outbid)
	n.insist(t, euNorth, bidsPath, sszType, posted.SSZ()).requireRefusal(t, auction.Outbid)
	n.insist(t, euNorth, bidsPath, sszType, forgery).requireRefusal(t, auction.Outbid)
	n.propose(t, tokyo, parent, n.header(t, tokyo, parent))
	sleepUntil(n.eth.SlotStart(slot).Add(n.eth.AttestationsDue(slot) * 7 / 8)) // headers are over, and blocks are not
	early, err := builder.Dialer{}.Verdicts(t.Context(), relays[tokyo].URL, firstBuilder, slot, streamed.Trace.BlockHash)
	require.NoError(t, err)
	require.True(t, early.Bids[len(early.Bids)-1].Ranked)
	sleepUntil(n.eth.SlotStart(slot).Add(n.eth.SlotDuration / 2))

	path := func(block auction.Hash) string { return fmt.Sprintf("%s/%d/%s", stream.VerdictsPath, slot, block) }
	requireLost := func(found *builder.Verdicts) {
		t.Helper()
		last := found.Bids[len(found.Bids)-1]
		require.Equal(t, []any{auction.Outbid, won.String(), "200"}, []any{last.Code, last.BeatenBy.BlockHash, last.BeatenBy.Value})
		require.WithinRange(t, time.UnixMilli(last.ReceivedAt), parent.Announced, time.UnixMilli(last.AnsweredAt))
		require.Equal(t, won.String(), found.Delivered.BlockHash)
	}
	for _, bid := range []ethtest.Submission{streamed, posted} {
		found, err := builder.Dialer{}.Verdicts(t.Context(), relays[tokyo].URL, firstBuilder, slot, bid.Trace.BlockHash)
		require.NoError(t, err)
		requireLost(found)
		passedOn, found := ask(t, m.url()+path(bid.Trace.BlockHash), nil, nil), &builder.Verdicts{}
		passedOn.require(t, http.StatusOK)
		require.NoError(t, json.Unmarshal(passedOn.body, &found))
		requireLost(found)
	}

	lost := posted.Trace.BlockHash
	with := func(permit string, block auction.Hash) answer {
		return ask(t, relays[tokyo].URL+path(block), webtest.Headers{"Authorization": permit}, nil)
	}
	soon := func() time.Time { return time.Now().Add(stream.MaxPermitLife / 2) }
	as := func(key *eth.SecretKey, block auction.Hash) answer {
		return with(stream.SignVerdictsPermit(key, nil, slot, block, soon()), block)
	}
	as(firstBuilder, forged.Trace.BlockHash).require(t, http.StatusNotFound)
	as(ethtest.Builder(1), lost).require(t, http.StatusNotFound)
	as(ethtest.Builder(999), lost).requireRefusal(t, auction.BuilderNotAllowed)
	with("", lost).requireRefusal(t, web.Unauthorized)

	restart := n.breakNow(t, scenario.Kill, relays[euNorth].Name)
	as(firstBuilder, lost).requireRefusal(t, auction.Unavailable)
	require.Contains(t, string(ask(t, m.url()+path(lost), nil, nil).body), "at "+relays[euNorth].Name+", no answer came")
	require.Contains(t, string(as(firstBuilder, won).body), `"verdict":"saved"`)
	require.NoError(t, restart())
	n.awaitReady(t, euNorth)
	require.Eventually(t, func() bool { return as(firstBuilder, lost).status != http.StatusServiceUnavailable }, time.Minute, 100*time.Millisecond)
	as(firstBuilder, lost).requireRefusal(t, auction.Expired)

	m.withKey(t, "revoke", "--relay", relays[usEast].URL)
	m.awaitStatus(t, "the builder has revoked this gateway", 2)
	ask(t, m.url()+path(won), nil, nil).requireRefusal(t, auction.BuilderNotAllowed)
}

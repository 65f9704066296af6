package e2e

import (
	"bufio"
	"bytes"
	"compress/gzip"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tollgate-relay/tollgate/builder"
	"github.com/tollgate-relay/tollgate/internal/chain/eth/ethtest"
	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/payload"
)

// asRbuilder sends a bid with the request line and headers of rbuilder at 4f2ed9e, set to
// use_ssz_for_submit and use_gzip_for_submit. token is its api_token_header, or empty.
func asRbuilder(t *testing.T, url string, sequence int, token string, bid ethtest.Submission) answer {
	t.Helper()
	var body bytes.Buffer
	packer := gzip.NewWriter(&body)
	_, err := packer.Write(bid.SSZ())
	require.NoError(t, errors.Join(err, packer.Close()))

	host := strings.TrimPrefix(url, "http://")
	head := fmt.Sprintf("POST %s?cancellations=1 HTTP/1.1\r\nx-sequence: %d\r\n", bidsPath, sequence)
	if token != "" {
		head += "x-api-token: " + token + "\r\n"
	}
	head += fmt.Sprintf("content-type: %s\r\ncontent-encoding: gzip\r\naccept: */*\r\nhost: %s\r\ncontent-length: %d\r\n\r\n", sszType, host, body.Len())

	conn, err := new(net.Dialer).DialContext(t.Context(), "tcp", host)
	require.NoError(t, err)
	defer conn.Close()
	go func() { _, _ = conn.Write(append([]byte(head), body.Bytes()...)) }()
	response, err := http.ReadResponse(bufio.NewReader(conn), nil)
	require.NoError(t, err)
	defer response.Body.Close()
	text, err := io.ReadAll(response.Body)
	require.NoError(t, err)
	return answer{response.StatusCode, text}
}

func TestAnUnmodifiedBuilderWinsASlot(t *testing.T) {
	n := startNetwork(t, "traffic.blobs=1", "chain.slot_length=6s")
	n.registerAll(t)
	slot := n.nextAuction()
	parent, body := slot.Final(), n.body(slot.Number, 2)
	bid := func(wei uint64) ethtest.Submission { return n.newBid(parent, wei).Submit(body) }

	unaware := asRbuilder(t, n.Relays()[usEast].URL, 1, "", bid(300))
	unaware.requireRefusal(t, "cancellations_disabled")
	require.Contains(t, string(unaware.body), "api_token_header")

	winner := bid(200)
	saved := asRbuilder(t, n.Relays()[usEast].URL, 2, "firm-bids", winner)
	saved.require(t, http.StatusOK)
	require.Empty(t, saved.body, "rbuilder takes no other body for success")

	lower := asRbuilder(t, n.Relays()[usEast].URL, 3, "firm-bids", bid(100))
	lower.requireRefusal(t, auction.Outbid)
	require.Contains(t, string(lower.body), `"message":"accepted bid below floor, skipped validation"`)

	time.Sleep(settleTime)
	header := n.header(t, euWest, parent)
	require.Equal(t, winner.Trace.BlockHash, header.BlockHash())
	require.EqualValues(t, 200, header.Message.Value.Uint64())
	n.propose(t, usWest, parent, header)
}

func TestBlobsSentAheadAreCopiedBeforeAnyBidAndStillChecked(t *testing.T) {
	n := startRegistered(t, "traffic.blobs=1", "chain.slot_length=6s")
	client, err := builder.Dial(t.Context(), n.Relays()[usEast].URL, ethtest.Builder(0))
	require.NoError(t, err)
	defer client.Close()
	slot := n.nextAuction()
	parent, good, bad := slot.Final(), n.body(slot.Number, 2), n.body(slot.Number+1, 1)
	spoiled := slices.Clone(bad.Blobs[0].Piece.Data)
	spoiled[len(spoiled)-1] ^= 1
	bad.Blobs[0].Piece = payload.NewPiece(spoiled)

	before := n.sentSince(t, usEast, sent{})
	for _, blob := range slices.Concat(good.Blobs, bad.Blobs) {
		code := make(chan builder.Code, 1)
		require.NoError(t, client.SendBlob(slot.Number, blob.Piece, func(answer builder.Answer, _ error) { code <- answer.Code }))
		require.Equal(t, builder.Taken, <-code)
	}
	for deadline := time.Now().Add(patience); n.sentSince(t, usEast, before).farBulk() < uint64(2*len(spoiled)); time.Sleep(20 * time.Millisecond) {
		require.True(t, time.Now().Before(deadline), "the blobs did not leave the region")
	}

	winner := n.newBid(parent, 100).Submit(good)
	answer, err := client.Submit(t.Context(), winner.SSZ())
	require.NoError(t, err)
	require.Equal(t, builder.Saved, answer.Code, answer.Detail)
	answer, err = client.Submit(t.Context(), n.newBid(parent, 200).Submit(bad).SSZ())
	require.NoError(t, err)
	require.Equal(t, auction.BadPayload, answer.Code, answer.Detail)

	time.Sleep(settleTime)
	header := n.header(t, tokyo, parent)
	require.Equal(t, winner.Trace.BlockHash, header.BlockHash())
	n.propose(t, tokyo, parent, header)
}

package gateway_test

import (
	"bytes"
	"context"
	"encoding/binary"
	"io"
	"maps"
	"net"
	"net/http"
	"slices"
	"testing"
	"time"

	"github.com/klauspost/compress/zstd"
	"github.com/stretchr/testify/require"

	"github.com/tollgate-relay/tollgate/internal/base/bubble"
	"github.com/tollgate-relay/tollgate/internal/chain/eth"
	"github.com/tollgate-relay/tollgate/internal/chain/eth/ethtest"
	"github.com/tollgate-relay/tollgate/internal/chain/hydration"
	"github.com/tollgate-relay/tollgate/internal/chain/hydration/hydrationtest"
	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/gateway"
	"github.com/tollgate-relay/tollgate/internal/gateway/tcpbids"
	"github.com/tollgate-relay/tollgate/internal/ingest"
	"github.com/tollgate-relay/tollgate/internal/ingest/wholebody"
	"github.com/tollgate-relay/tollgate/internal/payload"
	"github.com/tollgate-relay/tollgate/internal/web/webtest"
)

func commonBid(network *eth.Network, builder int, wei uint64) ethtest.Submission {
	bid := ethtest.NewBid(network, ethtest.Attributes(network, slot, ethtest.Hash("parent", 1), 0), ethtest.Builder(builder), auction.Wei(wei))
	bid.Common, bid.AccessListBytes = true, 500
	return bid.Submit(ethtest.NewBody(eth.Gloas, 1, 2000, 0))
}

// startFirm starts a relay in Gloas, and a gateway for two builders that have consented to firm bids.
func startFirm(t testing.TB, config gateway.Config) (*relay, *front) {
	t.Helper()
	r := startRelay(t, networkIn(eth.Gloas))
	config.Logins = []gateway.Login{{Key: ethtest.Builder(0), FirmBids: true}, {Key: ethtest.Builder(1), FirmBids: true}}
	return r, startGateway(t, config, r)
}

func (f *front) dialTCP(t testing.TB, builder int) *tcpbids.Client {
	t.Helper()
	conn, err := bubble.Dial(t.Context(), "tcp", f.tcp)
	require.NoError(t, err)
	client, err := tcpbids.Open(t.Context(), conn, ethtest.Builder(builder).Public())
	require.NoError(t, err)
	return client
}

func answerTo(t testing.TB, await func(context.Context) (tcpbids.Answer, error)) tcpbids.Answer {
	t.Helper()
	answer, err := await(t.Context())
	require.NoError(t, err)
	return answer
}

func withHeader(headers webtest.Headers, name, value string) webtest.Headers {
	headers = maps.Clone(headers)
	headers[name] = value
	return headers
}

// withZstd adds the encodings that yield a trace only once a whole block of theirs has come.
func withZstd(t testing.TB, ssz, json []byte) map[string]webtest.Encoding {
	t.Helper()
	all := webtest.EncodingsOf(t, ssz, json)
	for _, name := range []string{"ssz", "json"} {
		all[name+" zstd"] = webtest.Encoding{Headers: withHeader(all[name].Headers, "Content-Encoding", "zstd"), Body: zstd.EncodeTo(nil, all[name].Body)}
	}
	return all
}

func TestABeatenZstdBodyIsAnsweredBeforeItsEnd(t *testing.T) {
	r := startRelay(t, networkIn(eth.Gloas))
	r.refuseWith(outbid)
	e := withZstd(t, newBid(r.network, 1, ethtest.NewBody(eth.Gloas, 1, 2<<20, 0)).SSZ(), nil)["ssz zstd"]
	conn := r.direct.Dial(t, 1)
	conn.Begin(t, wholebody.Path, e.Headers, len(e.Body))
	conn.Send(t, e.Body[:220<<10])
	conn.Reply(t).RequireRefusal(t, http.StatusAccepted, auction.Outbid)
}

func TestEveryFormReachesTheRelayWithItsRootAndType(t *testing.T) {
	r, f := startFirm(t, gateway.Config{})
	offers := make(chan *ingest.Offer, 1)
	r.judgeWith(func(ctx context.Context, offer *ingest.Offer) error { offers <- offer; return r.save(ctx, offer) })
	bid, sender, tcp := commonBid(r.network, 0, 100), new(hydrationtest.Sender), f.dialTCP(t, 0)
	requireSaved := func(form any, trustless bool) {
		require.Equal(t, bid.Payload.Root(), receive(t, r.saved).Root(), form)
		offer := receive(t, offers)
		require.Equal(t, []any{bid.Trace.ParentRoot, trustless}, []any{offer.ParentRoot, offer.Trustless}, form)
	}
	for name, e := range withZstd(t, bid.SSZ(), bid.JSON()) {
		for _, to := range []*webtest.Server{f.Server, r.direct} {
			require.Empty(t, string(to.Post(t, wholebody.Path, withHeader(e.Headers, "X-Bid-Type", "trustless-full"), e.Body).Body), name)
			requireSaved(name, true)
		}
	}
	for range 2 { // with new items, and then with keys
		for name, e := range withZstd(t, sender.SSZ(bid.Fork, hydration.V1, bid.Payload), new(hydrationtest.Sender).JSON(bid.Fork, bid.Payload)) {
			require.Empty(t, string(f.Post(t, wholebody.Path, withHeader(e.Headers, "x-hydrate", "true"), e.Body).Body), name)
			requireSaved(name, false)
		}
	}
	for flags, body := range map[tcpbids.Flags][]byte{
		0x00: bid.SSZ(),
		0x4c: zstd.EncodeTo(nil, bid.SSZ()),
		0x01: sender.SSZ(bid.Fork, hydration.V1, bid.Payload),
		0x51: sender.SSZ(bid.Fork, hydration.V2, bid.Payload),
	} {
		require.Nil(t, answerTo(t, tcp.Send(flags, body)).Refusal(), flags)
		requireSaved(flags, flags >= 0x40)
	}
}

// Its offset moves the first one, by which a whole body's layout is known.
func TestADehydratedBodyMayHaveATransactionsRoot(t *testing.T) {
	for _, fork := range []eth.Fork{eth.Fulu, eth.Gloas} {
		r := startRelay(t, networkIn(fork))
		bid := commonBid(r.network, 0, 100)
		body := (&hydrationtest.Sender{UltraSound: true}).SSZ(fork, hydration.V1, bid.Payload)
		require.Empty(t, string(startGateway(t, gateway.Config{}, r).Post(t, wholebody.Path, withHeader(webtest.SendSSZ, "X-Hydrate", "true"), body).Body))
		require.Equal(t, bid.Payload.Root(), receive(t, r.saved).Root())
	}
}

func TestWhatIsNotOnOfferIsRefusedByName(t *testing.T) {
	r, f := startFirm(t, gateway.Config{})
	body, tcp := commonBid(r.network, 0, 100).SSZ(), f.dialTCP(t, 0)
	for _, to := range []*webtest.Server{f.Server, r.direct} {
		for _, name := range []string{"trustless-partial", "native"} {
			require.Contains(t, to.Post(t, wholebody.Path, withHeader(webtest.SendSSZ, "X-Bid-Type", name), body).RequireRefusal(t, 400, eth.WrongBidType), name)
		}
	}
	require.Contains(t, r.direct.Post(t, wholebody.Path, withHeader(webtest.SendSSZ, "X-Hydrate", "true"), body).RequireRefusal(t, 400, auction.Malformed), "gateway")
	for flags, want := range map[tcpbids.Flags]string{
		tcpbids.TrustlessPartial: "trustless-partial", tcpbids.Adjustments: "adjustments", tcpbids.MergingV2: "mergeable",
		tcpbids.Zstd: "cannot read the body", tcpbids.DehydratedV2: "malformed dehydrated gloas submission (v2)",
	} {
		answer := answerTo(t, tcp.Send(flags, body))
		require.Equal(t, tcpbids.Invalid, answer.Status)
		require.Contains(t, answer.Text, want)
	}
	require.Equal(t, auction.BuilderNotAllowed, answerTo(t, tcp.Send(0, commonBid(r.network, 1, 100).SSZ())).Refusal().Code)
	require.Zero(t, r.offers.Load())
	require.Nil(t, answerTo(t, tcp.Send(0, body)).Refusal(), "the connection outlives them all")
}

func TestZstdIsBounded(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		r, f := startFirm(t, gateway.Config{})
		bid, tcp := commonBid(r.network, 0, 100).SSZ(), f.dialTCP(t, 0)
		for want, body := range map[string][]byte{
			"body is over the limit": zstd.EncodeTo(nil, append(bid, make([]byte, payload.MaxBytes)...)),
			"window is over":         append(zstd.EncodeTo(nil, bid), 0x28, 0xb5, 0x2f, 0xfd, 0, (24-10)<<3, 1, 0, 0),
		} {
			for _, to := range []*webtest.Server{f.Server, r.direct} {
				require.Contains(t, to.Post(t, wholebody.Path, withHeader(webtest.SendSSZ, "Content-Encoding", "zstd"), body).RequireRefusal(t, 413, auction.TooLarge), want)
			}
			require.Contains(t, answerTo(t, tcp.Send(tcpbids.Zstd, body)).Text, want)
		}
	})
}

func TestBeatenBidsFeedTheirOwnBuildersCacheOnly(t *testing.T) {
	r, f := startFirm(t, gateway.Config{})
	r.refuseWith(outbid)
	sender, tcp := new(hydrationtest.Sender), f.dialTCP(t, 0)
	dehydrated := func(builder int, wei uint64) []byte {
		return sender.SSZ(eth.Gloas, hydration.V1, commonBid(r.network, builder, wei).Payload)
	}
	first, second := tcp.Send(tcpbids.DehydratedV1, dehydrated(0, 1)), tcp.Send(tcpbids.DehydratedV1, dehydrated(0, 2))
	require.Equal(t, tcpbids.Answer{Sequence: 2, Text: "accepted bid below floor, skipped validation"}, answerTo(t, second))
	require.Equal(t, auction.Outbid, answerTo(t, first).Refusal().Code)

	r.judgeWith(r.save)
	headers := withHeader(webtest.SendSSZ, "X-Submission-Type", "dehydrated")
	require.Equal(t, http.StatusOK, f.Post(t, wholebody.Path, headers, dehydrated(0, 3)).Status)
	require.Contains(t, f.Post(t, wholebody.Path, headers, dehydrated(1, 4)).RequireRefusal(t, 400, hydration.UnknownKey), "hydration: unknown tx hash at index 0")
}

func TestTCPNeedsAnUnlistedBuildersConsentToFirmBids(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		r := startRelay(t, networkIn(eth.Gloas))
		r.unlisted.Store(true)
		r.mux.Route(http.MethodGet, "/eth/v1/builder/status", func(http.ResponseWriter, *http.Request) error { return nil })
		answer := answerTo(t, startGateway(t, gateway.Config{Logins: []gateway.Login{{Key: ethtest.Builder(0)}}}, r).dialTCP(t, 0).Send(0, commonBid(r.network, 0, 1).SSZ()))
		require.Equal(t, wholebody.ErrNoCancellations.Code, answer.Refusal().Code)
		require.Zero(t, r.offers.Load())
	})
}

func TestBidsThatWaitOverTCPAreBounded(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		r, f := startFirm(t, gateway.Config{BodyMemory: 256 << 10})
		decided := make(chan struct{})
		r.judgeWith(func(context.Context, *ingest.Offer) error { <-decided; return outbid })
		tcp, body := f.dialTCP(t, 0), commonBid(r.network, 0, 1).SSZ()
		for range 16 {
			tcp.Send(0, body)
		}
		require.Equal(t, auction.Overloaded, answerTo(t, tcp.Send(0, body)).Refusal().Code)
		close(decided)
		require.Eventually(t, func() bool { return answerTo(t, tcp.Send(0, body)).Refusal().Code == auction.Outbid }, soon, poll)
	})
}

func frame(length int, content ...[]byte) []byte {
	return slices.Concat(binary.LittleEndian.AppendUint32(nil, uint32(length)), make([]byte, 8), slices.Concat(content...))
}

func registration(builder int) []byte {
	return frame(64, make([]byte, 16), new(ethtest.Builder(builder).Public())[:])
}

// exchange returns all that the gateway sends before it closes the connection.
func (f *front) exchange(t testing.TB, sent []byte, hangUp bool) []byte {
	t.Helper()
	conn, err := new(net.Dialer).DialContext(t.Context(), "tcp", f.tcp)
	require.NoError(t, err)
	defer conn.Close()
	require.NoError(t, conn.(*net.TCPConn).SetLinger(0))
	require.NoError(t, conn.SetDeadline(time.Now().Add(2*soon)))
	_, err = conn.Write(sent)
	require.NoError(t, err)
	if hangUp {
		require.NoError(t, conn.(*net.TCPConn).CloseWrite())
	}
	answers, err := io.ReadAll(conn)
	require.NoError(t, err)
	return answers
}

func TestABadFrameIsToldWhyItsConnectionEnds(t *testing.T) {
	_, f := startFirm(t, gateway.Config{})
	header := []byte{0, 0, 1, 2, 0, 0}
	for want, c := range map[string]struct {
		sent     []byte
		sequence uint32
	}{
		"must be a registration of 64 bytes": {sent: []byte("POST / HTTP/1.1\r\n\r\n")},
		"not authorized for builder":         {sent: registration(2)},
		"too short":                          {sent: append(registration(0), frame(2, header[:2])...)},
		"over the limit":                     {append(registration(0), frame(1<<31, header)...), 258},
		"did not arrive in time":             {append(registration(0), frame(100, header)...), 258},
	} {
		t.Run(want, func(t *testing.T) {
			t.Parallel()
			answer := f.exchange(t, c.sent, false)
			require.EqualValues(t, len(answer)-12, binary.LittleEndian.Uint32(answer))
			require.Equal(t, c.sequence, binary.LittleEndian.Uint32(answer[12:]))
			require.Equal(t, []byte{1, 25, 0, 0, 0}, answer[32:37])
			require.Contains(t, string(answer[37:]), want)
		})
	}
}

func FuzzTCPBid(f *testing.F) {
	r, g := startFirm(f, gateway.Config{})
	r.judgeWith(func(ctx context.Context, offer *ingest.Offer) error { _, err := fetch(ctx, offer); return err })
	bid, tcp := commonBid(r.network, 0, 1), g.dialTCP(f, 0)
	f.Add(byte(0), bid.SSZ())
	f.Add(byte(tcpbids.Zstd), zstd.EncodeTo(nil, bid.SSZ()))
	f.Add(byte(tcpbids.DehydratedV2), new(hydrationtest.Sender).SSZ(bid.Fork, hydration.V2, bid.Payload))
	f.Add(byte(0), registration(0))
	f.Fuzz(func(t *testing.T, flags byte, body []byte) {
		if _, err := tcpbids.ReadRegistration(bytes.NewReader(body)); err == nil {
			require.EqualValues(t, 64, binary.LittleEndian.Uint32(body))
		}
		answer := answerTo(t, tcp.Send(tcpbids.Flags(flags), body))
		require.NotEqual(t, tcpbids.Internal, answer.Status, answer.Text)
	})
}

func TestDutiesAndBidCapsHaveTheOtherRelaysForms(t *testing.T) {
	_, f := startFirm(t, gateway.Config{})
	const duties = "/relay/v1/builder/validators"
	require.Contains(t, string(f.Get(t, duties, nil).Body), `"preferences":{"censoring":false,"filtering":"global","disable_optimistic":false}`)
	require.Contains(t, string(f.Get(t, duties+"?filtering=true", nil).Body), `"filtering":"none"`)
	require.JSONEq(t, `{"slot":7,"state_slot":0,"relay":{"builder_index":0,"pubkey":"","available_stake_gwei":0},"mapped_wallets":[]}`,
		string(f.Get(t, "/ultrasound/v1/builder/bid_caps", nil).Body))
	require.Contains(t, string(f.Get(t, ingest.BidCapsPath+"?slot=9", nil).Body), `{"slot":9,`)
	f.Get(t, ingest.BidCapsPath+"?slot=-1", nil).RequireRefusal(t, 400, auction.Malformed)
}

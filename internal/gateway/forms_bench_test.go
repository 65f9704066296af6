package gateway_test

import (
	"context"
	"net/http"
	"slices"
	"testing"
	"time"

	"github.com/klauspost/compress/zstd"
	"github.com/stretchr/testify/require"

	"github.com/tollgate-relay/tollgate/internal/chain/eth"
	"github.com/tollgate-relay/tollgate/internal/chain/eth/ethtest"
	"github.com/tollgate-relay/tollgate/internal/chain/hydration"
	"github.com/tollgate-relay/tollgate/internal/chain/hydration/hydrationtest"
	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/gateway"
	"github.com/tollgate-relay/tollgate/internal/gateway/tcpbids"
	"github.com/tollgate-relay/tollgate/internal/ingest"
	"github.com/tollgate-relay/tollgate/internal/ingest/wholebody"
	"github.com/tollgate-relay/tollgate/internal/web/webtest"
)

type encoder func(*hydrationtest.Sender, ethtest.Submission) []byte

func inSSZ(_ *hydrationtest.Sender, s ethtest.Submission) []byte  { return s.SSZ() }
func inJSON(_ *hydrationtest.Sender, s ethtest.Submission) []byte { return s.JSON() }
func inZstd(_ *hydrationtest.Sender, s ethtest.Submission) []byte { return zstd.EncodeTo(nil, s.SSZ()) }

func dehydratedIn(v hydration.Version) encoder {
	return func(sent *hydrationtest.Sender, s ethtest.Submission) []byte { return sent.SSZ(s.Fork, v, s.Payload) }
}

func dehydratedJSON(sent *hydrationtest.Sender, s ethtest.Submission) []byte {
	return sent.JSON(s.Fork, s.Payload)
}

// A form with no headers goes over TCP.
var timedForms = []struct {
	name    string
	direct  bool
	headers webtest.Headers
	flags   tcpbids.Flags
	encode  encoder
}{
	{name: "relay/reth", direct: true, headers: webtest.SendSSZ, encode: inSSZ},
	{name: "relay/ssz", direct: true, headers: webtest.SendSSZ, encode: inSSZ},
	{name: "relay/json", direct: true, headers: webtest.SendJSON, encode: inJSON},
	{name: "relay/zstd", direct: true, headers: withHeader(webtest.SendSSZ, "Content-Encoding", "zstd"), encode: inZstd},
	{name: "gateway/ssz", headers: webtest.SendSSZ, encode: inSSZ},
	{name: "gateway/v1", headers: withHeader(webtest.SendSSZ, "X-Hydrate", "true"), encode: dehydratedIn(hydration.V1)},
	{name: "gateway/v1-json", headers: withHeader(webtest.SendJSON, "X-Hydrate", "true"), encode: dehydratedJSON},
	{name: "tcp/ssz", encode: inSSZ},
	{name: "tcp/v1", flags: tcpbids.DehydratedV1, encode: dehydratedIn(hydration.V1)},
	{name: "tcp/v2", flags: tcpbids.DehydratedV2, encode: dehydratedIn(hydration.V2)},
}

// BenchmarkForms times a bid from its first byte to the answer of a relay that reads all of it and checks nothing.
// Each bid replaces a twentieth of the transactions of the one before.
func BenchmarkForms(b *testing.B) {
	for _, block := range []struct {
		name                                 string
		transactions, accessListBytes, blobs int
	}{{"small", 100, 30_000, 1}, {"large", 2000, 900_000, 21}} {
		blobs := ethtest.NewBody(eth.Gloas, 1, 1000, block.blobs).Blobs
		for _, form := range timedForms {
			b.Run(block.name+"/"+form.name, func(b *testing.B) {
				r, f := startFirm(b, gateway.Config{PrivateBlobs: true})
				r.judgeWith(func(ctx context.Context, offer *ingest.Offer) error { _, err := fetch(ctx, offer); return err })
				to, tcp, sent := map[bool]*webtest.Server{true: r.direct, false: f.Server}[form.direct], f.dialTCP(b, 0), new(hydrationtest.Sender)
				bid := ethtest.NewBid(r.network, ethtest.Attributes(r.network, slot, auction.Hash{1}, 0), ethtest.Builder(0), auction.Wei(1))
				bid.Common, bid.AccessListBytes = form.name != "relay/reth", block.accessListBytes
				body := ethtest.Body{Transactions: ethtest.Transactions(0, block.transactions, 500), Blobs: blobs}
				bid.Executed = func(yield func(uint64) bool) {
					for _, transaction := range body.Transactions {
						yield(hydration.Transaction.Key(transaction.Data))
					}
				}
				var took []time.Duration
				var wireBytes, blockBytes int
				for b.Loop() {
					fresh := block.transactions / 20
					body.Transactions = slices.Concat(body.Transactions[fresh:], ethtest.Transactions(uint64(1+len(took)), fresh, 500))
					s := bid.Submit(body)
					encoded, start := form.encode(sent, s), time.Now()
					if form.headers == nil {
						require.Nil(b, answerTo(b, tcp.Send(form.flags, encoded)).Refusal())
					} else {
						require.Equal(b, http.StatusOK, to.Post(b, wholebody.Path, form.headers, encoded).Status)
					}
					took, wireBytes, blockBytes = append(took, time.Since(start)), len(encoded), s.Payload.Size()
				}
				b.ReportMetric(took[0].Seconds()*1000, "first-ms")
				slices.Sort(took)
				b.ReportMetric(took[len(took)/2].Seconds()*1000, "median-ms")
				b.ReportMetric(float64(wireBytes)/1000, "sent-kB")
				b.ReportMetric(float64(blockBytes)/1000, "block-kB")
				b.ReportMetric(0, "ns/op")
			})
		}
	}
}

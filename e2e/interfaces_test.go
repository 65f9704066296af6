package e2e

import (
	"bytes"
	"encoding/json"
	"net/http"
	"slices"
	"testing"
	"time"

	"github.com/klauspost/compress/zstd"
	"github.com/stretchr/testify/require"

	"github.com/tollgate-relay/tollgate/builder"
	"github.com/tollgate-relay/tollgate/internal/chain/eth"
	"github.com/tollgate-relay/tollgate/internal/chain/eth/ethtest"
	"github.com/tollgate-relay/tollgate/internal/chain/hydration"
	"github.com/tollgate-relay/tollgate/internal/chain/hydration/hydrationtest"
	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/gateway/tcpbids"
	"github.com/tollgate-relay/tollgate/internal/lab/chain"
	"github.com/tollgate-relay/tollgate/internal/web/webtest"
)

// threeRelays is the smallest network, with no delay on its links.
var threeRelays = []string{
	`network.regions=["us-east", "us-west", "eu-west"]`, "network.delay_scale=0.0", "network.jitter=0s", "network.loss=0.0",
	"chain.fork=gloas", "chain.slot_length=12s", "chain.max_blobs=72", "traffic.blobs=1", "relay.bulk_mbit=10000",
}

// bidInterface is a way to send a bid.
type bidInterface struct {
	name   string
	encode func(*hydrationtest.Sender, ethtest.Submission) []byte
	send   func(body []byte) builder.Answer
}

// interfaces opens every way to the first relay.
func (n *network) interfaces(t testing.TB) []bidInterface {
	t.Helper()
	m, relay := &builderMachine{dir: t.TempDir(), program: binary}, n.Relays()[usEast].URL
	m.withKey(t, "authorize", "--firm-bids")
	m.startGateway(t, "--relay", relay, "--tcp-listen", "127.0.0.1:0")
	m.awaitStatus(t, "in use", 1)
	frames, err := tcpbids.Dial(t.Context(), m.tcp, ethtest.Builder(0).Public())
	require.NoError(t, err)
	client, err := builder.Dial(t.Context(), relay, ethtest.Builder(0))
	require.NoError(t, err)
	t.Cleanup(func() { _ = client.Close() })

	stream := func(body []byte) builder.Answer {
		said, err := client.Submit(t.Context(), body)
		require.NoError(t, err)
		return said
	}
	post := func(url string, headers webtest.Headers) func([]byte) builder.Answer {
		return func(body []byte) builder.Answer {
			said := struct {
				Reason  auction.Code
				Message string
			}{Reason: builder.Saved}
			if a := ask(t, url+bidsPath, headers, bytes.NewReader(body)); a.status != http.StatusOK {
				require.NoError(t, json.Unmarshal(a.body, &said))
			}
			return builder.Answer{Code: said.Reason, Detail: said.Message}
		}
	}
	tcp := func(flags tcpbids.Flags) func([]byte) builder.Answer {
		return func(body []byte) builder.Answer {
			said, err := frames.Send(flags, body)(t.Context())
			if require.NoError(t, err); said.Refusal() != nil {
				return builder.Answer{Code: said.Refusal().Code, Detail: said.Refusal().Detail}
			}
			return builder.Answer{Code: builder.Saved}
		}
	}
	inSSZ := func(_ *hydrationtest.Sender, s ethtest.Submission) []byte { return s.SSZ() }
	inJSON := func(_ *hydrationtest.Sender, s ethtest.Submission) []byte { return s.JSON() }
	inZstd := func(_ *hydrationtest.Sender, s ethtest.Submission) []byte { return zstd.EncodeTo(nil, s.SSZ()) }
	dehydratedJSON := func(sent *hydrationtest.Sender, s ethtest.Submission) []byte { return sent.JSON(s.Fork, s.Payload) }
	dehydrated := func(v hydration.Version) func(*hydrationtest.Sender, ethtest.Submission) []byte {
		return func(sent *hydrationtest.Sender, s ethtest.Submission) []byte { return sent.SSZ(s.Fork, v, s.Payload) }
	}
	sendZstd := webtest.Headers{"Content-Type": sszType, "Content-Encoding": "zstd"}
	return []bidInterface{
		{"stream", inSSZ, stream},
		{"relay-ssz", inSSZ, post(relay, webtest.SendSSZ)},
		{"relay-json", inJSON, post(relay, webtest.SendJSON)},
		{"relay-zstd", inZstd, post(relay, sendZstd)},
		{"gateway-ssz", inSSZ, post(m.url(), webtest.SendSSZ)},
		{"gateway-json", inJSON, post(m.url(), webtest.SendJSON)},
		{"gateway-zstd", inZstd, post(m.url(), sendZstd)},
		{"gateway-dehydrated", dehydrated(hydration.V1), post(m.url(), webtest.Headers{"Content-Type": sszType, "X-Hydrate": "true"})},
		{"gateway-dehydrated-json", dehydratedJSON, post(m.url(), webtest.Headers{"Content-Type": jsonType, "X-Hydrate": "true"})},
		{"tcp-ssz", inSSZ, tcp(0)},
		{"tcp-dehydrated", dehydrated(hydration.V2), tcp(tcpbids.DehydratedV2)},
	}
}

// saveBy sends a block until it is saved, or refused for a cause other than time. took is for the last try.
func (n *network) saveBy(t testing.TB, through bidInterface, sent *hydrationtest.Sender, block func(*chain.Parent) ethtest.Submission) (bid ethtest.Submission, took time.Duration) {
	t.Helper()
	untimely := []auction.Code{auction.Unavailable, auction.UploadTimedOut, auction.UnknownParent, auction.PastSlot, auction.AuctionClosed, hydration.UnknownKey}
	for deadline := time.Now().Add(longPatience); ; time.Sleep(100 * time.Millisecond) {
		bid = block(n.Plan.Slot(n.eth.SlotAt(time.Now()) + 1).Final())
		body, start := through.encode(sent, bid), time.Now()
		said := through.send(body)
		if said.Code == builder.Saved {
			return bid, time.Since(start)
		}
		require.True(t, slices.Contains(untimely, said.Code) && time.Now().Before(deadline), "%s: %v", through.name, said)
		*sent = hydrationtest.Sender{}
	}
}

// risingBids returns a maker of ever better bids, whose access lists follow from the body's transactions.
func (n *network) risingBids(body *ethtest.Body, listBytes int) func(*chain.Parent) ethtest.Submission {
	var wei uint64
	return func(on *chain.Parent) ethtest.Submission {
		wei += gwei
		bid := n.newBid(on, wei)
		bid.Common, bid.AccessListBytes = true, listBytes
		bid.Executed = func(yield func(uint64) bool) {
			for _, transaction := range body.Transactions {
				yield(hydration.Transaction.Key(transaction.Data))
			}
		}
		return bid.Submit(*body)
	}
}

// Gossip takes an envelope of 10 MiB at most, and blobs come on top.
func TestTheLargestBlockFitsEveryInterfaceAndIsReadBackAndPublished(t *testing.T) {
	underLoad(t)
	n := startNetwork(t, threeRelays...)
	body := ethtest.NewBody(eth.Gloas, 1, 1000, 72)
	body.Transactions = ethtest.Transactions(1, 10_000, 750)
	block := n.risingBids(&body, 3_200_000)
	all := n.interfaces(t)
	for _, through := range all {
		bid, _ := n.saveBy(t, through, new(hydrationtest.Sender), block)
		sent := bid.SSZ()
		require.Greater(t, len(sent), 10<<20+72*eth.Gloas.BlobPieceSize())
		var got []byte
		require.Eventually(t, func() bool {
			got, _ = builder.Dialer{}.SavedBid(t.Context(), n.Relays()[euWest].URL, ethtest.Builder(0), bid.Trace.Slot, bid.Trace.BlockHash)
			return got != nil
		}, longPatience, 10*time.Millisecond, through.name)
		require.True(t, bytes.Equal(sent, got), through.name)
	}
	var signed []ethtest.PayloadBid
	isPublished := func() bool {
		return slices.ContainsFunc(signed, func(served ethtest.PayloadBid) bool { accepted, _ := n.envelopes(served); return accepted > 0 })
	}
	// On a busy machine a slot can end first.
	for deadline := time.Now().Add(longPatience); !isPublished(); {
		require.True(t, time.Now().Before(deadline), "no envelope was accepted")
		bid, _ := n.saveBy(t, all[0], new(hydrationtest.Sender), block)
		slot := n.Plan.Slot(bid.Trace.Slot)
		a := slot.Final().Attributes
		sleepUntil(slot.Start)
		offer := n.insist(t, usWest, payloadBidPath(a), sszType, ethtest.Encode(n.auth(a, ethtest.URL), true))
		if served, err := ethtest.ParsePayloadBid(offer.body, true); err == nil {
			signed = append(signed, served)
			headers := webtest.Headers{"Content-Type": sszType, "Eth-Consensus-Version": "gloas"}
			ask(t, n.Relays()[euWest].URL+beaconBlocks, headers, bytes.NewReader(served.SignBlock(n.eth, a).SSZ()))
			for !isPublished() && n.eth.SlotAt(time.Now()) == a.Slot {
				time.Sleep(10 * time.Millisecond)
			}
		}
	}
}

// BenchmarkInterfaces times one bid at a time, from its first byte until it is saved. Each replaces a twentieth of the transactions.
func BenchmarkInterfaces(b *testing.B) {
	for _, size := range []struct {
		name                           string
		transactions, listBytes, blobs int
	}{{"small", 100, 30_000, 1}, {"large", 2000, 900_000, 21}} {
		b.Run(size.name, func(b *testing.B) {
			n := startNetwork(b, threeRelays...)
			body := ethtest.NewBody(eth.Gloas, 1, 1000, size.blobs)
			body.Transactions = ethtest.Transactions(0, size.transactions, 500)
			block, fresh, seed := n.risingBids(&body, size.listBytes), size.transactions/20, uint64(0)
			for _, through := range n.interfaces(b) {
				b.Run(through.name, func(b *testing.B) {
					var times []time.Duration
					for sent := new(hydrationtest.Sender); b.Loop(); {
						seed++
						body.Transactions = slices.Concat(body.Transactions[fresh:], ethtest.Transactions(seed, fresh, 500))
						_, took := n.saveBy(b, through, sent, block)
						times = append(times, took)
					}
					slices.Sort(times)
					b.ReportMetric(times[len(times)/2].Seconds()*1000, "median-ms")
					b.ReportMetric(0, "ns/op")
				})
			}
		})
	}
}

package forge

import (
	"bytes"
	"compress/gzip"
	"io"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/core/types"
	"github.com/stretchr/testify/require"

	"github.com/tollgate-relay/tollgate/internal/chain/eth"
	"github.com/tollgate-relay/tollgate/internal/chain/eth/ethtest"
	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/lab/load/traffic"
	"github.com/tollgate-relay/tollgate/internal/payload"
)

var (
	network = ethtest.Network(eth.Fulu, time.Unix(1_800_000_000, 0), 12*time.Second)
	order   = Order{Txs: []traffic.Tx{{ID: 1, Size: 200}, {ID: 2, Size: 5000}}, Blobs: []int{1}}
)

func signedBid(t testing.TB, slot auction.Slot, order Order) (*Bid, *eth.Attributes) {
	t.Helper()
	drafts, err := Drafts(t.Context(), Crew{}, Slot{Seed: 1, Number: slot, Fork: eth.Fulu}, []Order{order})
	require.NoError(t, err)
	attributes := ethtest.Attributes(network, slot, auction.Hash{1}, 3)
	return drafts[0].Sign(ethtest.NewBid(network, attributes, ethtest.Builder(0), auction.Wei(5))), attributes
}

func TestBidsAreValidUnlessCorrupted(t *testing.T) {
	bid, attributes := signedBid(t, 1, Order{Txs: order.Txs})
	validator, registration := eth.NewValidator(network), ethtest.Registration(network, 3, network.GenesisTime)
	require.NoError(t, bid.Trace.Verify(network))

	_, err := validator.Validate(bid.Trace, bid.Corrupted().Pieces(), attributes, registration)
	require.ErrorContains(t, err, "hash")
	_, err = validator.Validate(bid.Trace, bid.Pieces(), attributes, registration)
	require.NoError(t, err)
}

func TestTransactionsOfEverySizeDecode(t *testing.T) {
	var txs []traffic.Tx
	for _, around := range []uint32{traffic.MinTxBytes, 1 << 16, 1 << 20} {
		for size := around; size < around+300; size += 1 + around>>16 {
			txs = append(txs, traffic.Tx{ID: size, Size: size})
		}
	}
	pieces := newMint(auction.Hash{}).make(txs)
	for i, piece := range pieces {
		require.NoError(t, new(types.Transaction).UnmarshalBinary(piece.Data), txs[i].Size)
		require.InDelta(t, txs[i].Size, len(piece.Data), roomForLengths)
	}
}

func TestNothingCarriesOverBetweenSlots(t *testing.T) {
	first, _ := signedBid(t, 1, order)
	again, _ := signedBid(t, 1, order)
	next, _ := signedBid(t, 2, order)
	require.Equal(t, first.Pieces(), again.Pieces())
	for _, piece := range next.Pieces() {
		require.False(t, slices.ContainsFunc(first.Pieces(), func(p payload.Piece) bool { return p.Name == piece.Name }))
	}
}

func TestEveryEncodingCarriesThePayload(t *testing.T) {
	for _, encoding := range []traffic.Encoding{traffic.SSZ, traffic.JSON, traffic.SSZGzip, traffic.JSONGzip} {
		for _, room := range []int64{0, 1} {
			bid, _ := signedBid(t, 1, order)
			var budget atomic.Int64
			budget.Store(room)
			require.NoError(t, bid.EncodeAhead(encoding, &budget))
			parts, err := bid.Encode(encoding)
			require.NoError(t, err)

			body, split := slices.Concat(parts...), eth.SplitJSON
			if encoding.IsGzip() {
				inflated, err := gzip.NewReader(bytes.NewReader(body))
				require.NoError(t, err)
				body, err = io.ReadAll(inflated)
				require.NoError(t, err)
			}
			if encoding.IsSSZ() {
				split = eth.SplitSSZ
			}
			pieces, err := split(eth.Fulu, body)
			require.NoError(t, err)
			require.Equal(t, bid.Pieces(), pieces, encoding)
		}
	}
}

// BenchmarkBid times the work done ahead for a bid, and the work done when a relay asks for it.
func BenchmarkBid(b *testing.B) {
	for _, payloads := range []traffic.Payloads{traffic.Shared, traffic.Unique} {
		settings := traffic.Kestrel()
		settings.Payloads = payloads
		source, err := traffic.NewSource(settings, make([]traffic.Relay, 1), 1, 1)
		require.NoError(b, err)
		scheduled := source.Bids(1)[0]
		bid, attributes := signedBid(b, 1, Order{Txs: scheduled.Txs, Blobs: scheduled.Blobs})
		intent := ethtest.NewBid(network, attributes, ethtest.Builder(0), auction.Wei(5))
		for name, work := range map[string]func(){
			"sign":   func() { bid.draft.Sign(intent) },
			"pieces": func() { bid.Pieces() },
			"parts":  func() { bid.Parts() },
		} {
			b.Run(string(payloads)+"/"+name, func(b *testing.B) {
				for b.Loop() {
					work()
				}
			})
		}
	}
}

// BenchmarkDrafts times the hashing and signing of a slot's bids, on one core.
func BenchmarkDrafts(b *testing.B) {
	for name, change := range map[string]func(*traffic.Settings){
		"shared":            func(*traffic.Settings) {},
		"unique":            func(s *traffic.Settings) { s.Payloads = traffic.Unique },
		"2000 transactions": func(s *traffic.Settings) { s.SharedBytes, s.BigShare = 2_000_000, 1 },
		"full Gloas blocks": func(s *traffic.Settings) {
			s.SharedBytes, s.SharedTxBytes, s.AccessListBytes, s.Builders = 1_000_000, 500, 900_000, 60
		},
	} {
		settings := traffic.Kestrel()
		settings.BurstRate, settings.Blobs = 2000, 0
		change(&settings)
		gloas := ethtest.Network(eth.Gloas, network.GenesisTime, network.SlotDuration)
		intent := ethtest.NewBid(gloas, ethtest.Attributes(gloas, 1, auction.Hash{1}, 3), ethtest.Builder(0), auction.Wei(5))
		intent.AccessListBytes = settings.AccessListBytes
		orders := ordersOf(b, settings)
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				drafts, err := Drafts(b.Context(), Crew{Size: 1}, Slot{Fork: eth.Gloas}, orders)
				require.NoError(b, err)
				for _, draft := range drafts {
					draft.Sign(intent)
				}
			}
			b.ReportMetric(b.Elapsed().Seconds()*1000/float64(b.N*len(orders)), "ms/bid")
		})
	}
}

func ordersOf(t testing.TB, settings traffic.Settings) (orders []Order) {
	t.Helper()
	source, err := traffic.NewSource(settings, make([]traffic.Relay, 1), 1, 1)
	require.NoError(t, err)
	for serial, bid := range source.Bids(1) {
		orders = append(orders, Order{Serial: serial, Txs: bid.Txs, Blobs: bid.Blobs})
	}
	return orders
}

func TestRememberedLeavesGiveTheRootThatGoEthereumDoes(t *testing.T) {
	settings := traffic.Kestrel()
	settings.Builders, settings.BurstRate, settings.Steady, settings.SharedBytes, settings.Blobs, settings.BlobPool = 4, 300, 0, 150_000, 2, 4
	drafts, err := Drafts(t.Context(), Crew{}, Slot{Fork: eth.Fulu}, ordersOf(t, settings))
	require.NoError(t, err)
	require.Greater(t, len(drafts), 100)
	payment := ethtest.Payment(eth.Address{1}, auction.Wei(1))
	for _, draft := range drafts {
		want, got := draft.body().Digest(), draft.digest()
		require.Equal(t, []any{want.Transactions, want.Blobs, want.Root(payment)}, []any{got.Transactions, got.Blobs, got.Root(payment)})
	}
}

package hydration_test

import (
	"bytes"
	"encoding/binary"
	"math/bits"
	"runtime"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tollgate-relay/tollgate/internal/chain/eth"
	"github.com/tollgate-relay/tollgate/internal/chain/eth/ethtest"
	"github.com/tollgate-relay/tollgate/internal/chain/hydration"
	"github.com/tollgate-relay/tollgate/internal/chain/hydration/hydrationtest"
	"github.com/tollgate-relay/tollgate/internal/chain/submission"
	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/payload"
)

// asJSON stands for V1 in JSON.
const asJSON hydration.Version = 0

func newBid(fork eth.Fork, slot auction.Slot, wei uint64, body ethtest.Body) ethtest.Submission {
	network := ethtest.Network(fork, time.Unix(1_700_000_000, 0), 12*time.Second)
	bid := ethtest.NewBid(network, ethtest.Attributes(network, slot, auction.Hash{1}, 0), ethtest.Builder(0), auction.Wei(wei))
	bid.Common, bid.AccessListBytes, bid.Executed = true, 1000, slices.Values([]uint64{1, 2, 3})
	return bid.Submit(body)
}

func dehydrate(s *hydrationtest.Sender, v hydration.Version, bid ethtest.Submission) []byte {
	if v == asJSON {
		return s.JSON(bid.Fork, bid.Payload)
	}
	return s.SSZ(bid.Fork, v, bid.Payload)
}

func hydrate(c *hydration.Cache, fork eth.Fork, v hydration.Version, body []byte) (_ payload.Payload, err error) {
	var b *hydration.Bid
	if v == asJSON {
		b, err = hydration.ParseJSON(fork, body)
	} else {
		b, err = hydration.ParseSSZ(fork, v, body)
	}
	if err != nil {
		return nil, err
	}
	if err := c.Feed(b); err != nil {
		return nil, err
	}
	return c.Pieces(b)
}

// The values are those that rustc-hash 2.1.3, which helix pins, publishes for 64-bit machines.
func TestKeysAreFxHashes(t *testing.T) {
	const sentence = "These are some bytes for testing rustc_hash."
	for input, want := range map[string]uint64{"": 17606491139363777937, "\x00\x00\x00\x00\x00\x00": 16766921560080789783, "uwu": 7168164714682931527, sentence: 2349210501944688211} {
		require.Equal(t, want, hydration.Account.Key([]byte(input)), "%q", input)
	}
	item := bytes.Repeat([]byte(sentence), 2)
	require.Equal(t, hydration.Account.Key(item[len(item)-67:]), hydration.Transaction.Key(item))
	require.Equal(t, hydration.Account.Key(item[:48]), hydration.Blob.Key(item))
	// Indices of zero leave the hasher as it began, so this is the address's hash and one more step.
	withdrawal := binary.LittleEndian.AppendUint64(slices.Concat(make([]byte, 16), item[:20]), 9)
	require.Equal(t, bits.RotateLeft64((bits.RotateLeft64(hydration.Account.Key(item[:20]), -26)+9)*0xf1357aea2e62a9c5, 26), hydration.Withdrawals.Key(withdrawal))
}

func TestEveryFormGivesBackTheWholeSubmission(t *testing.T) {
	bodies := ethtest.NewBody(eth.Fulu, 1, 20_000, 2)
	for name, c := range map[string]struct {
		fork       eth.Fork
		version    hydration.Version
		ultraSound bool
		fixedBytes int
	}{
		"fulu v1": {eth.Fulu, hydration.V1, false, 348}, "fulu v2": {eth.Fulu, hydration.V2, false, 360}, "fulu json": {fork: eth.Fulu},
		"helix v1": {eth.Gloas, hydration.V1, false, 376}, "helix v2": {eth.Gloas, hydration.V2, false, 388}, "helix json": {fork: eth.Gloas},
		"ultra sound v1": {eth.Gloas, hydration.V1, true, 380}, "ultra sound json": {fork: eth.Gloas, ultraSound: true},
		"heze v2": {eth.Heze, hydration.V2, true, 392}, "heze json": {fork: eth.Heze},
	} {
		t.Run(name, func(t *testing.T) {
			cache, sender, smaller := hydration.NewCache(1<<24), &hydrationtest.Sender{UltraSound: c.ultraSound}, bodies
			smaller.Transactions, smaller.Blobs = bodies.Transactions[5:15], bodies.Blobs[1:]
			var sent []byte
			for i, body := range []ethtest.Body{smaller, bodies, bodies} {
				bid := newBid(c.fork, 7, uint64(1+i), body)
				sent = dehydrate(sender, c.version, bid)
				pieces, err := hydrate(cache, c.fork, c.version, sent)
				require.NoError(t, err)
				require.Equal(t, bid.Payload.Root(), pieces.Root())
			}
			require.Less(t, len(sent), 10_000)
			if offsetAt := map[bool]int{false: 236, true: 268}[c.fork >= eth.Gloas]; c.version != asJSON {
				require.EqualValues(t, c.fixedBytes, binary.LittleEndian.Uint32(sent[offsetAt:]))
			}
			_, err := hydrate(hydration.NewCache(1<<24), c.fork, c.version, sent)
			require.ErrorContains(t, err, "hydration: unknown tx hash at index 0")
		})
	}
}

func TestABidWithAMissedKeyStillLeavesItsNewItems(t *testing.T) {
	cache, sender, body := hydration.NewCache(1<<24), new(hydrationtest.Sender), ethtest.NewBody(eth.Fulu, 1, 4000, 0)
	send := func(transactions []payload.Piece) []byte {
		return dehydrate(sender, hydration.V1, newBid(eth.Fulu, 7, uint64(len(transactions)), ethtest.Body{Transactions: transactions}))
	}
	send(body.Transactions[:1]) // and is lost
	_, err := hydrate(cache, eth.Fulu, hydration.V1, send(body.Transactions))
	require.ErrorContains(t, err, "unknown tx hash")
	_, err = hydrate(cache, eth.Fulu, hydration.V1, send(body.Transactions[1:]))
	require.NoError(t, err)
}

func liveBytes() int {
	var stats runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&stats)
	return int(stats.HeapAlloc)
}

func TestAFullCacheStaysWithinItsLimitAndKeepsWhatIsInUse(t *testing.T) {
	const limit = 4 << 20
	cache, sender, lasting, before := hydration.NewCache(limit), new(hydrationtest.Sender), ethtest.Transactions(0, 10, 1000), liveBytes()
	send := func(seed uint64) error {
		body := ethtest.Body{Transactions: slices.Concat(lasting, ethtest.Transactions(seed, 5, 100_000))}
		_, err := hydrate(cache, eth.Fulu, hydration.V2, dehydrate(sender, hydration.V2, newBid(eth.Fulu, 7, seed, body)))
		return err
	}
	for seed := range uint64(60) {
		require.NoError(t, send(1+seed))
	}
	require.Less(t, liveBytes()-before, 2*limit)
	require.ErrorContains(t, send(1), "unknown tx hash at index 10")
}

func TestItemsLastThroughTheNextSlot(t *testing.T) {
	cache, sender := hydration.NewCache(1<<24), new(hydrationtest.Sender)
	send := func(slot auction.Slot) error {
		bid := newBid(eth.Fulu, slot, 1, ethtest.NewBody(eth.Fulu, uint64(slot), 2000, 0))
		_, err := hydrate(cache, eth.Fulu, hydration.V1, dehydrate(sender, hydration.V1, bid))
		return err
	}
	for _, slot := range []auction.Slot{7, 8, 7, 9, 10} {
		require.NoError(t, send(slot))
	}
	require.ErrorContains(t, send(8), "unknown")
}

func TestKeysCannotSwellABidPastTheLimit(t *testing.T) {
	bid := newBid(eth.Fulu, 7, 1, ethtest.Body{Transactions: ethtest.Transactions(1, 1, 100_000)})
	key := binary.LittleEndian.AppendUint64(nil, hydration.Transaction.Key(bid.Payload[1].Data))
	body := append(dehydrate(new(hydrationtest.Sender), hydration.V2, bid), bytes.Repeat(key, 250)...)
	b, err := hydration.ParseSSZ(eth.Fulu, hydration.V2, body)
	require.NoError(t, err)
	require.ErrorIs(t, hydration.NewCache(1<<24).Feed(b), submission.ErrTooManyPieces)
	_, err = hydration.ParseSSZ(eth.Fulu, hydration.V2, append(body, bytes.Repeat(key, 1<<17)...))
	require.ErrorContains(t, err, "too many items")
}

func FuzzDehydrated(f *testing.F) {
	forks := map[bool]eth.Fork{false: eth.Fulu, true: eth.Gloas}
	for inGloas, fork := range forks {
		for v := range hydration.V2 + 1 {
			twice := slices.Repeat(ethtest.Transactions(1, 1, 200), 2)
			f.Add(inGloas, uint8(v), dehydrate(new(hydrationtest.Sender), v, newBid(fork, 7, 1, ethtest.Body{Transactions: twice})))
		}
	}
	f.Fuzz(func(t *testing.T, inGloas bool, v uint8, body []byte) {
		if pieces, err := hydrate(hydration.NewCache(1<<20), forks[inGloas], hydration.Version(v%3), body); err != nil {
			require.ErrorAs(t, err, new(*auction.Refusal))
		} else {
			require.NotNil(t, eth.JoinSSZ(forks[inGloas], pieces))
		}
	})
}

func TestAKeyThatTwoItemsShareStandsForNeither(t *testing.T) {
	for _, kind := range []hydration.Kind{hydration.Transaction, hydration.Blob} {
		cache, honest, body := hydration.NewCache(1<<24), new(hydrationtest.Sender), ethtest.NewBody(eth.Fulu, 1, 4000, 1)
		bid, item := newBid(eth.Fulu, 7, 1, body), body.Transactions[0].Data
		if kind == hydration.Blob {
			item = body.Blobs[0].Piece.Data[submission.PointSize:][:submission.PointSize]
		}
		forged := dehydrate(new(hydrationtest.Sender), hydration.V1, bid)
		forged[bytes.Index(forged, item)+10]++
		for _, sent := range [][]byte{dehydrate(honest, hydration.V1, bid), forged, forged} {
			_, err := hydrate(cache, eth.Fulu, hydration.V1, sent)
			require.NoError(t, err)
		}
		_, err := hydrate(cache, eth.Fulu, hydration.V1, dehydrate(honest, hydration.V1, bid))
		require.ErrorContains(t, err, "hydration: unknown "+kind.String())
		pieces, err := hydrate(cache, eth.Fulu, hydration.V1, dehydrate(new(hydrationtest.Sender), hydration.V1, bid))
		require.NoError(t, err)
		require.Equal(t, bid.Payload.Root(), pieces.Root())
	}
}

func TestAFarSlotDoesNotKeepAKeyInDispute(t *testing.T) {
	cache, body := hydration.NewCache(1<<24), ethtest.NewBody(eth.Fulu, 1, 4000, 0)
	forged := dehydrate(new(hydrationtest.Sender), hydration.V1, newBid(eth.Fulu, 1<<20, 1, body))
	forged[bytes.Index(forged, body.Transactions[0].Data)+10]++
	_, err := hydrate(cache, eth.Fulu, hydration.V1, forged)
	require.NoError(t, err)
	for slot := range auction.Slot(3) {
		honest, bid := new(hydrationtest.Sender), newBid(eth.Fulu, 7+slot, 1, body)
		for range 2 {
			_, err = hydrate(cache, eth.Fulu, hydration.V1, dehydrate(honest, hydration.V1, bid))
		}
	}
	require.NoError(t, err)
}

func TestBidsForOldSlotsAgeNothing(t *testing.T) {
	cache, current := hydration.NewCache(1<<24), new(hydrationtest.Sender)
	for _, slot := range []auction.Slot{6, 7, 8, 9, 7, 9, 2, 9, 6, 7, 8, 9} {
		sender := current
		if slot != 9 {
			sender = new(hydrationtest.Sender)
		}
		bid := newBid(eth.Fulu, slot, 1, ethtest.NewBody(eth.Fulu, uint64(slot), 2000, 0))
		_, err := hydrate(cache, eth.Fulu, hydration.V1, dehydrate(sender, hydration.V1, bid))
		require.NoError(t, err)
	}
}

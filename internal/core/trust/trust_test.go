package trust

import (
	"bytes"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
)

var acme = auction.PublicKey{1}

func listing(terms Terms) Decision { return Decision{Builder: acme, Kind: Listing, Terms: terms} }
func block(note string) Decision   { return Decision{Builder: acme, Kind: Block, Note: note} }

// file lists acme, and perhaps blocks it.
func file(blocked bool) (f File) {
	f.List(acme, Terms{Name: "acme"})
	if blocked {
		f.Block(acme)
	}
	return f
}

func (b *Book) load(f File) Standing {
	b.Merge(b.Seed(f)...)
	return b.Standing(acme)
}

func TestWhoMayBidHowMuch(t *testing.T) {
	var b Book
	everything := auction.Value(bytes.Repeat([]byte{0xff}, 32))
	admits := func(value auction.Value, simulated bool) bool { return b.Standing(acme).Admit(value, simulated) == nil }
	assert.False(t, admits(auction.Wei(1), false), "a stranger's word is worth nothing")
	assert.True(t, admits(everything, true))

	b.Merge(b.Enact(listing(Terms{}))...)
	assert.True(t, admits(auction.Wei(1e18), false))
	assert.False(t, admits(auction.Wei(1e18+1), false))
	assert.False(t, admits(everything, false))
	assert.True(t, admits(everything, true), "the cap is for bids that are not simulated")

	b.Merge(b.Enact(listing(Terms{MaxBid: auction.Wei(5e18)}))...)
	assert.True(t, admits(auction.Wei(5e18), false))

	for _, ban := range []Entry{{block("rude"), 1}, Suspend(acme, 7)} {
		b.Merge(ban)
		assert.False(t, admits(auction.Wei(1), true) || admits(auction.Wei(1), false))
		b.Merge(b.Withdraw(acme, ban.Kind)...)
		assert.True(t, admits(auction.Wei(1), false))
	}
}

func TestOnlyReinstatementEndsASuspension(t *testing.T) {
	var b Book
	b.Merge(Suspend(acme, 7))
	b.Merge(b.Enact(listing(Terms{}))...)
	b.Merge(b.Withdraw(acme, Block)...)
	require.True(t, b.load(file(false)).Suspended)

	b.Merge(b.Withdraw(acme, Suspension)...)
	b.Merge(Suspend(acme, 7))
	require.False(t, b.Standing(acme).Suspended, "a late report of the same block")
	b.Merge(Suspend(acme, 8))
	require.True(t, b.Standing(acme).Suspended)
}

func TestTheStrictestOfConcurrentDecisionsHolds(t *testing.T) {
	var here, there Book
	here.Merge(Entry{block("first"), 1})
	there.Merge(Entry{block("first"), 1})
	fromHere := append(here.Withdraw(acme, Block), here.Enact(listing(Terms{MaxBid: auction.Wei(9), FirmBids: true}))...)
	fromThere := append(there.Enact(block("second")), there.Enact(listing(Terms{MaxBid: auction.Wei(5)}))...)
	here.Merge(append(fromHere, fromThere...)...)
	assert.Equal(t, Standing{Listed: true, Blocked: true, Terms: Terms{MaxBid: auction.Wei(5)}}, here.Standing(acme))
}

func TestARosterFileUndoesNothing(t *testing.T) {
	var b Book
	require.True(t, b.load(file(false)).Listed)
	require.True(t, b.load(file(true)).Blocked)
	require.Empty(t, b.Differences(file(true)))

	var raised File
	raised.List(acme, Terms{MaxBid: auction.Wei(3e18)})
	require.Empty(t, b.Seed(raised), "it has other terms, and lacks the block")
	require.Len(t, b.Differences(raised), 2)
	require.Empty(t, b.Differences(nil))

	b.Merge(append(b.Withdraw(acme, Block), b.Remove(acme, "")...)...)
	require.Zero(t, b.load(file(true)), "it has both, after they were withdrawn")
	require.Zero(t, b.load(raised))
	require.Len(t, b.Differences(file(true)), 2)
}

func TestCopiesAgreeInAnyOrder(t *testing.T) {
	for seed := range uint64(200) {
		random := rand.New(rand.NewPCG(seed, 0))
		copies, all := make([]Book, 3), []Entry{}
		for range 30 {
			b := &copies[random.IntN(len(copies))]
			entries := [][]Entry{
				b.Enact(listing(Terms{Name: string(rune('a' + random.IntN(3))), MaxBid: auction.Wei(random.Uint64N(3)), FirmBids: random.IntN(2) == 0})),
				b.Enact(block("")), {Suspend(acme, auction.Slot(random.IntN(3)))},
				b.Withdraw(acme, Listing), b.Withdraw(acme, Block), b.Withdraw(acme, Suspension),
				all[:random.IntN(len(all)+1)],
			}[random.IntN(7)]
			all = append(all, b.Merge(entries...)...)
		}
		for i := range copies {
			random.Shuffle(len(all), func(i, j int) { all[i], all[j] = all[j], all[i] })
			copies[i].Merge(all...)
			require.Equal(t, copies[0], copies[i], "seed %d", seed)
		}
	}
}

func TestARemovalBeatsAListingThatHadNotSeenIt(t *testing.T) {
	var b Book
	require.Empty(t, b.Remove(acme, "never listed"))
	b.Merge(b.Enact(listing(Terms{}))...)
	b.Merge(append(b.Remove(acme, "gone"), b.Enact(listing(Terms{MaxBid: auction.Wei(2e18)}))...)...)
	require.Zero(t, b.Standing(acme))
	b.Merge(b.Enact(listing(Terms{MaxBid: auction.Wei(3e18)}))...)
	require.Equal(t, Standing{Listed: true, Terms: Terms{MaxBid: auction.Wei(3e18)}}, b.Standing(acme))
}

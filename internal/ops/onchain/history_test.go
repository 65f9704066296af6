package onchain_test

import (
	"context"
	"errors"
	"log/slog"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tollgate-relay/tollgate/internal/base/knownbug"
	"github.com/tollgate-relay/tollgate/internal/chain/beacon"
	"github.com/tollgate-relay/tollgate/internal/chain/eth/ethtest"
	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/core/stake"
	"github.com/tollgate-relay/tollgate/internal/ops/config"
	"github.com/tollgate-relay/tollgate/internal/ops/onchain"
)

const oldIndex = 9

var oldKey = auction.PublicKey{9}

// moved is a chain that also has the builder which the network had up to slot 4, unless its index has gone to another.
type moved struct {
	branch
	gone bool
}

func (m moved) BuilderAfter(ctx context.Context, b beacon.BidBlock, key auction.PublicKey) (beacon.Builder, error) {
	if key == oldKey && !m.gone {
		return beacon.Builder{Index: oldIndex, Status: beacon.Active}, nil
	}
	return m.branch.BuilderAfter(ctx, b, key)
}

// withOneBid has a block in each slot. One takes a bid.
func withOneBid(slot auction.Slot, builder uint64, value stake.Gwei, missed bool) branch {
	chain := branch{0: {}}
	for at := auction.Slot(1); at <= 250; at++ {
		b := stake.Block{Slot: at, Parent: named(at - 1), BuiltOn: named(at - 1), Payload: named(at), Builder: 1}
		if at == slot {
			b.Builder, b.Value = builder, value
		} else if at == slot+1 && missed {
			b.BuiltOn = named(at - 2)
		}
		chain[at] = b
	}
	return chain
}

// startAfterAMove returns relays that never saw the old builder's roster. A peer did.
func startAfterAMove(t *testing.T, chain moved) []relay {
	relays := startRelays(t, chain, chain, chain)
	relays[2].books.Note(stake.History{
		Tenures: []stake.Tenure{{Builder: oldKey, MaxBid: 50}}, Listings: []stake.Listing{{Builder: oldKey, Name: oldKey, Index: oldIndex}},
	})
	require.NoError(t, relays[2].books.Record(t.Context(), stake.Book{}))
	for _, r := range relays {
		r.id.Network.GenesisTime = time.Now().Add(-time.Hour)
		r.InHand = func() ([]stake.Tenure, bool) {
			tenure, _ := r.id.TenureFrom(5)
			return []stake.Tenure{tenure}, true
		}
	}
	return relays
}

func (r relay) awaitStray(t *testing.T, tip, want auction.Slot) {
	t.Helper()
	require.Eventually(t, func() bool { r.on(tip); return r.Status().Stray == want }, 20*time.Second, 20*time.Millisecond)
}

func TestTheOldBuildersMissStopsARelayThatNeverKnewIt(t *testing.T) {
	r := startAfterAMove(t, moved{branch: withOneBid(4, oldIndex, 30, true)})[0]
	require.Eventually(t, func() bool { r.on(5); return r.Status().Missed == 4 }, 20*time.Second, 20*time.Millisecond)
	require.ErrorContains(t, r.admit(r.on(5), 1), "slot 4 was missed")
}

func TestAStrayIsReportedUntilAnOperatorAcceptsIt(t *testing.T) {
	for name, c := range map[string]struct {
		slot    auction.Slot
		builder uint64
		value   stake.Gwei
		missed  bool
	}{
		"the builder's":                   {8, 3, 30, false},
		"over the limit, and a saved bid": {8, 3, 81, true},
		"in the old builder's last slot":  {4, oldIndex, 30, false},
		"over the old builder's limit":    {4, oldIndex, 51, true},
		"from a builder that was left":    {8, oldIndex, 30, true},
	} {
		t.Run(name, func(t *testing.T) {
			chain := moved{branch: withOneBid(c.slot, c.builder, c.value, c.missed)}
			relays := startAfterAMove(t, chain)
			relays[0].Sales = &sales{bid: []auction.Slot{c.slot}}
			relays[0].awaitStray(t, 250, c.slot) // as after an outage
			require.Eventually(t, func() bool { return relays[1].books.Book().Audited > c.slot }, 20*time.Second, time.Millisecond)

			r := relays[1]
			r.Accounts = onchain.NewAccounts(r.id, chain, r.books, 1, r.peers.Ports[1], slog.New(slog.DiscardHandler))
			r.Sales, r.InHand = &sales{}, relays[0].InHand
			require.Equal(t, c.slot, r.Status().Stray, "before its first audit")
			require.Eventually(t, func() bool { r.on(250); return r.Status().Read }, 20*time.Second, 20*time.Millisecond)
			require.Equal(t, c.slot, r.Status().Stray)

			resumed, err := r.Resume(t.Context())
			require.NoError(t, err)
			require.Equal(t, c.slot, resumed.Accepted)
			relays[0].awaitStray(t, 250, 0)
		})
	}
}

func TestWhoeverGetsALeftBuildersIndexIsNoThief(t *testing.T) {
	r := startAfterAMove(t, moved{withOneBid(8, oldIndex, 30, false), true})[0]
	require.Eventually(t, func() bool { r.on(250); return r.books.Book().Audited > 8 }, 20*time.Second, 20*time.Millisecond)
	require.Zero(t, r.Status().Stray)
}

func TestABalanceIsCheckedOnlyOnceItsBlocksAreKnownToBeSales(t *testing.T) {
	r := startRelays(t, withOneBid(4, 3, 30, false), nil, nil)[0]
	require.NoError(t, r.admit(r.on(5), 1))
	_, recent := r.Checked()
	require.False(t, recent)
	r.Sales = &sales{here: []auction.Slot{4}}
	require.NoError(t, r.admit(r.on(6), 1))
	balance, recent := r.Checked()
	require.True(t, recent)
	require.Equal(t, stake.Reserve+100, balance)
}

func TestTakingsThatAResumeSkipsAreCalledPartialForGood(t *testing.T) {
	for sold, partial := range map[auction.Slot]bool{4: true, 249: false} {
		r := startRelays(t, withOneBid(sold, 3, 30, false), nil, nil)[0]
		r.id.Network.GenesisTime, r.id.Network.SlotsPerEpoch = time.Now().Add(-time.Hour), 2
		r.Sales = &sales{here: []auction.Slot{sold}}
		require.ErrorContains(t, r.admit(r.on(250), 1), "no relay read")
		_, err := r.Resume(t.Context())
		require.NoError(t, err)
		require.NoError(t, r.admit(r.on(250), 1))
		require.Equal(t, partial, r.Status().Partial)
	}
}

func TestNoMistypedAddressOwnsADeposit(t *testing.T) {
	const right, lower, mistyped = "0x5aAeb6053F3E94C9b9A09f33669435E7Ef1BeAed", "0x5aaeb6053f3e94c9b9a09f33669435e7ef1beaed", "0x5aaeb6053f3e94c9b9a09f33669435e7ef1beaee"
	var agreed config.Address
	require.NoError(t, agreed.UnmarshalText([]byte(right)))
	named, other := &config.OnChainBuilder{WithdrawalAddress: &agreed}, config.Address(ethtest.CoopWallet).String()
	for _, c := range []struct {
		given   string
		roster  *config.OnChainBuilder
		refusal string
	}{
		{lower, named, ""}, {"", named, ""}, {right, nil, ""},
		{mistyped, named, "the roster's withdrawal address is"}, {other, named, "the roster's withdrawal address is"},
		{mistyped, nil, "checksum"}, {mistyped, &config.OnChainBuilder{}, "checksum"}, {"", nil, "give --withdrawal-address"},
	} {
		owner, err := onchain.Owner(c.given, c.roster)
		if c.refusal != "" {
			require.ErrorContains(t, err, c.refusal)
		} else {
			require.NoError(t, err)
			require.Equal(t, agreed, owner)
		}
	}
}

func TestASecondRegionObjectsToStakeThatItsOwnNodesDoNotShow(t *testing.T) {
	relays := startRelays(t, nil, missedOnce, nil)
	a := relays[1].on(1)
	require.NoError(t, relays[1].admit(a, 70))
	require.NoError(t, relays[1].WhyNotCovered(a.Opening().Key, 70))
	require.ErrorContains(t, relays[1].WhyNotCovered(a.Opening().Key, 80), "from 1 to 70 gwei")
}

// The history lacks a roster that only an earlier release saw.
func TestASaleIsNoStrayWhateverLimitTheHistoryGivesItsSlot(t *testing.T) {
	for name, rows := range map[string]*sales{"its row is here": {here: []auction.Slot{8}}, "only a quorum has it": {elsewhere: []auction.Slot{8}}} {
		r := startAfterAMove(t, moved{branch: withOneBid(8, 3, 81, false)})[0]
		r.Sales = rows
		require.Eventually(t, func() bool { r.on(250); return r.books.Book().Audited > 8 }, 20*time.Second, 20*time.Millisecond)
		require.Zero(t, r.Status().Stray, name)
		require.EqualValues(t, 81, r.Status().Takings, name)
	}
}

func TestOneNodeCannotCallAPendingBuilderActive(t *testing.T) {
	r := startRelays[branch](t, nil, nil, nil)[0] // no other node knows the builder
	ctx, cancel := context.WithCancel(t.Context())
	r.id.Watch(ctx, func(context.Context, auction.PublicKey) (beacon.Builder, error) {
		cancel()
		return beacon.Builder{Index: 3, Status: beacon.Active}, nil
	}, slog.New(slog.DiscardHandler))
	var breach error
	if r.id.WhyNotServe(5) == nil {
		breach = errors.New("the relay serves on one node's word")
	}
	knownbug.Expect(t, "U16", breach)
}

func TestAcceptingAStrayAcceptsNoEarlierOneThatIsFoundLater(t *testing.T) {
	chain := withOneBid(8, 3, 30, false)
	chain[9] = withOneBid(9, oldIndex, 1, false)[9]
	r := startAfterAMove(t, moved{branch: chain})[0]
	r.awaitStray(t, 10, 9)
	_, err := r.Resume(t.Context())
	require.NoError(t, err)
	r.awaitStray(t, 20, 8)
}

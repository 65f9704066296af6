package onchain_test

import (
	"context"
	"errors"
	"log/slog"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tollgate-relay/tollgate/internal/chain/beacon"
	"github.com/tollgate-relay/tollgate/internal/chain/eth"
	"github.com/tollgate-relay/tollgate/internal/chain/eth/ethtest"
	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/core/roster"
	"github.com/tollgate-relay/tollgate/internal/core/stake"
	"github.com/tollgate-relay/tollgate/internal/ops/config"
	"github.com/tollgate-relay/tollgate/internal/ops/onchain"
	"github.com/tollgate-relay/tollgate/internal/records/replicated"
	"github.com/tollgate-relay/tollgate/internal/records/replicated/replicatedtest"
	"github.com/tollgate-relay/tollgate/internal/records/stakebook"
)

// branch is a beacon node that has these blocks, by slot. A block's root and payload are both named for its slot.
type branch map[auction.Slot]stake.Block

func named(slot auction.Slot) auction.Hash { return auction.Hash{byte(slot)} }

// The network bids 30 gwei in slot 1, and slot 2 leaves that payload out.
var missedOnce = branch{
	0: {},
	1: {Slot: 1, Payload: named(1), Builder: 3, Value: 30},
	2: {Slot: 2, Parent: named(1), Payload: named(2)},
}

func (b branch) BidBlock(_ context.Context, root auction.Hash) (beacon.BidBlock, error) {
	block, known := b[auction.Slot(root[0])]
	if !known {
		return beacon.BidBlock{}, errors.New("unknown block")
	}
	return beacon.BidBlock{Block: block}, nil
}

func (branch) BuilderAfter(_ context.Context, _ beacon.BidBlock, key auction.PublicKey) (beacon.Builder, error) {
	if key != ethtest.OnChainBuilder().Key.Public() {
		return beacon.Builder{Status: beacon.Unknown}, nil
	}
	return beacon.Builder{Index: 3, Status: beacon.Active, Deposit: beacon.Deposit{Balance: stake.Reserve + 100}}, nil
}

func (branch) FinalizedNext(context.Context, auction.Hash) (uint64, error) {
	return 0, errors.New("no fork choice")
}

func (branch) KeyAt(_ auction.Slot, key auction.PublicKey) auction.PublicKey { return key }
func (branch) HearOf(_, _ auction.PublicKey)                                 {}

// sales has the slots for which this relay has a row, and those for which only a quorum has. Relays stored the bid of each slot in bid.
type sales struct{ here, elsewhere, bid []auction.Slot }

func (s *sales) ConfirmBid(_ context.Context, b stake.Block) (bool, error) {
	return slices.Contains(s.bid, b.Slot), nil
}

func (s *sales) HasSold(b stake.Block) bool { return slices.Contains(s.here, b.Slot) }

func (s *sales) MayHaveSoldIn(first, end auction.Slot) bool {
	return slices.ContainsFunc(s.here, func(slot auction.Slot) bool { return first <= slot && slot < end })
}

func (s *sales) ConfirmSold(_ context.Context, b stake.Block) (bool, error) {
	return slices.Contains(s.elsewhere, b.Slot), nil
}

type relay struct {
	*onchain.Treasury
	id    *onchain.Identity
	books *stakebook.Table
	group *replicated.Group
	peers *replicatedtest.Network
}

// startRelays starts three voters that may bid 80 gwei at a time, each with a beacon node.
func startRelays[Node onchain.Chain](t *testing.T, nodes ...Node) (relays []relay) {
	t.Helper()
	peers := replicatedtest.New(t, []roster.Member{{ID: 0, Voter: true}, {ID: 1, Region: 1, Voter: true}, {ID: 2, Region: 2, Voter: true}})
	for i, node := range nodes {
		r := relay{id: identity(eth.Gloas, nil), group: &replicated.Group{}, peers: peers}
		r.id.Network.GenesisTime = time.Now().Add(-time.Minute)
		policy, _ := r.id.Policy(0)
		ours := policy.OnChainBuilder
		ours.Wallet, ours.MaxStakeBid = new(config.Address(ethtest.CoopWallet)), new(config.InEther(80))
		var err error
		r.books, err = stakebook.Open(replicated.Config{Dir: t.TempDir(), Self: roster.RelayID(i), Roster: peers.Roster, Peers: peers.Ports[i], Group: r.group}, "coop", nil)
		require.NoError(t, err)
		t.Cleanup(func() { peers.Settle(t); require.NoError(t, r.books.Close()) })
		r.Treasury = &onchain.Treasury{
			Accounts:   onchain.NewAccounts(r.id, node, r.books, roster.RelayID(i), peers.Ports[i], slog.New(slog.DiscardHandler)),
			Simulated:  true,
			MayTrust:   func() bool { return true },
			PaymentCap: func(auction.Slot, auction.PublicKey) (eth.Gwei, bool) { return 0, false },
		}
		r.Sales, r.InHand = &sales{}, r.founding
		relays = append(relays, r)
	}
	for _, r := range relays {
		r.books.Refill(t.Context())
	}
	return relays
}

// founding is a first roster's tenure.
func (r relay) founding() ([]stake.Tenure, bool) {
	tenure, _ := r.id.TenureFrom(0)
	return []stake.Tenure{tenure}, true
}

// on opens the auction on a slot's block and payload.
func (r relay) on(parent auction.Slot) *eth.Attributes {
	a := ethtest.Attributes(r.id.Network, parent+1, named(parent), 0)
	a.ParentRoot = named(parent)
	r.Open(a.Opening())
	return a
}

func walletTrace(a *eth.Attributes, gwei uint64) *eth.SignedTrace {
	return &eth.SignedTrace{Slot: a.Slot, Parent: a.ParentHash, FeeRecipient: ethtest.CoopWallet, Value: auction.Wei(gwei * 1e9)}
}

func (r relay) admit(a *eth.Attributes, gwei uint64) error {
	return r.Admit(walletTrace(a, gwei), a, eth.Registration{Wallet: r.Wallet(a.Slot)})
}

func TestOnlyASimulatedBlockWithinTheFreeStakeIsAdmitted(t *testing.T) {
	r := startRelays(t, missedOnce, nil, nil)[0]
	a := r.on(1)
	require.NoError(t, r.admit(a, 70))
	require.ErrorContains(t, r.admit(a, 71), "from 1 to 70 gwei")
	require.NotNil(t, r.Screen(walletTrace(a, 71)), "it must not wait for a grant")
	r.Simulated = false
	require.ErrorContains(t, r.admit(a, 1), "no simulator")
}

func TestTakingsLeaveOutABlockThatTheRelaysDidNotSell(t *testing.T) {
	chain := branch{0: {}}
	for slot := auction.Slot(1); slot <= 7; slot++ {
		chain[slot] = stake.Block{Slot: slot, Parent: named(slot - 1), BuiltOn: named(slot - 1), Payload: named(slot), Builder: 3, Value: 8 >> slot}
	}
	r := startRelays(t, chain, nil, nil)[0]
	r.id.Network.GenesisTime = time.Now().Add(-2 * time.Minute)
	r.Sales = &sales{here: []auction.Slot{1}, elsewhere: []auction.Slot{3}}
	require.Eventually(t, func() bool {
		r.on(7)
		s := r.Status()
		return s.Takings == 4+1 && s.Stray == 2
	}, 10*time.Second, 50*time.Millisecond)
}

// A relay with a new disk audits its first auction before its rows and its book have been refilled.
func TestTakingsThatMayBeTooLowAreCalledPartial(t *testing.T) {
	chain := branch{0: {}}
	for slot := auction.Slot(1); slot <= 4; slot++ {
		chain[slot] = stake.Block{Slot: slot, Parent: named(slot - 1), BuiltOn: named(slot - 1), Payload: named(slot), Builder: 3, Value: 16 >> slot}
	}
	for name, c := range map[string]struct {
		rows    []auction.Slot
		book    stake.Book
		takings eth.Gwei
		partial bool
	}{
		"no rows":                 {partial: true},
		"a row is missing":        {rows: []auction.Slot{1, 3}, takings: 8 + 2, partial: true},
		"only the tip has no row": {rows: []auction.Slot{1, 2, 3}, takings: 8 + 4 + 2},
		"the book comes too late": {rows: []auction.Slot{1, 2, 3}, book: stake.Book{Audited: 1, Takings: 50}, takings: 50, partial: true},
	} {
		t.Run(name, func(t *testing.T) {
			relays := startRelays(t, chain, nil, nil)
			relays[0].Sales = &sales{here: c.rows}
			for _, r := range relays[:2] { // the second has no beacon node, and asks the first
				r.id.Network.GenesisTime = time.Now().Add(-2 * time.Minute)
				r.on(4)
				require.Eventually(t, func() bool { return r.Status().Read }, 10*time.Second, 10*time.Millisecond)
			}
			for _, r := range relays[:2] {
				require.NoError(t, r.books.Record(t.Context(), c.book))
				s := r.Status()
				require.Equal(t, []any{c.takings, c.partial}, []any{s.Takings, s.Partial})
			}
		})
	}
}

// A thief's proposer is paid whether or not a payload comes.
func TestAMissedPayloadIsAStrayOnlyIfNoRelayHadItsBid(t *testing.T) {
	chain := branch{0: {}}
	for slot := auction.Slot(1); slot <= 7; slot++ {
		chain[slot] = stake.Block{Slot: slot, Parent: named(slot - 1), Payload: named(slot), Builder: 3, Value: 8 >> slot}
	}
	r := startRelays(t, chain, nil, nil)[0]
	r.id.Network.GenesisTime = time.Now().Add(-2 * time.Minute)
	r.Sales = &sales{bid: []auction.Slot{1, 3}}
	for range 10 {
		r.on(7)
		time.Sleep(20 * time.Millisecond)
	}
	require.Eventually(t, func() bool { r.on(7); return r.Status().Stray == 2 }, 3*time.Second, 50*time.Millisecond)
}

func TestAKeyFileDecidesNothingForOtherRelays(t *testing.T) {
	r := startRelays(t, missedOnce, nil, nil)[0]
	other := identityWith(eth.Gloas, nil, eth.GenerateKey())
	other.Network, other.Policy = r.id.Network, r.id.Policy
	r.Accounts, r.id = onchain.NewAccounts(other, missedOnce, r.books, 0, r.peers.Ports[0], slog.New(slog.DiscardHandler)), other
	r.Sales, r.InHand = &sales{}, r.founding
	require.NoError(t, r.admit(r.on(1), 70), "the audit is of the agreed builder")
	require.ErrorContains(t, r.id.WhyNotServe(2), "not the roster's")
}

func TestARelayWithNoSimulatorTakesNoBidWhereStakeIsBid(t *testing.T) {
	r := startRelays(t, missedOnce, nil, nil)[0]
	r.PaymentCap = func(auction.Slot, auction.PublicKey) (eth.Gwei, bool) { return 50, true }
	trusted := walletTrace(r.on(1), 40)
	trusted.FeeRecipient = eth.Address{1}
	require.Nil(t, r.Screen(trusted))
	r.Simulated = false
	require.ErrorContains(t, r.Screen(trusted), "no simulator")
}

func TestTheMembersMayRuleOutTrustInAnyFork(t *testing.T) {
	r := startRelays[branch](t, nil, nil, nil)[0]
	r.id.Network, r.Simulated = ethtest.Network(eth.Fulu, time.Now(), 12*time.Second), false
	require.Nil(t, r.Screen(&eth.SignedTrace{Slot: 1}))
	r.MayTrust = func() bool { return false }
	require.ErrorContains(t, r.Screen(&eth.SignedTrace{Slot: 1}), "a quorum of voters has none")
	policy, _ := r.id.Policy(1)
	policy.RequireSimulator = true
	require.ErrorContains(t, r.Screen(&eth.SignedTrace{Slot: 1}), "require_simulator")
}

func TestSettingsThatAreNotAgreedBackNoStakeAndSpoilNoAuction(t *testing.T) {
	r := startRelays(t, missedOnce, nil, nil)[0]
	own, _ := r.id.Policy(0)
	r.id.Policy = func(auction.Slot) (*config.Policy, bool) { return own, false }
	r.PaymentCap = func(auction.Slot, auction.PublicKey) (eth.Gwei, bool) { return 50, true }
	a := r.on(1)
	require.ErrorContains(t, r.admit(a, 1), "yet to agree")
	require.Error(t, r.WhyNotSign(a.Opening().Key, &eth.SignedBuilderBid{Staked: true, Trace: *walletTrace(a, 1)}))
	trusted := walletTrace(a, 51)
	trusted.FeeRecipient = eth.Address{1}
	require.ErrorContains(t, r.Screen(trusted), "yet to agree")
	trusted.Value = auction.Wei(50e9)
	require.Nil(t, r.Screen(trusted))
}

func TestARelayThatLacksTheParentAsksItsPeers(t *testing.T) {
	relays := startRelays[branch](t, nil, nil, missedOnce)
	a := relays[0].on(1)
	require.ErrorContains(t, relays[0].admit(a, 1), "yet to read")
	relays[2].on(1)
	require.Eventually(t, func() bool { return relays[0].admit(a, 70) == nil }, 10*time.Second, time.Millisecond)
	require.Error(t, relays[0].admit(a, 71))
}

func TestOnlyTheFirstBidsWaitForAnAuditThatNeverEnds(t *testing.T) {
	r := startRelays[branch](t, nil, nil, nil)[0]
	a, start := r.on(1), time.Now()
	const bids = 10
	for range bids {
		require.ErrorContains(t, r.admit(a, 1), "yet to read")
	}
	require.Less(t, time.Since(start), bids*time.Second)
}

func TestARelayThatMissedAStopTakesNoBidOnTheStake(t *testing.T) {
	relays := startRelays(t, branch{0: {}}, nil, nil)
	behind := relays[0]
	behind.peers.SetDown(true, 0) // it is told nothing, and can still ask
	require.NoError(t, relays[1].books.Record(t.Context(), stake.Book{Missed: 1}))
	require.ErrorContains(t, behind.admit(behind.on(0), 1), "slot 1 was missed")
}

func TestAMissOnOneBranchStopsEveryRelayUntilOneResumes(t *testing.T) {
	relays := startRelays(t, missedOnce, branch{0: {}}, branch{0: {}})
	other := relays[1].on(0)
	require.NoError(t, relays[1].admit(other, 80))
	header := &eth.SignedBuilderBid{Trace: *walletTrace(other, 80), Staked: true}
	require.NoError(t, relays[2].WhyNotSign(other.Opening().Key, header))

	a := relays[0].on(2)
	require.ErrorContains(t, relays[0].admit(a, 1), "slot 1 was missed")
	require.Eventually(t, func() bool {
		return relays[1].admit(other, 1) != nil && relays[2].WhyNotSign(other.Opening().Key, header) != nil
	}, 10*time.Second, time.Millisecond)

	_, err := relays[1].Resume(t.Context())
	require.NoError(t, err)
	require.Eventually(t, func() bool { return relays[0].admit(a, 70) == nil }, 10*time.Second, time.Millisecond)
}

func TestTheStakeOnOfferIsThatOfABranchThatCameBack(t *testing.T) {
	// Block 2 is a rival of block 1, and takes 30 gwei.
	r := startRelays(t, branch{0: {}, 1: {Slot: 1, Payload: named(1)}, 2: {Slot: 1, Payload: named(2), Builder: 3, Value: 30}}, nil, nil)[0]
	first := r.on(1)
	require.NoError(t, r.admit(first, 80))
	rival := *first
	rival.ParentHash, rival.ParentRoot = named(2), named(2)
	r.Open(rival.Opening())
	require.NoError(t, r.admit(&rival, 70))
	for _, c := range []struct {
		served auction.Key
		want   eth.Gwei
	}{{rival.Opening().Key, 70}, {first.Opening().Key, 80}, {auction.Key{}, 80}} {
		r.Follow(func(key auction.Key) bool { return key == c.served })
		require.Equal(t, c.want, r.Terms(first.Slot, first.Proposer).MaxStakeBid)
	}
}

package serve_test

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tollgate-relay/tollgate/internal/chain/eth"
	"github.com/tollgate-relay/tollgate/internal/chain/eth/ethtest"
	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/serve"
)

// announced is a relay whose auctions are announced at a time.
type announced struct {
	network    *eth.Network
	attributes []*eth.Attributes
	at         time.Time
	leader     *auction.Bid
	// stale is set if it has no word from a quorum until then.
	stale bool
	// signed, if set, has it know the duties, and takes the blocks that fit no auction.
	signed    *[]auction.Hash
	restarted bool
}

func (a announced) Network() *eth.Network { return a.network }

func (a announced) Announced(auction.Key) []*eth.Attributes {
	if time.Now().Before(a.at) {
		return nil
	}
	return append([]*eth.Attributes{}, a.attributes...)
}

func (a announced) ProposerOf(_ auction.Slot, index uint64) (auction.PublicKey, bool) {
	return ethtest.Validator(int(index)).Public(), a.signed != nil
}

func (a announced) Signed(block *eth.SignedBlock, _ auction.PublicKey) {
	*a.signed = append(*a.signed, block.Root)
}

func (a announced) MayHaveMissed(auction.Slot) bool { return a.restarted }

func (a announced) Leader(context.Context, auction.Key) (*auction.Bid, error) {
	if a.stale && time.Now().Before(a.at) {
		return nil, auction.NoMajority
	}
	return a.leader, nil
}

func TestAuthenticate(t *testing.T) {
	network := ethtest.Network(eth.Fulu, time.Now(), 12*time.Second)
	right := ethtest.Attributes(network, 1, auction.Hash{1}, 0)
	submitted := ethtest.NewBid(network, right, ethtest.Builder(0), auction.Wei(1)).Submit(ethtest.NewBody(eth.Fulu, 1, 2000, 0))
	bid, err := eth.NewValidator(network).Validate(submitted.Trace, submitted.Payload, right, ethtest.Registration(network, int(right.ProposerIndex), time.Now()))
	require.NoError(t, err)
	served, err := eth.SignBid(network, ethtest.Relay(), bid)
	require.NoError(t, err)
	header, err := ethtest.ParseHeader(served.SSZ(), true)
	require.NoError(t, err)
	block, err := eth.ParseBlindedBlock(network, header.SignBlock(network, right).SSZ(), true)
	require.NoError(t, err)

	but := func(change func(*eth.Attributes)) []*eth.Attributes {
		other := *right
		change(&other)
		return []*eth.Attributes{&other}
	}
	otherRoot := but(func(a *eth.Attributes) { a.ParentRoot[0]++ })
	otherKey := but(func(a *eth.Attributes) { a.Proposer = ethtest.Builder(0).Public() })
	for name, c := range map[string]struct {
		attributes []*eth.Attributes
		after      time.Duration
		leader     *auction.Bid
		stale      bool
		want       auction.Code
	}{
		"among rivals":        {attributes: []*eth.Attributes{otherRoot[0], otherKey[0], right}},
		"announced late":      {attributes: []*eth.Attributes{right}, after: 300 * time.Millisecond},
		"a relay catching up": {attributes: []*eth.Attributes{right}, after: 1800 * time.Millisecond, stale: true},
		"a relay cut off":     {attributes: []*eth.Attributes{right}, after: time.Hour, stale: true, want: auction.Unavailable},
		"never announced":     {want: auction.UnknownBid},
		"known only by a bid": {attributes: otherRoot, leader: bid, want: auction.Unavailable},
		"another beacon root": {attributes: otherRoot, want: auction.BlockMismatch},
		"another prev_randao": {attributes: but(func(a *eth.Attributes) { a.PrevRandao[0]++ }), want: auction.BlockMismatch},
		"other withdrawals":   {attributes: but(func(a *eth.Attributes) { a.Withdrawals = append(a.Withdrawals, eth.Withdrawal{}) }), want: auction.BlockMismatch},
		"another proposer":    {attributes: but(func(a *eth.Attributes) { a.ProposerIndex++ }), want: auction.WrongProposer},
		"another's signature": {attributes: otherKey, want: auction.BadSignature},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				relay := announced{network: network, attributes: c.attributes, at: time.Now().Add(c.after), leader: c.leader, stale: c.stale}
				_, keys, err := serve.Authenticate(t.Context(), relay, block, func(_ context.Context, check func() error) error { return check() })
				if c.want == "" {
					require.NoError(t, err)
					require.Equal(t, []auction.Key{bid.Key}, keys)
					return
				}
				var refusal *auction.Refusal
				require.ErrorAs(t, err, &refusal)
				require.Equal(t, c.want, refusal.Code)
			})
		})
	}

	t.Run("once, though its auction comes late", func(t *testing.T) {
		synctest.Test(t, func(t *testing.T) {
			checks, relay := 0, announced{network: network, attributes: []*eth.Attributes{right}, at: time.Now().Add(time.Millisecond), signed: new([]auction.Hash)}
			_, _, err := serve.Authenticate(t.Context(), relay, block, func(_ context.Context, check func() error) error { checks++; return check() })
			require.NoError(t, err)
			require.Equal(t, 1, checks)
		})
	})

	t.Run("by the duties alone", func(t *testing.T) {
		forged := header.SignBlock(network, right)
		forged.Sign(network, ethtest.Builder(0))
		forgery, err := eth.ParseBlindedBlock(network, forged.SSZ(), true)
		require.NoError(t, err)
		for _, c := range []struct {
			relay           announced
			block           *eth.SignedBlock
			noted, accepted bool
		}{
			{announced{restarted: true}, block, true, true},
			{announced{restarted: true}, forgery, false, false},
			{announced{restarted: true, attributes: otherRoot}, block, true, false},
			{announced{}, block, true, false},
		} {
			synctest.Test(t, func(t *testing.T) {
				c.relay.network, c.relay.signed = network, new([]auction.Hash)
				_, keys, err := serve.Authenticate(t.Context(), c.relay, c.block, func(_ context.Context, check func() error) error { return check() })
				require.Empty(t, keys)
				require.Equal(t, c.accepted, err == nil)
				require.Equal(t, c.noted, len(*c.relay.signed) == 1)
			})
		}
	})
}

func TestAGloasBlockFitsEveryAuctionOfItsProposerThatDiffersOnlyInWithdrawals(t *testing.T) {
	network := ethtest.Network(eth.Gloas, time.Now(), 12*time.Second)
	right := ethtest.Attributes(network, 1, auction.Hash{1}, 0)
	submitted := ethtest.NewBid(network, right, ethtest.Builder(0), auction.Wei(1)).Submit(ethtest.NewBody(eth.Gloas, 1, 2000, 0))
	bid, err := eth.NewValidator(network).Validate(submitted.Trace, submitted.Payload, right, ethtest.Registration(network, int(right.ProposerIndex), time.Now()))
	require.NoError(t, err)
	served, err := ethtest.OnChainBuilder().SignBid(network, bid, eth.NoCap)
	require.NoError(t, err)
	header, err := ethtest.ParsePayloadBid(served.SSZ(), true)
	require.NoError(t, err)
	block, err := eth.ParseBeaconBlock(network, header.SignBlock(network, right).SSZ(), true)
	require.NoError(t, err)

	odd, stranger := *right, *right
	odd.Withdrawals = append([]eth.Withdrawal{{Amount: 1}}, right.Withdrawals...)
	stranger.Proposer = ethtest.Builder(0).Public()
	relay := announced{network: network, attributes: []*eth.Attributes{&odd, &stranger, right}}
	proposer, keys, err := serve.Authenticate(t.Context(), relay, block, func(_ context.Context, check func() error) error { return check() })
	require.NoError(t, err)
	require.Equal(t, right.Proposer, proposer)
	require.Equal(t, []auction.Key{odd.Opening().Key, bid.Key}, keys)
}

package registry

import (
	"context"
	"errors"
	"slices"
	"sync"
	"testing"
	"testing/quick"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tollgate-relay/tollgate/internal/base/bubble"
	"github.com/tollgate-relay/tollgate/internal/chain/eth"
	"github.com/tollgate-relay/tollgate/internal/chain/eth/ethtest"
	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/core/roster"
	"github.com/tollgate-relay/tollgate/internal/records/choice"
	"github.com/tollgate-relay/tollgate/internal/records/replicated/replicatedtest"
)

var network = ethtest.Network(eth.Fulu, time.Unix(1_700_000_000, 0), 12*time.Second)

const follower = replicatedtest.Follower

// stranger is the one key that is not a validator's.
var stranger = ethtest.Builder(0)

func registration(validator int, second int, feeRecipient byte) eth.Registration {
	return eth.Registration{
		FeeRecipient: eth.Address{feeRecipient}, GasLimit: ethtest.GasLimit, Timestamp: uint64(network.GenesisTime.Unix()) + uint64(second),
	}.Signed(network, ethtest.Validator(validator))
}

func open(t testing.TB, n *replicatedtest.Network, self roster.RelayID, dir string) *Registry {
	r, err := New(Config{
		Dir: dir, Self: self, Roster: n.Roster, Network: network, Peers: n.Ports[self],
		Validators: func(_ context.Context, keys []auction.PublicKey) (known []bool, _ error) {
			for _, key := range keys {
				known = append(known, key != stranger.Public())
			}
			return known, nil
		},
	})
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, r.Close()) })
	return r
}

type cluster struct {
	*replicatedtest.Network
	relays []*Registry
}

func newCluster(t testing.TB) *cluster {
	c := &cluster{Network: replicatedtest.New(t, replicatedtest.Members)}
	for _, m := range replicatedtest.Members {
		c.relays = append(c.relays, open(t, c.Network, m.ID, t.TempDir()))
	}
	for _, r := range c.relays {
		r.table.Refill(t.Context())
	}
	return c
}

func (c *cluster) register(t *testing.T, relay int, list ...eth.Registration) error {
	return c.relays[relay].Register(t.Context(), Batch{Entries: list})
}

func holds(r *Registry, want eth.Registration) bool {
	got, _ := r.Get(want.Validator)
	return got == want
}

func requireEventuallyHeld(t *testing.T, want eth.Registration, relays ...*Registry) {
	for _, r := range relays {
		require.Eventually(t, func() bool { return holds(r, want) }, time.Minute, 5*time.Millisecond, "relay %d", r.config.Self)
	}
}

func requireRefusal(t *testing.T, code auction.Code, err error) {
	refusal, ok := errors.AsType[*auction.Refusal](err)
	require.True(t, ok, "got %v", err)
	require.Equal(t, code, refusal.Code)
}

func TestMergeRuleIsCommutativeAssociativeAndIdempotent(t *testing.T) {
	// Few timestamps and recipients make ties common.
	from := func(x uint8) []byte {
		r := eth.Registration{Timestamp: uint64(x%3)<<8 | uint64(x/3%2), FeeRecipient: eth.Address{x / 6 % 3}}
		begun := choice.Offer(r.SSZ(), int64(1+x/72)).Begin()
		return [][]byte{marked(r, nil), r.SSZ(), recordOf(begun), recordOf(begun.Next(begun))}[x/18%4]
	}
	require.NoError(t, quick.Check(func(x, y, z uint8) bool {
		a, b, c := from(x), from(y), from(z)
		winner := newer(a, b)
		return slices.Equal(winner, newer(b, a)) && slices.Equal(newer(winner, c), newer(a, newer(b, c))) &&
			slices.Equal(newer(winner, a), winner) && timestampOf(winner) == max(timestampOf(a), timestampOf(b))
	}, &quick.Config{MaxCount: 5000}))
}

func TestWithoutAQuorumTheAnswerIsUnavailable(t *testing.T) {
	c := newCluster(t)
	c.SetDown(true, 1, 2, 4)
	requireRefusal(t, auction.Unavailable, c.register(t, 5, registration(0, 1, 'a')))
}

func TestBadEntriesAreNamedAndTheRestKept(t *testing.T) {
	forged := registration(1, 1, 'a')
	forged.FeeRecipient[0] = 'b'
	list := []eth.Registration{
		registration(0, 1, 'a'),
		forged,
		registration(2, 1<<40, 'a'),
		registration(3, -1, 'a'), // before genesis, which is allowed
		registration(4, 1, 'a').Signed(network, stranger),
		registration(5, 1, 'a'),
	}
	r := newCluster(t).relays[follower]
	err := r.Register(t.Context(), Batch{Entries: list})
	requireRefusal(t, auction.BadSignature, err)
	require.Regexp(t, `saved 3 of 6 .*entry 1 .*invalid signature; entry 2 .*future; entry 4 .*not a known validator$`, err.Error())
	require.Equal(t, 3, r.Count())
	require.True(t, holds(r, list[0]) && holds(r, list[3]) && holds(r, list[5]))
}

func TestKnownValidatorsNeedNoBeaconNode(t *testing.T) {
	r := newCluster(t).relays[0]
	require.NoError(t, r.Register(t.Context(), Batch{Entries: []eth.Registration{registration(0, 1, 'a')}}))
	r.config.Validators = func(context.Context, []auction.PublicKey) ([]bool, error) { return nil, errors.New("down") }
	changed := registration(0, 2, 'b')
	requireRefusal(t, auction.Unavailable, r.Register(t.Context(), Batch{Entries: []eth.Registration{registration(1, 1, 'a'), changed}}))
	require.True(t, holds(r, changed))
	require.Equal(t, 1, r.Count())
}

func TestChangedAndChangedBackEndsOnTheNewest(t *testing.T) {
	c := newCluster(t)
	first, changed, changedBack := registration(0, 1, 'a'), registration(0, 2, 'b'), registration(0, 3, 'a')
	require.NoError(t, c.relays[5].Register(t.Context(), Batch{Entries: []eth.Registration{first}}))
	// Relay 5 misses the change, so to it the change back looks like a repeat.
	c.SetDown(true, 5)
	require.NoError(t, c.relays[0].Register(t.Context(), Batch{Entries: []eth.Registration{changed}}))
	require.NoError(t, c.relays[5].Register(t.Context(), Batch{Entries: []eth.Registration{changedBack}}))
	c.SetDown(false, 5)
	require.NoError(t, c.relays[4].Register(t.Context(), Batch{Entries: []eth.Registration{changed}}))
	requireEventuallyHeld(t, changedBack, c.relays...)
}

func TestAChangeWithTheSameTimestampIsRefusedAndNeverDropped(t *testing.T) {
	c, first := newCluster(t), registration(0, 1, 'm')
	c.SetDown(true, 5)
	require.NoError(t, c.register(t, 0, first))
	for _, feeRecipient := range []byte{'a', 'z'} {
		err := c.register(t, 0, registration(0, 1, feeRecipient))
		requireRefusal(t, auction.Malformed, err)
		require.ErrorContains(t, err, "sign the change with a later one")
	}
	// Relay 5 has not heard of the first, and learns of it from the quorum.
	requireRefusal(t, auction.Malformed, c.register(t, 5, registration(0, 1, 'a')))
	requireEventuallyHeld(t, first, c.relays...)

	err := c.register(t, 0, registration(1, 1, 'z'), registration(1, 1, 'a'))
	require.ErrorContains(t, err, "saved 1 of 2 registrations, and refused entry 1")
	require.NoError(t, c.register(t, 0, registration(0, 2, 'a')))
}

func TestARegistrationMayBeDatedBeforeGenesis(t *testing.T) {
	c, early := newCluster(t), registration(0, -60, 'a')
	require.Greater(t, time.Since(network.GenesisTime), 24*time.Hour)
	require.NoError(t, c.register(t, 0, early))
	requireEventuallyHeld(t, early, c.relays...)
}

func TestUnsignedRegistrationsCostNoLookUpAndFewChecks(t *testing.T) {
	r := newCluster(t).relays[0]
	r.verifiers.Width = 1
	r.config.Validators = func(context.Context, []auction.PublicKey) ([]bool, error) {
		t.Error("the beacon node was asked")
		return nil, errors.ErrUnsupported
	}
	unsigned := registration(0, 1, 'a')
	unsigned.Signature = eth.Signature{}
	// The valid one at the end shows that the checks stopped.
	list := append(slices.Repeat([]eth.Registration{unsigned}, 2*maxForged), registration(1, 1, 'a'))
	requireRefusal(t, auction.BadSignature, r.Register(t.Context(), Batch{Entries: list}))
	require.Zero(t, r.Count())
}

func TestConfirmFindsWhatOnlyOtherRegionsHold(t *testing.T) {
	c, want := newCluster(t), registration(0, 1, 'a')
	for _, voter := range c.relays[4:] {
		require.NoError(t, voter.table.Absorb([][]byte{want.SSZ(), registration(1, 1, 'a').SSZ()}))
	}
	require.NoError(t, c.relays[follower].Confirm(t.Context(), []auction.PublicKey{want.Validator, stranger.Public()}, 0))
	require.True(t, holds(c.relays[follower], want))
	require.Eventually(t, func() bool { return c.relays[follower].Count() == 1 }, time.Minute, time.Millisecond)
}

func TestARelayThatMissedARegistrationRefusesItsRival(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c, first := newCluster(t), registration(0, 1, 'a')
		c.SetDown(true, 5)
		require.NoError(t, c.register(t, 0, first))
		c.Settle(t)
		c.SetDown(true, 0, 1, 2, 4)
		requireRefusal(t, auction.Unavailable, c.register(t, 5, registration(0, 1, 'y')))
		c.SetDown(false, 0, 1, 2, 4, 5)
		requireRefusal(t, auction.Malformed, c.register(t, 5, registration(0, 1, 'z')))
		requireEventuallyHeld(t, first, c.relays...)
	})
}

func TestALookupGivesAQuorumsAnswerOrNone(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c, want := newCluster(t), registration(0, 1, 'a')
		c.SetDown(true, 5)
		require.NoError(t, c.register(t, 0, want))
		c.Settle(t)
		got, err := c.relays[5].Lookup(t.Context(), want.Validator)
		require.NoError(t, err)
		require.Equal(t, want, got)
		_, err = c.relays[5].Lookup(t.Context(), stranger.Public())
		requireRefusal(t, auction.Unregistered, err)
		c.SetDown(true, 0, 1, 2, 4)
		_, err = c.relays[5].Lookup(t.Context(), stranger.Public())
		requireRefusal(t, auction.Unavailable, err)
	})
}

func TestTimestampsGoByNetworkTime(t *testing.T) {
	c := newCluster(t)
	r, ownClock := c.relays[0], int(time.Since(network.GenesisTime).Seconds())
	r.config.Now = func() time.Time { return time.Now().Add(time.Hour) }
	require.NoError(t, c.register(t, 0, registration(0, ownClock+3600, 'a')))

	r.config.Now = func() time.Time { return time.Now().Add(-time.Hour) }
	requireRefusal(t, auction.Malformed, c.register(t, 0, registration(1, ownClock, 'a')))
	r.config.Ready = func() error { return auction.NoMajority }
	requireRefusal(t, auction.Unavailable, c.register(t, 0, registration(1, ownClock, 'a')))
}

func TestARivalThatFailedNeverReplacesAConfirmedRegistration(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		for _, resend := range []bool{false, true} {
			c, failed, want := newCluster(t), registration(0, 1, 'z'), registration(0, 1, 'a')
			c.SetDown(true, 0, 1, 2, 4)
			require.Error(t, c.register(t, 5, failed))
			requireEventuallyHeld(t, failed, c.relays[5])
			c.Settle(t)
			c.SetDown(false, 0, 1, 2, 4)
			c.SetDown(true, 5)
			require.NoError(t, c.register(t, 0, want))
			c.Settle(t)
			c.SetDown(false, 5)
			if resend {
				require.NoError(t, c.register(t, 5, want))
			}
			requireRefusal(t, auction.Malformed, c.register(t, 5, failed))
			for _, r := range c.relays {
				require.NoError(t, r.table.Pull(t.Context(), 5))
				require.NoError(t, r.Confirm(t.Context(), []auction.PublicKey{want.Validator}, 0))
				require.True(t, holds(r, want), "relay %d", r.config.Self)
			}
		}
	})
}

func TestALaterWriteThatFailedHidesNoTie(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c, want, rival, later := newCluster(t), registration(0, 1, 'a'), registration(0, 1, 'z'), registration(0, 2, 'm')
		require.NoError(t, c.register(t, 0, want))
		c.Settle(t)
		c.SetDown(true, 0, 1, 2, 4)
		require.Error(t, c.register(t, 5, later))
		requireEventuallyHeld(t, later, c.relays[5])
		c.SetDown(false, 0, 1, 2, 4)
		require.NoError(t, c.register(t, 5, rival))
		c.Settle(t)

		c.SetDown(true, 5)
		require.NoError(t, c.relays[4].Confirm(t.Context(), []auction.PublicKey{want.Validator}, 0))
		require.True(t, holds(c.relays[4], later))
	})
}

func TestARegistrationOfFormatOneKeepsItsTimestamp(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c, old := newCluster(t), registration(0, 1, 'm')
		c.SetDown(true, 5)
		_, err := c.relays[0].table.Put(t.Context(), [][]byte{old.SSZ()})
		require.NoError(t, err)
		c.Settle(t)
		for _, feeRecipient := range []byte{'a', 'z'} {
			requireRefusal(t, auction.Malformed, c.register(t, 5, registration(0, 1, feeRecipient)))
			requireRefusal(t, auction.Malformed, c.register(t, 0, registration(0, 1, feeRecipient)))
		}
		require.NoError(t, c.register(t, 0, old))
		require.NoError(t, c.register(t, 5, old))
		requireEventuallyHeld(t, old, c.relays...)
	})
}

// Package choice tries every order of their writes.
func TestOfTwoRivalsOnTheirWayAtOnceTheConfirmedOneStays(t *testing.T) {
	c := newCluster(t)
	for second := range 20 {
		rivals := []eth.Registration{registration(0, second, 'a'), registration(0, second, 'z')}
		var answers [2]error
		var requests sync.WaitGroup
		for i, rival := range rivals {
			requests.Go(func() { answers[i] = c.register(t, 4+i, rival) })
		}
		requests.Wait()
		got, err := c.relays[0].Lookup(t.Context(), rivals[0].Validator)
		require.NoError(t, err)
		winner := slices.Index(rivals, got)
		require.NoError(t, answers[winner])
		requireRefusal(t, auction.Malformed, answers[1-winner])
	}
}

func TestGoodEntriesThatOutnumberTheBadAreKeptInAnyOrder(t *testing.T) {
	r := newCluster(t).relays[0]
	forged := registration(0, 1, 'a')
	forged.Signature = eth.Signature{}
	list := slices.Repeat([]eth.Registration{forged}, maxForged+verifySize*(r.verifiers.Width+1))
	for i := range list {
		list = append(list, registration(1+i, 1, 'a'))
	}
	last := &list[len(list)-1]
	batch := Batch{Entries: list, Accepted: ignore}
	require.NoError(t, r.checkAndSave(t.Context(), batch, r.unsaved(batch)), "as when no share is handed out")
	require.True(t, holds(r, *last))

	*last = registration(len(list)/2, 2, 'b')
	requireRefusal(t, auction.BadSignature, r.Register(t.Context(), batch))
	require.True(t, holds(r, *last), "the entries that are stored already are good ones too")
}

func TestARefusalSaysHowManyEntriesWentUnchecked(t *testing.T) {
	r := newCluster(t).relays[0]
	r.verifiers.Width = 1
	forged := registration(0, 1, 'a')
	forged.Signature = eth.Signature{}
	require.ErrorContains(t, r.Register(t.Context(), Batch{Entries: slices.Repeat([]eth.Registration{forged}, maxForged+100)}), "the last 100 were not checked")
}

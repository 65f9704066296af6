package terms

import (
	"context"
	"log/slog"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tollgate-relay/tollgate/internal/chain/eth"
	"github.com/tollgate-relay/tollgate/internal/chain/eth/ethtest"
	"github.com/tollgate-relay/tollgate/internal/core/auction"
)

var (
	network    = ethtest.Network(eth.Fulu, time.Unix(0, 0), 12*time.Second)
	attributes = ethtest.Attributes(network, 10, auction.Hash{1}, 0)
	registered = ethtest.Registration(network, 0, time.Unix(1, 0))
)

// world is a chain and a registry that answer after a delay.
type world struct {
	outOfTouch         atomic.Bool
	delay, parentDelay time.Duration
	here, peers        atomic.Pointer[eth.Registration]
	// unpayable is a parent root on which no bid can pay.
	unpayable auction.Hash
	cutOff    atomic.Bool
	// stuck is how many look-ups are still to wait for a dead voter.
	stuck   atomic.Int32
	lookups atomic.Int32
	// standsIn is set if what is held was signed for another branch.
	standsIn bool
	// asked cannot be had while unfixed is set.
	asked   eth.Terms
	unfixed atomic.Bool
}

func (*world) Network() *eth.Network           { return network }
func (*world) Watch(auction.Key, auction.Hash) {}

func (w *world) ParentGasLimit(context.Context, *eth.Attributes) (uint64, error) {
	time.Sleep(w.parentDelay)
	return ethtest.GasLimit, nil
}

func (w *world) Confirm(ctx context.Context, _ auction.Slot, _ auction.PublicKey) (*eth.Registration, error) {
	if w.lookups.Add(1); w.stuck.Add(-1) >= 0 {
		<-ctx.Done()
		return nil, ctx.Err()
	}
	time.Sleep(w.delay)
	if w.cutOff.Load() {
		return nil, context.DeadlineExceeded
	}
	if theirs := w.peers.Load(); theirs != nil {
		w.here.Store(theirs)
	}
	if w.standsIn {
		return nil, nil //nolint:nilnil // nothing is binding
	}
	return w.here.Load(), nil
}

func (w *world) Get(_ auction.Slot, validator auction.PublicKey) (eth.Registration, bool) {
	if r := w.here.Load(); r != nil && r.Validator == validator {
		return *r, true
	}
	return eth.Registration{}, false
}

func (w *world) Terms(context.Context, auction.Slot, auction.PublicKey) (*eth.Terms, error) {
	if w.unfixed.Load() {
		return nil, context.DeadlineExceeded
	}
	return &w.asked, nil
}

func (w *world) Payable(_ *eth.SignedTrace, a *eth.Attributes, _ eth.Registration) error {
	if a.ParentRoot == w.unpayable {
		return auction.Refuse(auction.Unavailable, "unpayable")
	}
	return nil
}

func inAuction(t *testing.T, w *world, test func(*testing.T, *Auctions)) {
	synctest.Test(t, func(t *testing.T) {
		a := New(w, w, slog.New(slog.DiscardHandler))
		a.InTouch = func() bool { return !w.outOfTouch.Load() }
		a.Open(attributes.Opening())
		test(t, a)
		require.NoError(t, a.Close())
		time.Sleep(w.delay + w.parentDelay + time.Second)
	})
}

func traceFor(a *eth.Attributes, r eth.Registration) *eth.SignedTrace {
	return &eth.SignedTrace{Slot: a.Slot, Parent: a.ParentHash, Proposer: a.Proposer, FeeRecipient: r.FeeRecipient, GasLimit: r.GasLimit, Value: auction.Wei(1)}
}

func refusalOf(a *Auctions, trace *eth.SignedTrace) auction.Code {
	if _, _, err := a.SuitedTo(trace); err != nil {
		return err.(*auction.Refusal).Code //nolint:errorlint // any other error should fail the test
	}
	return ""
}

func TestABidWaitsForARegistrationThatOnlyPeersHave(t *testing.T) {
	w := &world{delay: time.Second}
	inAuction(t, w, func(t *testing.T, a *Auctions) {
		require.Equal(t, auction.Unregistered, refusalOf(a, traceFor(attributes, registered)))
	})
	w.peers.Store(&registered)
	inAuction(t, w, func(t *testing.T, a *Auctions) { require.Empty(t, refusalOf(a, traceFor(attributes, registered))) })
}

func TestABidIsScreenedOutOnlyWhileItsProposerIsKnownToBeUnregistered(t *testing.T) {
	w, trace := &world{delay: time.Second}, traceFor(attributes, registered)
	inAuction(t, w, func(t *testing.T, a *Auctions) {
		require.Nil(t, a.Screen(trace), "peers have yet to answer")
		time.Sleep(2 * w.delay)
		require.ErrorContains(t, a.Screen(trace), "has not registered")
		require.Nil(t, a.Screen(traceFor(ethtest.Attributes(network, 10, attributes.ParentHash, 1), registered)), "another proposer")
		w.here.Store(&registered)
		require.Nil(t, a.Screen(trace), "it has registered since")
	})
	w = &world{}
	w.cutOff.Store(true)
	inAuction(t, w, func(t *testing.T, a *Auctions) {
		synctest.Wait()
		require.Nil(t, a.Screen(trace), "peers may have it")
	})
}

func TestOnlyALaterAuctionOfTheSlotOnChosenPreferencesWaitsForNoQuorum(t *testing.T) {
	for name, c := range map[string]struct {
		slot   auction.Slot
		chosen bool
		waits  time.Duration
	}{
		"a reorg":                   {10, true, 0},
		"they may yet change":       {10, false, time.Second},
		"the next slot's first one": {11, true, time.Second},
	} {
		w := &world{delay: time.Second}
		w.here.Store(&registered)
		inAuction(t, w, func(t *testing.T, a *Auctions) {
			require.Empty(t, refusalOf(a, traceFor(attributes, registered)))
			a.Chosen = func(auction.Slot, auction.PublicKey) bool { return c.chosen }
			later, openedAt := ethtest.Attributes(network, c.slot, auction.Hash{2}, 0), time.Now()
			a.Open(later.Opening())
			require.Empty(t, refusalOf(a, traceFor(later, registered)), name)
			require.Equal(t, c.waits, time.Since(openedAt), name)
		})
	}
}

func TestARegistrationThatChangesBindsFromTheNextAuction(t *testing.T) {
	w, changed := &world{}, registered
	changed.FeeRecipient[0]++
	w.here.Store(&registered)
	inAuction(t, w, func(t *testing.T, a *Auctions) {
		synctest.Wait()
		w.here.Store(&changed)
		require.Empty(t, refusalOf(a, traceFor(attributes, registered)))
		require.Empty(t, refusalOf(a, traceFor(attributes, changed)))

		next := ethtest.Attributes(network, 11, auction.Hash{2}, 0)
		a.Open(next.Opening())
		require.Equal(t, auction.WrongFeeRecipient, refusalOf(a, traceFor(next, registered)))

		a.Forget(a.Newest())
		require.Equal(t, auction.UnknownParent, refusalOf(a, traceFor(attributes, changed)))
		require.Empty(t, refusalOf(a, traceFor(next, changed)))
	})
}

func TestLookUpsThatFailArePaced(t *testing.T) {
	w := &world{}
	w.cutOff.Store(true)
	inAuction(t, w, func(t *testing.T, _ *Auctions) {
		time.Sleep(3*lookupRetry - time.Millisecond)
		require.EqualValues(t, 3, w.lookups.Load())
	})
}

func TestOnlyTheNewestSlotsLookUpIsRaced(t *testing.T) {
	w := &world{delay: lookupOverdue * 3 / 2}
	w.here.Store(&registered)
	inAuction(t, w, func(t *testing.T, a *Auctions) {
		a.Open(ethtest.Attributes(network, attributes.Slot-1, auction.Hash{2}, 0).Opening())
		time.Sleep(w.delay)
		require.EqualValues(t, 2+1, w.lookups.Load())
	})
}

func TestARelayThatIsOutOfTouchMakesNoSpareLookUps(t *testing.T) {
	w := &world{delay: lookupLimit - time.Millisecond}
	w.here.Store(&registered)
	inAuction(t, w, func(t *testing.T, a *Auctions) {
		w.outOfTouch.Store(true)
		a.Open(ethtest.Attributes(network, attributes.Slot-1, auction.Hash{2}, 0).Opening())
		time.Sleep(lookupLimit)
		require.EqualValues(t, 1, w.lookups.Load())
		w.outOfTouch.Store(false)
		time.Sleep(2 * lookupLimit)
		require.EqualValues(t, 2, w.lookups.Load())
	})
}

func TestASlowBeaconNodeHoldsSimulatedBidsOnlyBriefly(t *testing.T) {
	w, trace := &world{parentDelay: time.Second}, traceFor(attributes, registered)
	w.here.Store(&registered)
	trace.GasLimit++
	inAuction(t, w, func(t *testing.T, a *Auctions) {
		a.Simulated = true
		start := time.Now()
		require.Empty(t, refusalOf(a, trace))
		require.Equal(t, parentPatience, time.Since(start))
		time.Sleep(w.parentDelay)
		require.Equal(t, auction.WrongAttributes, refusalOf(a, trace), "once the parent's gas limit is known")
	})
}

func TestATraceSuitsEveryAuctionOfItsParentAndProposer(t *testing.T) {
	w, otherRoot := &world{}, *attributes
	w.here.Store(&registered)
	otherRoot.ParentRoot[0]++
	inAuction(t, w, func(t *testing.T, a *Auctions) {
		a.Open(otherRoot.Opening())
		a.Open(ethtest.Attributes(network, 10, attributes.ParentHash, 1).Opening())
		require.Len(t, a.Attributes(attributes.Key()), 3)
		suited, _, err := a.SuitedTo(traceFor(attributes, registered))
		require.NoError(t, err)
		require.ElementsMatch(t, []*eth.Attributes{attributes, &otherRoot}, suited)
		require.Equal(t, auction.WrongFeeRecipient, refusalOf(a, traceFor(attributes, eth.Registration{})), "the refusal is that of its own proposer's auction")

		w.unpayable = otherRoot.ParentRoot
		suited, _, _ = a.SuitedTo(traceFor(attributes, registered))
		require.Equal(t, []*eth.Attributes{attributes}, suited, "the stake is judged on each auction's own branch")
		for _, own := range a.Attributes(attributes.Key()) {
			_, err = a.Under(traceFor(attributes, registered), own)
			require.Equal(t, own == suited[0], err == nil, "a block's own auction gives its refusal")
		}
	})
}

func TestNoBidIsJudgedBeforeAQuorumHasBeenRead(t *testing.T) {
	changed := registered
	changed.FeeRecipient[0]++
	for _, cut := range []bool{false, true} {
		w := &world{delay: 200 * time.Millisecond}
		w.here.Store(&registered)
		w.peers.Store(&changed)
		w.cutOff.Store(cut)
		inAuction(t, w, func(t *testing.T, a *Auctions) {
			if cut {
				require.Equal(t, auction.Unavailable, refusalOf(a, traceFor(attributes, registered)))
				require.Equal(t, auction.Unavailable, refusalOf(a, traceFor(attributes, changed)))
				w.cutOff.Store(false)
			}
			require.Equal(t, auction.WrongFeeRecipient, refusalOf(a, traceFor(attributes, registered)))
			require.Empty(t, refusalOf(a, traceFor(attributes, changed)))
		})
	}
}

func TestAnotherBranchsPreferencesOnlyStandIn(t *testing.T) {
	w, own := &world{standsIn: true}, registered
	own.FeeRecipient[0]++
	w.here.Store(&registered)
	inAuction(t, w, func(t *testing.T, a *Auctions) {
		require.Empty(t, refusalOf(a, traceFor(attributes, registered)))
		w.here.Store(&own)
		require.Equal(t, auction.WrongFeeRecipient, refusalOf(a, traceFor(attributes, registered)))
	})
}

func TestAChangedGasLimitIsNotGuessedAt(t *testing.T) {
	w, changed := &world{parentDelay: lookupLimit + time.Second}, registered
	changed.GasLimit *= 2
	w.here.Store(&registered)
	inAuction(t, w, func(t *testing.T, a *Auctions) {
		synctest.Wait()
		w.here.Store(&changed)
		require.Equal(t, auction.Unavailable, refusalOf(a, traceFor(attributes, registered)))
		time.Sleep(w.parentDelay)
		_, builtFor, err := a.SuitedTo(traceFor(attributes, registered))
		require.NoError(t, err)
		want := registered
		want.Terms = &w.asked
		require.Equal(t, []eth.Registration{want}, builtFor)
	})
}

func TestAFinalRefusalRestsOnARecentLookup(t *testing.T) {
	changed := registered
	changed.FeeRecipient[0]++
	for _, held := range []*eth.Registration{&registered, nil} {
		w := &world{}
		w.here.Store(held)
		inAuction(t, w, func(t *testing.T, a *Auctions) {
			synctest.Wait()
			w.cutOff.Store(true)
			w.peers.Store(&changed)
			time.Sleep(5 * time.Second)
			require.Nil(t, a.Screen(traceFor(attributes, changed)))
			require.Equal(t, auction.Unavailable, refusalOf(a, traceFor(attributes, changed)))
			w.cutOff.Store(false)
			require.Empty(t, refusalOf(a, traceFor(attributes, changed)))
		})
	}
}

func TestASavedBidsGasLimitIsJudgedAgain(t *testing.T) {
	inAuction(t, &world{}, func(t *testing.T, a *Auctions) {
		synctest.Wait()
		key, trace, raised := attributes.Opening().Key, traceFor(attributes, registered), registered
		raised.GasLimit *= 2
		require.NoError(t, a.CheckGasLimit(key, trace, registered))
		require.Error(t, a.CheckGasLimit(key, trace, raised))
	})
}

func TestALookUpThatWaitsForADeadVoterCostsNoBid(t *testing.T) {
	w := &world{delay: 200 * time.Millisecond}
	w.peers.Store(&registered)
	w.stuck.Store(2)
	inAuction(t, w, func(t *testing.T, a *Auctions) {
		require.Empty(t, refusalOf(a, traceFor(attributes, registered)))
		time.Sleep(lookupLimit)
	})
}

func TestABidIsNotCalledUnregisteredForAProposerThatItDoesNotName(t *testing.T) {
	trace := traceFor(attributes, registered)
	trace.Proposer[0]++
	inAuction(t, &world{}, func(t *testing.T, a *Auctions) { require.Equal(t, auction.WrongProposer, refusalOf(a, trace)) })
}

func TestNoBidIsJudgedUntilItsSlotsTermsAreFixed(t *testing.T) {
	w := &world{asked: eth.Terms{Builders: []auction.PublicKey{{1}}}}
	w.here.Store(&registered)
	w.unfixed.Store(true)
	trusted, stranger := traceFor(attributes, registered), traceFor(attributes, registered)
	trusted.Builder = w.asked.Builders[0]
	inAuction(t, w, func(t *testing.T, a *Auctions) {
		require.Equal(t, auction.Unavailable, refusalOf(a, trusted))
		require.Equal(t, auction.Unavailable, refusalOf(a, stranger))
		require.Nil(t, a.Screen(stranger))
		w.unfixed.Store(false)
		require.Equal(t, eth.UntrustedBuilder, refusalOf(a, stranger))
		require.Equal(t, eth.UntrustedBuilder, a.Screen(stranger).Code)
		require.Nil(t, a.Screen(trusted))
		_, registrations, err := a.SuitedTo(trusted)
		require.NoError(t, err)
		require.Same(t, &w.asked, registrations[0].Terms)
	})
}

func TestARelayWithNoSimulatorTakesNoBidForAProposerThatWantsOne(t *testing.T) {
	w := &world{asked: eth.Terms{SimulatedOnly: true}}
	w.here.Store(&registered)
	inAuction(t, w, func(t *testing.T, a *Auctions) {
		require.Equal(t, eth.SimulationRequired, refusalOf(a, traceFor(attributes, registered)))
		synctest.Wait()
		a.Simulated = true
		require.Empty(t, refusalOf(a, traceFor(attributes, registered)))
	})
}

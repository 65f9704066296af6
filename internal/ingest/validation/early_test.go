package validation

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tollgate-relay/tollgate/internal/chain/eth"
	"github.com/tollgate-relay/tollgate/internal/chain/eth/ethtest"
	"github.com/tollgate-relay/tollgate/internal/core/auction"
)

func TestABlockThatFitsNoAuctionWaitsForItsOwn(t *testing.T) {
	newRoot, newRandao := *attributes, *attributes
	newRoot.ParentRoot[0]++
	newRandao.PrevRandao[0]++
	unaudited := auction.Refuse(auction.Unavailable, "unaudited")
	for name, test := range map[string]struct {
		builtOn                    *eth.Attributes
		queued, announcedIn, takes time.Duration
		unsuited                   error
		want                       auction.Code
	}{
		"a new root":                         {builtOn: &newRoot, announcedIn: 150 * time.Millisecond, takes: 150 * time.Millisecond},
		"a new randao":                       {builtOn: &newRandao, announcedIn: 150 * time.Millisecond, takes: 150 * time.Millisecond},
		"an auction that cannot take it":     {builtOn: &newRoot, unsuited: unaudited, want: auction.Unavailable},
		"a wrong root":                       {builtOn: &newRoot, announcedIn: time.Hour, takes: earlyLimit, want: auction.BadPayload},
		"one that has waited behind another": {builtOn: &newRoot, queued: earlyLimit, announcedIn: time.Hour, want: auction.BadPayload},
		"a wrong randao":                     {builtOn: &newRandao, announcedIn: time.Hour, takes: earlyLimit, want: auction.WrongAttributes},
	} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t)
			s := ethtest.NewBid(network, test.builtOn, ethtest.Builder(0), auction.Wei(100)).Submit(ethtest.NewBody(eth.Fulu, 1, 5000, 0))
			w.launched, w.queued = false, test.queued
			synctest.Test(t, func(t *testing.T) {
				start := time.Now()
				w.Announced = func(auction.Key) []*eth.Attributes {
					if time.Since(start) < test.announcedIn {
						return []*eth.Attributes{attributes}
					}
					return []*eth.Attributes{attributes, test.builtOn}
				}
				w.Under = func(*eth.SignedTrace, *eth.Attributes) (eth.Registration, error) { return registration, test.unsuited }
				upload, err := w.run(t, s, nil)
				require.Equal(t, test.takes, time.Since(start))
				if test.want == "" {
					require.NoError(t, err)
					require.Equal(t, test.builtOn.Opening().Key, upload.Bid.Key)
					return
				}
				var refusal *auction.Refusal
				require.ErrorAs(t, err, &refusal)
				require.Equal(t, test.want, refusal.Code)
			})
		})
	}
}

func TestASenderWaitsInVainOnlyOnceInAnAuction(t *testing.T) {
	w, wrong := newWorld(t), *attributes
	w.launched = false
	wrong.ParentRoot[0]++
	misfitOf := func(builder int) ethtest.Submission {
		return ethtest.NewBid(network, &wrong, ethtest.Builder(builder), auction.Wei(100)).Submit(ethtest.NewBody(eth.Fulu, 1, 5000, 0))
	}
	bids := []ethtest.Submission{misfitOf(0), misfitOf(0), misfitOf(1)}
	synctest.Test(t, func(t *testing.T) {
		for i, want := range []time.Duration{earlyLimit, 0, earlyLimit} {
			start := time.Now()
			_, err := w.run(t, bids[i], nil)
			require.True(t, eth.IsMisfit(err))
			require.Equal(t, want, time.Since(start), "bid %d", i)
		}
	})
}

func TestAWaitThatIsCutShortIsNotOneInVain(t *testing.T) {
	w, early := newWorld(t), *attributes
	w.launched = false
	early.ParentRoot[0]++
	s := ethtest.NewBid(network, &early, ethtest.Builder(0), auction.Wei(100)).Submit(ethtest.NewBody(eth.Fulu, 1, 5000, 0))
	synctest.Test(t, func(t *testing.T) {
		for _, patience := range []time.Duration{earlyLimit / 5, time.Hour} {
			start := time.Now()
			w.hangsUpAfter = patience
			_, err := w.run(t, s, nil)
			require.Error(t, err)
			require.Equal(t, min(patience, earlyLimit), time.Since(start))
		}
	})
}

func TestABidForAnotherProposerWaitsForItsAuction(t *testing.T) {
	misled, s := *attributes, submit(ethtest.NewBody(eth.Fulu, 1, 5000, 0))
	misled.Proposer[0]++
	wrongProposer := auction.Refuse(auction.WrongProposer, "not the slot's")
	for announcedIn, want := range map[time.Duration]error{150 * time.Millisecond: nil, time.Hour: wrongProposer} {
		w := newWorld(t)
		w.launched = false
		synctest.Test(t, func(t *testing.T) {
			start, suited := time.Now(), w.SuitedTo
			w.Announced = func(auction.Key) []*eth.Attributes {
				if time.Since(start) < announcedIn {
					return []*eth.Attributes{&misled}
				}
				return []*eth.Attributes{&misled, attributes}
			}
			w.SuitedTo = func(trace *eth.SignedTrace) ([]*eth.Attributes, []eth.Registration, error) {
				if time.Since(start) < announcedIn {
					return nil, nil, wrongProposer
				}
				return suited(trace)
			}
			_, err := w.run(t, s, nil)
			require.Equal(t, want, err)
			require.Equal(t, min(announcedIn, earlyLimit), time.Since(start))
		})
	}
}

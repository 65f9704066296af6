package sim

import (
	"context"
	"errors"
	"log/slog"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tollgate-relay/tollgate/internal/base/wait"
	"github.com/tollgate-relay/tollgate/internal/chain/eth"
	"github.com/tollgate-relay/tollgate/internal/chain/eth/ethtest"
	"github.com/tollgate-relay/tollgate/internal/chain/terms"
	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/core/roster"
	"github.com/tollgate-relay/tollgate/internal/records/preferences"
	"github.com/tollgate-relay/tollgate/internal/records/replicated"
)

var (
	termsNetwork = ethtest.Network(eth.Fulu, time.Unix(0, 0), 12*time.Second)
	choosy       = ethtest.Registration(termsNetwork, 0, time.Unix(1, 0))
)

// termsRelay is a relay's real table of terms, and its real judge of bids. All else about an auction is in order.
type termsRelay struct {
	*preferences.Table
	auctions *terms.Auctions
	dir      string
	skew     time.Duration
	cutUntil time.Time
}

func (r *termsRelay) now() time.Time                { return time.Now().Add(r.skew) }
func (*termsRelay) Network() *eth.Network           { return termsNetwork }
func (*termsRelay) Watch(auction.Key, auction.Hash) {}

func (*termsRelay) ParentGasLimit(context.Context, *eth.Attributes) (uint64, error) {
	return ethtest.GasLimit, nil
}

func (*termsRelay) Get(auction.Slot, auction.PublicKey) (eth.Registration, bool) { return choosy, true }

func (*termsRelay) Confirm(context.Context, auction.Slot, auction.PublicKey) (*eth.Registration, error) {
	return &choosy, nil
}

func (*termsRelay) Payable(*eth.SignedTrace, *eth.Attributes, eth.Registration) error { return nil }

func (r *termsRelay) Terms(ctx context.Context, slot auction.Slot, proposer auction.PublicKey) (*eth.Terms, error) {
	return r.Fix(ctx, slot, proposer)
}

func (w *termsWorld) start(id roster.RelayID, dir string) *termsRelay {
	table, err := preferences.Open(func() auction.Slot { return 1 }, replicated.Config{Dir: dir, Self: id, Roster: w.net.Roster, Peers: w.net.Ports[id]})
	require.NoError(w.t, err)
	r := &termsRelay{Table: table, dir: dir, skew: pick(w.dice, 0, 0, -3*time.Second, 3*time.Second)}
	r.auctions = terms.New(r, r, slog.New(slog.DiscardHandler))
	r.auctions.Simulated = id != 0
	return r
}

// cross delays a request or a reply, and loses it if either end is cut off or the weather is bad.
func (w *termsWorld) cross(ctx context.Context, from, to roster.RelayID) error {
	w.mu.Lock()
	delay := w.links.upTo(pick(w.links, 20*ms, 90*ms, 90*ms, 400*ms))
	lost := w.links.chance(w.loss) || time.Now().Before(w.relays[from].cutUntil) || time.Now().Before(w.relays[to].cutUntil)
	if !w.stormy {
		delay = 0
	}
	w.mu.Unlock()
	if !wait.For(ctx, delay) || lost {
		return errors.New("lost")
	}
	return nil
}

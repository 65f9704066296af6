package collateral

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/core/host"
)

func TestAnyGoodCopyEndsALienAndOnlyThePledgedOneForfeits(t *testing.T) {
	at := func(id byte, wei uint64) *auction.Bid {
		return &auction.Bid{ID: auction.Hash{id}, Rank: auction.Rank{Value: auction.Wei(wei)}}
	}
	sold, twin, lower, higher := at(1, 50), at(2, 50), at(3, 49), at(4, 51)
	ends := []host.Effect{Discharge{sold.Pledge()}}
	for name, c := range map[string]struct {
		valid, staged    []*auction.Bid
		paid, passes     *auction.Bid
		known, condemned bool
		want             []host.Effect
	}{
		"it has passed for more":         {valid: []*auction.Bid{higher}, want: ends},
		"it has passed for less":         {valid: []*auction.Bid{lower}},
		"it would pass for less":         {staged: []*auction.Bid{lower}, paid: lower, passes: lower},
		"a spoilt twin comes first":      {staged: []*auction.Bid{twin, sold}, passes: sold, want: ends},
		"the chain refutes a verdict":    {staged: []*auction.Bid{sold}, paid: sold, condemned: true, want: ends},
		"a copy of unknown origin fails": {staged: []*auction.Bid{sold}},
		"only its twin is here":          {staged: []*auction.Bid{twin}, known: true},
		"the pledged copy fails":         {staged: []*auction.Bid{twin, sold}, known: true, want: []host.Effect{Forfeit{Bid: sold, Verdict: "nonce too low"}}},
	} {
		q := Inquiry{Pledge: sold.Pledge()}
		if c.known {
			q.pledged = sold.ID
		}
		require.Equal(t, c.want, q.Conclude(Evidence{
			Valid: c.valid, Staged: c.staged,
			Lost:          func(*auction.Bid) bool { return false },
			Paid:          func(bid *auction.Bid) bool { return bid == c.paid },
			AwaitsVerdict: func(auction.Pledge) bool { return !c.condemned },
			Simulate: func(bid *auction.Bid, _ auction.Hash) *auction.Refusal {
				if bid == c.passes {
					return nil
				}
				return auction.Refuse(auction.SimulationFailed, "nonce too low")
			},
		}), name)
	}
}

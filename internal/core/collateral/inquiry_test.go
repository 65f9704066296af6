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
			Underpays:     func(*auction.Bid) bool { return false },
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

func TestAnyCopyAtALiensValueSpeaksForItsPayment(t *testing.T) {
	const unpaid = "could not verify proposer payment"
	passed, raise := &auction.Bid{Rank: auction.Rank{Value: auction.Wei(50)}}, &auction.Bid{ID: auction.Hash{1}, Rank: auction.Rank{Value: auction.Wei(51)}}
	conclude := func(underpays, enveloped bool, valid ...*auction.Bid) []host.Effect {
		no := func(*auction.Bid) bool { return false }
		return Inquiry{Pledge: raise.Pledge(), enveloped: enveloped}.Conclude(Evidence{
			Valid: valid, Staged: []*auction.Bid{raise}, Lost: no, Paid: no,
			Underpays:     func(*auction.Bid) bool { return underpays },
			AwaitsVerdict: func(auction.Pledge) bool { return true },
			Simulate: func(*auction.Bid, auction.Hash) *auction.Refusal {
				return auction.Refuse(auction.SimulationFailed, unpaid).Because(auction.Unpaid)
			},
		})
	}
	require.Equal(t, []host.Effect{Discharge{raise.Pledge()}}, conclude(true, false, passed), "it was never pledged")
	require.Equal(t, []host.Effect{Forfeit{Bid: raise, Verdict: unpaid, Cause: auction.Unpaid}}, conclude(false, false), "its payment failed")
	require.Empty(t, conclude(true, false), "the block has passed at no value")
	require.Empty(t, conclude(true, true, passed), "the copy may name another payee")
	require.Empty(t, conclude(false, true))
}

// Once every relay has restarted, none knows which copy was pledged, or on which parent root.
func TestAVerdictOnTheBlockItselfProvesADebtWhicheverCopyWasRun(t *testing.T) {
	sold := &auction.Bid{ID: auction.Hash{1}, Rank: auction.Rank{Value: auction.Wei(50)}}
	rivals := &auction.Bid{ID: auction.Hash{2}, Rank: auction.Rank{Value: auction.Wei(51), Builder: auction.PublicKey{1}}}
	conclude := func(bid *auction.Bid, words string) []host.Effect {
		no := func(*auction.Bid) bool { return false }
		return Inquiry{Pledge: sold.Pledge()}.Conclude(Evidence{
			Staged: []*auction.Bid{bid}, Lost: no, Paid: no, Underpays: no,
			AwaitsVerdict: func(auction.Pledge) bool { return true },
			Simulate: func(*auction.Bid, auction.Hash) *auction.Refusal {
				return auction.Refuse(auction.SimulationFailed, "%s", words).Because(auction.CauseOfVerdict(words))
			},
		})
	}
	for _, words := range []string{"mismatched block state root", "invalid merkle root (remote: 01 local: 02)", "could not apply tx 0: nonce too low", "EVM reported invalid transaction"} {
		require.Equal(t, []host.Effect{Forfeit{Bid: sold, Verdict: words, Cause: auction.InvalidBlock}}, conclude(sold, words))
		require.Empty(t, conclude(rivals, words), "another builder's bid of that block was not pledged")
	}
	for _, words := range []string{"block hash mismatch", "invalid transaction 0: rlp: too short", "invalid versionedHash at 0", "invalid blobs bundle", "unheard of"} {
		require.Empty(t, conclude(sold, words), "a stranger's copy, or a wrong parent root, can cause %q", words)
	}
}

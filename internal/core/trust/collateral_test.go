package trust

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
)

func TestNothingIsOwedForABlockThatPassedAtAValueWhichMayHaveBeenSigned(t *testing.T) {
	low, high := auction.Pledge{Rank: auction.Rank{Value: auction.Wei(131)}}, auction.Pledge{Rank: auction.Rank{Value: auction.Wei(137)}}
	var b Book
	b.Merge(LienOn(low), LienOn(high), Discharge(low), earlierForfeit(high, "it pays less"))
	require.Equal(t, []Debt{{Evidence: Evidence{Value: low.Rank.Value}, Most: high.Rank.Value}}, b.Debts(low.Rank.Builder))
}

func TestADebtNeedsAVerdictThatTheBlockFailedItsProposer(t *testing.T) {
	sold, raised := auction.Pledge{Rank: auction.Rank{Value: auction.Wei(131)}}, auction.Pledge{Rank: auction.Rank{Value: auction.Wei(137)}}
	for _, c := range []struct {
		failed  auction.Pledge
		verdict string
		owed    bool
	}{
		{sold, "block accesses blacklisted address: 0x01", false},
		{sold, "block gas limit mismatch: got 1, expected 2", false},
		{sold, "invalid blobs bundle", false},
		{raised, "could not verify proposer payment", false},
		{sold, "could not verify proposer payment", true},
		{raised, "nonce too low", true},
	} {
		var b Book
		b.Merge(LienOn(sold), earlierForfeit(c.failed, "simulation failed: "+c.verdict))
		require.Equal(t, c.owed, b.Debts(sold.Rank.Builder)[0].Proved, c.verdict)
		require.Equal(t, !c.owed, b.AwaitsVerdict(sold), c.verdict)
	}
}

func TestAPledgeIsSoldOnlyWhileCollateralCoversIt(t *testing.T) {
	var b Book
	lodge := func(wei uint64) {
		b.Merge(b.Enact(Decision{Kind: Listing, Terms: Terms{Collateral: auction.Wei(wei)}})...)
	}
	passed := &auction.Bid{Rank: auction.Rank{Value: auction.Wei(100)}}
	sells := func() bool {
		require.Nil(t, b.Standing(passed.Rank.Builder).Serve(passed))
		return b.Standing(passed.Rank.Builder).Serve(passed.AsPledged(true)) == nil
	}
	lodge(99)
	require.False(t, sells())
	lodge(100)
	require.True(t, sells())
	b.Merge(earlierForfeit(passed.Pledge(), "nonce too low"))
	require.False(t, sells())
}

func TestTheRefusalOfABannedBuildersBidIsFinalOnlyIfThatIsFirm(t *testing.T) {
	require.Equal(t, auction.BuilderNotAllowed, Standing{Blocked: true}.Serve(&auction.Bid{}).Code)
	require.Equal(t, auction.Unavailable, Standing{Blocked: true}.Serve(&auction.Bid{Sequence: 1}).Code)
}

func TestOnlyAVerdictOnItsPaymentMakesADebtOfAnImportedBlock(t *testing.T) {
	sold := auction.Pledge{Rank: auction.Rank{Value: auction.Wei(131)}}
	for verdict, owed := range map[string]bool{"sender is sanctioned": false, "mismatched block state root": false, "could not verify proposer payment": true} {
		var b Book
		b.Merge(LienOn(sold), earlierForfeit(sold, verdict), Import(sold))
		require.Equal(t, owed, b.Debts(sold.Rank.Builder)[0].Proved, verdict)
		require.Equal(t, []auction.Pledge{sold}, b.Liens())
	}
}

func TestAForfeitForBlobsThatNobodyCheckedIsEnded(t *testing.T) {
	const blobs = "simulation failed: invalid blobs bundle"
	for note, stands := range map[string]bool{blobs + " (at a1)": false, blobs + " (at a1, whose own check had passed them)": true, "nonce too low (at a1)": true} {
		var b Book
		b.Merge(earlierForfeit(auction.Pledge{}, note))
		b.Merge(b.Unfounded()...)
		require.Equal(t, stands, b.Standing(auction.PublicKey{}).Encumbered, note)
	}
}

func TestARelaysNameInAnEarlierReleasesNoteDecidesNothing(t *testing.T) {
	sold := auction.Pledge{Rank: auction.Rank{Value: auction.Wei(131)}}
	var imported, lost Book
	imported.Merge(LienOn(sold), earlierForfeit(sold, "simulation failed: nonce too low (at payments-1)"), Import(sold))
	require.False(t, imported.Debts(sold.Rank.Builder)[0].Proved)
	lost.Merge(LienOn(sold), earlierForfeit(sold, "simulation failed: nonce too low (at no-blacklisted-1)"))
	require.True(t, lost.Debts(sold.Rank.Builder)[0].Proved)
}

// earlierForfeit is one that v0.6.0 or v0.6.1 stored.
func earlierForfeit(p auction.Pledge, note string) Entry { return ForfeitFor(p, "", note, "") }

func TestAForfeitIsWeighedByItsCauseWhateverItsNoteSays(t *testing.T) {
	sold := auction.Pledge{Rank: auction.Rank{Value: auction.Wei(131)}}
	for cause, owed := range map[auction.Cause][2]bool{auction.Unpaid: {true, true}, auction.InvalidBlock: {true, false}, auction.NodesRule: {}, auction.BadBlobs: {}} {
		var b Book
		b.Merge(LienOn(sold), ForfeitFor(sold, "", "payment, blacklisted, invalid blobs bundle", cause))
		require.Empty(t, b.Unfounded())
		require.Equal(t, owed[0], b.Debts(sold.Rank.Builder)[0].Proved, cause)
		b.Merge(Import(sold))
		require.Equal(t, owed[1], b.Debts(sold.Rank.Builder)[0].Proved, "%s, once imported", cause)
	}
}

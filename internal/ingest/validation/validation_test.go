package validation

import (
	"context"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tollgate-relay/tollgate/internal/base/wait"
	"github.com/tollgate-relay/tollgate/internal/chain/blocksim"
	"github.com/tollgate-relay/tollgate/internal/chain/eth"
	"github.com/tollgate-relay/tollgate/internal/chain/eth/ethtest"
	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/core/roster"
	"github.com/tollgate-relay/tollgate/internal/ingest"
	"github.com/tollgate-relay/tollgate/internal/payload"
)

func TestOnlyALaunchedBidsPiecesLeaveBeforeTheUploadEnds(t *testing.T) {
	const size = 500_000
	s := submit(ethtest.NewBody(eth.Fulu, 1, size, 0))
	for _, launched := range []bool{true, false} {
		synctest.Test(t, func(t *testing.T) {
			w, early := newWorld(t), 0
			w.launched = launched
			upload, err := w.run(t, s, func() { synctest.Wait(); early = w.bytesSent() })
			require.NoError(t, err)
			w.requireHeld(t, upload, s)
			if synctest.Wait(); launched {
				require.Greater(t, early, size/2)
				require.InDelta(t, size, w.left, size/20)
			} else {
				require.Zero(t, w.bytesSent())
			}
		})
	}
}

func TestOnlyALaunchedBidIsStagedWhileItIsSimulated(t *testing.T) {
	s := submit(ethtest.NewBody(eth.Fulu, 1, 5000, 0))
	invalid := auction.Refuse(auction.SimulationFailed, "it pays nothing")
	for name, c := range map[string]struct {
		launched, simulated bool
		verdict             error
		staged              int
	}{
		"no simulator":         {launched: true},
		"launched":             {launched: true, simulated: true, staged: 1},
		"launched and invalid": {launched: true, simulated: true, verdict: invalid, staged: 1},
		"not launched":         {simulated: true},
		"an invalid one":       {simulated: true, verdict: invalid},
	} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t)
			if w.launched = c.launched; c.simulated {
				w.Simulate = func(context.Context, blocksim.Block) error {
					assert.Len(t, w.staged, c.staged, "before the verdict")
					return c.verdict
				}
			}
			upload, err := w.run(t, s, nil)
			require.Equal(t, c.verdict, err)
			require.Len(t, w.staged, c.staged)
			held, _ := w.Payloads.Cached(upload.Bid.Ref())
			require.Equal(t, c.verdict == nil || c.launched, held != nil, "in memory")
		})
	}
}

// Unlisted builders' share of the disks is charged by new bytes.
func TestARefusedBidDoesNotMakeItsBytesOld(t *testing.T) {
	w, s := newWorld(t), submit(ethtest.NewBody(eth.Fulu, 1, 5000, 0))
	var verdict error = auction.Refuse(auction.SimulationFailed, "it pays nothing")
	w.launched, w.Simulate = false, func(context.Context, blocksim.Block) error { return verdict }
	_, err := w.run(t, s, nil)
	require.Error(t, err)
	verdict = nil
	upload, err := w.run(t, s, nil)
	require.NoError(t, err)
	require.Equal(t, s.Payload.Size(), upload.NewBytes)
	require.Len(t, s.Payload, upload.Pieces)
}

func TestABidThatFailsItsOwnChecksIsNeitherStagedNorSimulated(t *testing.T) {
	w, s := newWorld(t), submit(ethtest.NewBody(eth.Fulu, 1, 5000, 0))
	w.Simulate = func(context.Context, blocksim.Block) error { t.Error("simulated"); return nil }
	s.Payload = slices.Delete(s.Payload, 1, 2)
	_, err := w.run(t, s, nil)
	require.Error(t, err)
	require.Empty(t, w.staged)
}

func TestABidIsStagedBesideItsProofsUnderANameThatNoGoodOneHas(t *testing.T) {
	body := ethtest.NewBody(eth.Fulu, 1, 5000, 1)
	good, err := newWorld(t).run(t, submit(body), nil)
	require.NoError(t, err)

	spoiled := slices.Clone(body.Blobs[0].Piece.Data)
	spoiled[len(spoiled)/2]++
	body.Blobs[0].Piece = payload.NewPiece(spoiled)
	w, staged := newWorld(t), make(chan struct{})
	w.voters, w.onStaged = []roster.RelayID{1}, func() { close(staged) }
	w.check = func(roster.RelayID) error { <-staged; return errDown }
	_, err = w.run(t, submit(body), nil)
	require.ErrorContains(t, err, "invalid KZG proof")
	bad := w.staged[0].Bid
	require.Equal(t, good.Bid.Rank, bad.Rank)
	require.Equal(t, good.Bid.Seal, bad.Seal)
	require.NotEqual(t, good.Bid.ID, bad.ID)
}

func TestNewBlobsAreSpreadOverTheNeighboursOnce(t *testing.T) {
	w, body := newWorld(t), ethtest.NewBody(eth.Fulu, 1, 5000, 6)
	w.voters = []roster.RelayID{1, 2, 3} // the entry is a follower
	var together sync.WaitGroup
	together.Add(len(body.Blobs))
	w.check = func(roster.RelayID) error { together.Done(); together.Wait(); return nil }
	for range 2 {
		_, err := w.run(t, submit(body), nil)
		require.NoError(t, err)
		require.ElementsMatch(t, []roster.RelayID{1, 1, 2, 2, 3, 3}, w.asked)
		require.Equal(t, 6*eth.Fulu.BlobPieceSize(), w.left, "the region's window is told of each blob once")
	}
}

func TestABlobIsCheckedHereIfItsNeighbourFails(t *testing.T) {
	w, body := newWorld(t), ethtest.NewBody(eth.Fulu, 1, 5000, 1)
	w.voters, w.check = []roster.RelayID{1}, func(roster.RelayID) error { return errDown }
	s := submit(body)
	upload, err := w.run(t, s, nil)
	require.NoError(t, err)
	w.requireHeld(t, upload, s)
	require.Equal(t, []roster.RelayID{1}, w.asked)

	spoiled := slices.Clone(body.Blobs[0].Piece.Data)
	spoiled[len(spoiled)/2]++
	body.Blobs[0].Piece = payload.NewPiece(spoiled)
	_, err = w.run(t, submit(body), nil)
	require.ErrorContains(t, err, "invalid KZG proof")
}

func TestTinyPiecesAreNotCheap(t *testing.T) {
	w, s := newWorld(t), submit(ethtest.NewBody(eth.Fulu, 1, 5000, 0))
	fetch := func(_ context.Context, arrived func(payload.Piece)) (payload.Payload, error) {
		for range payload.MaxPieces {
			arrived(payload.Piece{Data: []byte{1}})
		}
		return nil, errDown
	}
	_, work, _ := w.Run(t.Context(), Job{Offer: &ingest.Offer{Trace: s.Trace, Authenticated: true, Fetch: fetch}})
	require.Greater(t, work, 50*time.Millisecond)
}

func TestAPauseIsNotChargedToAnUpload(t *testing.T) {
	w, s := newWorld(t), submit(ethtest.NewBody(eth.Fulu, 1, 5000, 0))
	for name, c := range map[string]struct {
		pause, upload time.Duration
		want          error
	}{
		"slow":                {upload: uploadLimit + time.Millisecond, want: context.Canceled},
		"just in time":        {upload: uploadLimit - time.Millisecond},
		"the relay is paused": {pause: uploadLimit, upload: uploadLimit + uploadStep/2},
		"it stalls as well":   {pause: uploadLimit, upload: 2 * uploadLimit, want: context.Canceled},
	} {
		synctest.Test(t, func(t *testing.T) {
			pausedAt := time.Now().Add(uploadStep / 2)
			now := func() time.Time {
				if time.Now().After(pausedAt) {
					return time.Now().Add(c.pause)
				}
				return time.Now()
			}
			fetch := func(ctx context.Context, _ func(payload.Piece)) (payload.Payload, error) {
				wait.For(ctx, c.upload)
				return nil, ctx.Err()
			}
			_, err := verifyAndFetch(t.Context(), w.Network, &ingest.Offer{Trace: s.Trace, Authenticated: true, Fetch: fetch}, now, nil)
			require.Equal(t, c.want, err, name)
		})
	}
}

func TestAPauseIsNotChargedAsWork(t *testing.T) {
	pieces := submit(ethtest.NewBody(eth.Fulu, 1, 1_500_000, 0)).Payload
	require.Equal(t, time.Millisecond, checkingCost(time.Millisecond, pieces))
	require.Less(t, checkingCost(time.Minute, pieces), 500*time.Millisecond)
}

func TestABidWhoseBuilderIsBlockedDuringItsSimulationIsRefused(t *testing.T) {
	w, banned := newWorld(t), auction.Refuse(auction.BuilderNotAllowed, "blocked")
	var refusal *auction.Refusal
	w.launched, w.Admit = true, func(auction.PublicKey, auction.Value) (bool, *auction.Refusal) { return true, refusal }
	w.Simulate = func(context.Context, blocksim.Block) error { refusal = banned; return nil }
	_, err := w.run(t, submit(ethtest.NewBody(eth.Fulu, 1, 5000, 0)), nil)
	require.Len(t, w.staged, 1)
	require.ErrorIs(t, err, banned)
}

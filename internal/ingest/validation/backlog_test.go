package validation

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tollgate-relay/tollgate/internal/base/knownbug"
	"github.com/tollgate-relay/tollgate/internal/chain/eth"
	"github.com/tollgate-relay/tollgate/internal/chain/eth/ethtest"
	"github.com/tollgate-relay/tollgate/internal/chain/submission"
	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/core/replication"
	"github.com/tollgate-relay/tollgate/internal/ingest"
	"github.com/tollgate-relay/tollgate/internal/payload"
	"github.com/tollgate-relay/tollgate/internal/payload/courier"
)

// slowWorld runs a test on a fake clock, at a relay that takes so long over each blob.
func slowWorld(t *testing.T, check time.Duration, test func(t *testing.T, w *world, checks *atomic.Int32)) {
	synctest.Test(t, func(t *testing.T) {
		w, checks := newWorld(t), new(atomic.Int32)
		w.Validator.VerifyBlob = func(context.Context, eth.Fork, auction.PublicKey, submission.BlobPiece) error {
			checks.Add(1)
			time.Sleep(check)
			return nil
		}
		test(t, w, checks)
	})
}

// ownBlob returns a bid with a blob that no bid of another seed has.
func ownBlob(seed, wei uint64) ethtest.Submission {
	return ethtest.NewBid(network, attributes, ethtest.Builder(0), auction.Wei(wei)).Submit(ethtest.NewBody(eth.Fulu, seed, 1000, 1))
}

// launch is run for bids that overlap. It returns how long the bid took.
func (w *world) launch(ctx context.Context, s ethtest.Submission) (time.Duration, error) {
	fetch := func(_ context.Context, arrived func(payload.Piece)) (payload.Payload, error) {
		for _, piece := range s.Payload {
			arrived(piece)
		}
		return s.Payload, nil
	}
	job := Job{
		Offer: &ingest.Offer{Trace: s.Trace, Authenticated: true, Fetch: fetch}, Arrived: time.Now(),
		Received: func() {}, Left: func(int, int) {}, Staged: func(replication.Upload) {},
	}
	job.Launched, job.Holders = true, holders
	_, _, err := w.Run(ctx, job)
	return time.Since(job.Arrived), err
}

func TestARelayThatIsBehindChecksTheBestBidsBlobsFirstAndShedsTheRest(t *testing.T) {
	const check, sent = 2 * time.Second, 500 * time.Millisecond
	first, again, low, best, middle := ownBlob(1, 1), ownBlob(1, 2), ownBlob(2, 3), ownBlob(3, 5), ownBlob(4, 4)
	slowWorld(t, check, func(t *testing.T, w *world, checks *atomic.Int32) {
		var bids sync.WaitGroup
		expect := func(s ethtest.Submission, within time.Duration, outcome error) {
			bids.Go(func() {
				took, err := w.launch(t.Context(), s)
				assert.ErrorIs(t, err, outcome)
				assert.InDelta(t, within, took, float64(2*linePoll))
			})
		}
		expect(first, check, nil)
		time.Sleep(sent)
		before := w.bytesSent()
		expect(again, check-sent, nil)
		expect(low, lineLimit, eth.BlobsUnchecked)
		expect(best, 2*check-sent, nil)
		expect(middle, lineLimit, eth.BlobsUnchecked)
		time.Sleep(sent)
		assert.Equal(t, before, w.bytesSent(), "nothing leaves for a bid that may be shed")
		bids.Wait()
		assert.EqualValues(t, 2, checks.Load())
	})
}

// bestAfterRivals has fourteen builders bid 10 ms apart, each with proofs of its own, at a relay with one core.
func bestAfterRivals(t *testing.T, proofs time.Duration) (breach error) {
	const builders, gap, inTime = 14, 10 * time.Millisecond, 1200 * time.Millisecond
	var rising []ethtest.Submission
	for n := range uint64(builders) {
		rising = append(rising, ownBlob(1+n, 1+n))
	}
	slowWorld(t, proofs, func(t *testing.T, w *world, _ *atomic.Int32) {
		w.Blobs.backlog.cores = 1
		core, verify := make(chan struct{}, 1), w.Validator.VerifyBlob
		w.Validator.VerifyBlob = func(ctx context.Context, fork eth.Fork, builder auction.PublicKey, blob submission.BlobPiece) error {
			core <- struct{}{}
			defer func() { <-core }()
			return verify(ctx, fork, builder, blob)
		}
		var rivals sync.WaitGroup
		for _, s := range rising[:builders-1] {
			rivals.Go(func() { _, _ = w.launch(t.Context(), s) })
			time.Sleep(gap)
		}
		if took, err := w.launch(t.Context(), rising[builders-1]); err != nil || took > inTime {
			breach = errors.Join(fmt.Errorf("the best bid took %v", took), err)
		}
		rivals.Wait()
	})
	return breach
}

func TestTheBestBidsBlobsAreCheckedInTimeThoughRivalsCameJustBefore(t *testing.T) {
	require.NoError(t, bestAfterRivals(t, 400*time.Millisecond))
}

// Checks that have been taken in hand are never put off, so the best bid waits for two rivals' as well as its own.
func TestTheBestBidsBlobsOvertakeThoseInHand(t *testing.T) {
	knownbug.Expect(t, "S7", bestAfterRivals(t, 800*time.Millisecond))
}

func TestAListedBuildersBlobsGoBeforeThoseOfAStrangersHigherBid(t *testing.T) {
	listed, stranger := &ticket{listed: true}, &ticket{rank: auction.Rank{Value: auction.Wei(9)}}
	assert.True(t, stranger.yieldsTo(listed))
	assert.False(t, listed.yieldsTo(stranger))
}

// hold gives the relay so many different blobs.
func (w *world) hold(blobs int) (names []auction.Hash) {
	for i := range blobs {
		data := make([]byte, eth.Fulu.BlobPieceSize())
		data[0], data[1] = byte(i), byte(i>>8)
		blob := payload.NewPiece(data)
		w.Payloads.Use(func(c *courier.Courier) { c.Publish(attributes.Slot, blob) })
		names = append(names, blob.Name)
	}
	return names
}

func TestAVoterDropsTheBlobsOfAnAskerThatHasGivenUp(t *testing.T) {
	slowWorld(t, time.Second, func(t *testing.T, w *world, checks *atomic.Int32) {
		ctx, cancel := context.WithTimeout(t.Context(), neighbourPatience)
		defer cancel()
		var requests sync.WaitGroup
		for _, name := range w.hold(places() + 5) {
			requests.Go(func() { _, _ = w.Blobs.check(ctx, 1, blobRequest{Slot: attributes.Slot, Name: name}) })
		}
		requests.Wait()
		assert.EqualValues(t, places(), checks.Load())
	})
}

func TestASwampedVoterTakesNoBlobsAheadForAWhile(t *testing.T) {
	slowWorld(t, 2*swampedAfter, func(t *testing.T, w *world, _ *atomic.Int32) {
		ahead := func(name auction.Hash) error {
			_, err := w.Blobs.check(t.Context(), 1, blobRequest{Slot: attributes.Slot, Name: name, Route: holders})
			return err
		}
		names := w.hold(2)
		require.NoError(t, ahead(names[0]))
		require.ErrorIs(t, ahead(names[1]), errNotNow)
		time.Sleep(swampedFor)
		require.NoError(t, ahead(names[1]))
	})
}

package kzg

import (
	"context"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/tollgate-relay/tollgate/internal/chain/kzg/proofs"
	"github.com/tollgate-relay/tollgate/internal/core/auction"
)

// letters takes a letter for a blob, and X for a bad one. It notes each batch.
type letters struct {
	proofs.Verifier
	batches []string
}

func (l *letters) Cells(blobs ...proofs.Blob) error {
	var batch strings.Builder
	for _, blob := range blobs {
		batch.Write(blob.Data)
	}
	l.batches = append(l.batches, batch.String())
	if time.Sleep(checkTime); strings.Contains(batch.String(), "X") {
		return proofs.ErrMismatch
	}
	return nil
}

// batchesOf has one core check blobs that come at once. Each is a builder's digit and a letter. The caller of a G gives up.
func batchesOf(t *testing.T, blobs string) []string {
	t.Helper()
	var verifier letters
	synctest.Test(t, func(t *testing.T) {
		b := newBatcher(&verifier, newLanes(1, 1))
		var callers sync.WaitGroup
		for blob := range strings.FieldsSeq(blobs) {
			callers.Go(func() {
				ctx, cancel := context.WithTimeout(t.Context(), map[bool]time.Duration{true: checkTime / 2, false: time.Hour}[blob[1] == 'G'])
				defer cancel()
				want := map[byte]error{'X': proofs.ErrMismatch, 'G': ErrNoTime}[blob[1]]
				assert.Equal(t, want, b.check(ctx, auction.PublicKey{blob[0]}, proofs.Blob{Data: []byte(blob[1:])}), blob)
			})
			synctest.Wait()
		}
		callers.Wait()
		time.Sleep(time.Hour)
		assert.Empty(t, b.open)
	})
	return verifier.batches
}

func TestBlobsThatWaitAreCheckedTogether(t *testing.T) {
	assert.Equal(t, []string{"a", "bcdefghi", "jk"}, batchesOf(t, "1a 1b 1c 1d 1e 1f 1g 1h 1i 1j 1k"))
}

func TestABadBlobFailsAloneAndSpoilsNoRivalsBatch(t *testing.T) {
	assert.Equal(t, []string{"a", "bd", "Xc", "X", "c"}, batchesOf(t, "1a 1b 2X 2c 1d"))
}

func TestABatchIsDroppedOnlyOnceNobodyWaitsForIt(t *testing.T) {
	assert.Equal(t, []string{"a", "Gb"}, batchesOf(t, "1a 2G 2G 3G 3b"))
}

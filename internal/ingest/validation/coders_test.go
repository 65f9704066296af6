package validation

import (
	"fmt"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tollgate-relay/tollgate/internal/chain/eth"
	"github.com/tollgate-relay/tollgate/internal/chain/eth/ethtest"
	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/payload"
	"github.com/tollgate-relay/tollgate/internal/payload/delta"
)

var (
	gloas           = ethtest.Network(eth.Gloas, time.Unix(1_700_000_000, 0), 12*time.Second)
	gloasAttributes = ethtest.Attributes(gloas, 7, auction.Hash{1}, 0)
)

const listBytes = 450 * 600

func withList(builder, first int) ethtest.Submission {
	return ethtest.NewBid(gloas, gloasAttributes, ethtest.Builder(builder), auction.Wei(1e11)).WithList(first, listBytes/450).Submit(ethtest.NewBody(eth.Gloas, 1, 2000, 0))
}

func inGloas(t *testing.T, test func(*testing.T, *world)) {
	synctest.Test(t, func(t *testing.T) { test(t, newWorldOn(t, gloas, gloasAttributes)) })
}

// carry reports whether a valid bid goes on as a delta, and how many bytes had left before the end of its upload.
func (w *world) carry(t *testing.T, s ethtest.Submission) (coded bool, early int) {
	t.Helper()
	before := w.bytesSent()
	upload, err := w.run(t, s, func() { synctest.Wait(); early = w.bytesSent() - before })
	require.NoError(t, err)
	w.requireHeld(t, upload, s)
	synctest.Wait()
	_, carried := w.Payloads.Cached(upload.Bid.Ref())
	return carried.IsDelta(), early
}

func TestAPlainListLeavesAsItArrivesUnlessADeltaWillGain(t *testing.T) {
	inGloas(t, func(t *testing.T, w *world) {
		for _, first := range []int{0, 1000} {
			coded, early := w.carry(t, withList(0, first))
			require.False(t, coded)
			require.Greater(t, early, listBytes/2)
		}
		coded, early := w.carry(t, withList(0, 20))
		require.True(t, coded)
		require.Zero(t, early)
	})
}

func TestAListIsCodedOnlyAgainstItsOwnSendersValidOnes(t *testing.T) {
	inGloas(t, func(t *testing.T, w *world) {
		w.carry(t, withList(0, 0))
		coded, _ := w.carry(t, withList(1, 1))
		require.False(t, coded, "a rival's")

		w.sender = "one that replays traces"
		replayed := withList(0, 2)
		replayed.Payload = slices.Delete(replayed.Payload, len(replayed.Payload)-2, len(replayed.Payload)-1)
		_, err := w.run(t, replayed, nil)
		require.Error(t, err)
		synctest.Wait()
		coded, _ = w.carry(t, withList(0, 3))
		require.False(t, coded, "another address's, or a refused one")
	})
}

func TestAnUploadedDeltaIsCheckedAsWhatItStandsFor(t *testing.T) {
	var coder delta.Coder
	coder.Code(7, withList(0, 0).Payload)
	plain := withList(0, 20)
	coded := plain
	coded.Payload = coder.Code(7, plain.Payload)
	want, err := newWorldOn(t, gloas, gloasAttributes).run(t, plain, nil)
	require.NoError(t, err)

	w := newWorldOn(t, gloas, gloasAttributes)
	got, err := w.run(t, coded, nil)
	require.NoError(t, err)
	require.Equal(t, want.Bid, got.Bid)
	w.requireHeld(t, got, plain)

	d, _ := coded.Payload.Delta()
	for _, source := range [][]byte{make([]byte, payload.RunBytes), {}} {
		d.Sources[5] = payload.NewPiece(source)
		_, err = w.run(t, coded, nil)
		var refusal *auction.Refusal
		require.ErrorAs(t, err, &refusal)
	}
}

func TestIdleCodersAreBounded(t *testing.T) {
	var cs coders
	p := withList(0, 0).Payload
	for i := range 100 {
		for _, sender := range []string{"busy", fmt.Sprint(i)} {
			c := cs.take(coderOwner{sender: sender, slot: 7})
			require.Equal(t, sender == "busy" && i > 0, c.Code(7, p).IsDelta())
			cs.giveBack(c)
		}
	}
	require.Less(t, len(cs.idle)*cs.idle[0].Bytes(), maxCoderBytes)
}

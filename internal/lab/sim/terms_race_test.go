package sim

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tollgate-relay/tollgate/internal/base/bubble"
	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/core/roster"
)

// newQuietTermsWorld returns once the last push to a follower has ended, so that a test may replace the links.
func newQuietTermsWorld(t *testing.T) *termsWorld {
	w := newTermsWorld(t, 0)
	time.Sleep(time.Minute)
	w.net.Settle(t)
	return w
}

// holdUp has each relay send nothing between its two times in the result.
func (w *termsWorld) holdUp(link time.Duration) map[roster.RelayID][2]time.Time {
	held := map[roster.RelayID][2]time.Time{}
	w.net.Cross = func(_ context.Context, from, _ roster.RelayID) error {
		var hold [2]time.Time
		if w.locked(func() { hold = held[from] }); time.Now().After(hold[0]) {
			time.Sleep(time.Until(hold[1]))
		}
		time.Sleep(link)
		return nil
	}
	return held
}

// Random delays seldom hold both writers at the right steps, so this holds each at every step in turn.
func TestASignatureAndATokenAreEachHeldUpAtEveryStep(t *testing.T) {
	const link, steps, signer, member = 10 * ms, 8, 4, 5
	bubble.Test(t, func(t *testing.T) {
		w := newQuietTermsWorld(t)
		held := w.holdUp(link)
		w.relays[signer].skew, w.relays[member].skew = 0, 0
		for round := range steps * steps {
			w.setSigned(w.relays[signer], noTerms)
			time.Sleep(time.Second)
			start, lag := time.Now(), 300*ms
			w.locked(func() {
				held[signer] = [2]time.Time{start.Add(time.Duration(round/steps)*2*link - link/2), start.Add(600 * ms)}
				held[member] = [2]time.Time{start.Add(lag + time.Duration(round%steps)*2*link - link/2), start.Add(1100 * ms)}
			})
			w.after(0, func() { w.setSigned(w.relays[signer], 0) })
			w.after(lag, func() { w.setByToken(w.relays[member], 1, 0, false) })
			w.running.Wait()
			time.Sleep(time.Second)
			w.judge(w.relays[1], auction.Slot(round+1), time.Now())
		}
		require.Len(t, w.readings, steps*steps)
		time.Sleep(time.Minute)
		for _, r := range w.relays {
			require.NoError(t, r.Close())
		}
	})
}

// The change with the higher value is cut off at each step in turn. Its relay fixes the slot's terms once the cut has ended.
func TestASidecarRepeatsOneOfTwoChangesWithOneDate(t *testing.T) {
	const link, steps, kept, cut = 10 * ms, 6, 4, 5
	bubble.Test(t, func(t *testing.T) {
		w := newQuietTermsWorld(t)
		var cutAt time.Time
		w.net.Cross = func(_ context.Context, from, to roster.RelayID) (err error) {
			time.Sleep(link)
			w.locked(func() {
				if (from == cut || to == cut) && time.Since(cutAt) > 0 && time.Since(cutAt) < 5*time.Second {
					err = errors.New("lost")
				}
			})
			return err
		}
		w.relays[kept].skew, w.relays[cut].skew = 0, 0
		for step := range steps {
			time.Sleep(10 * time.Second)
			w.locked(func() { cutAt = time.Now().Add(time.Duration(step)*2*link + link/2) })
			w.after(0, func() { w.setByToken(w.relays[kept], 0, 0, false) })
			w.after(0, func() { w.setByToken(w.relays[cut], 1, 0, false) })
			w.running.Wait()
			time.Sleep(ms)
			require.True(t, w.setByToken(w.relays[1], 0, 0, true))
			time.Sleep(10 * time.Second)
			w.judge(w.relays[cut], auction.Slot(step+1), time.Now())
		}
		require.Len(t, w.readings, steps)
		time.Sleep(time.Minute)
		for _, r := range w.relays {
			require.NoError(t, r.Close())
		}
	})
}

func TestTwoSignaturesWithOneTimestampAreEachHeldUpAtEveryStep(t *testing.T) {
	const link, steps, first, second = 10 * ms, 5, 4, 5
	bubble.Test(t, func(t *testing.T) {
		w := newQuietTermsWorld(t)
		held := w.holdUp(link)
		w.relays[first].skew, w.relays[second].skew = 0, 0
		for round := range 2 * steps * steps {
			time.Sleep(2 * time.Second)
			start, kind := time.Now(), round/(steps*steps)
			w.locked(func() {
				held[first] = [2]time.Time{start.Add(time.Duration(round/steps%steps)*2*link - link/2), start.Add(300 * ms)}
				held[second] = [2]time.Time{start.Add(time.Duration(round%steps)*2*link - link/2), start.Add(600 * ms)}
			})
			w.after(0, func() { w.setSigned(w.relays[first], kind) })
			w.after(0, func() { w.setSigned(w.relays[second], 1-kind) })
			w.running.Wait()
		}
		require.Greater(t, len(w.signed), steps*steps, "one of the two is mostly confirmed")
		time.Sleep(time.Minute)
		for _, r := range w.relays {
			require.NoError(t, r.Close())
		}
	})
}

package sim

import (
	"context"
	"flag"
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tollgate-relay/tollgate/internal/base/bubble"
	"github.com/tollgate-relay/tollgate/internal/chain/eth"
	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/core/roster"
	"github.com/tollgate-relay/tollgate/internal/records/preferences"
	"github.com/tollgate-relay/tollgate/internal/records/replicated/replicatedtest"
)

// Terms are kept outside the core, so this world runs goroutines on a fake clock. A seed fixes its script, but not the order of its messages.

var termsSeeds = flag.Uint64("terms-seeds", 4, "how many seeds TestTermsAreKeptAmidFaults plays")

const termsSlots = 30

type termsWorld struct {
	dice
	t       *testing.T
	seed    uint64
	net     *replicatedtest.Network
	running sync.WaitGroup

	mu                   sync.Mutex
	relays               []*termsRelay
	links                dice
	stormy               bool
	loss                 float64
	terms, tokens, lists edits
	// signatures are those edits of the terms that the validator made itself, and replayable the last that was confirmed.
	signatures edits
	replayable eth.SignedTerms
	// signed has the kind of the terms that were confirmed under each timestamp.
	signed   map[uint64]int
	readings map[auction.Slot]reading
	refused  map[auction.Slot][]int
}

func TestTermsAreKeptAmidFaults(t *testing.T) {
	judged := 0
	for seed := uint64(0); seed < *termsSeeds && !t.Failed(); seed++ {
		bubble.Test(t, func(t *testing.T) {
			w := newTermsWorld(t, seed)
			for slot := range auction.Slot(termsSlots) {
				w.playSlot(slot + 1)
			}
			for _, r := range w.relays {
				require.NoError(t, r.Close())
			}
			judged += len(w.readings)
		})
	}
	t.Logf("bids were taken in %d slots", judged)
	require.Greater(t, judged, int(*termsSeeds)*termsSlots/2, "a run that took no bids would pass too")
}

func newTermsWorld(t *testing.T, seed uint64) *termsWorld {
	w := &termsWorld{
		dice: newDice(seed), links: newDice(^seed), t: t, seed: seed, net: replicatedtest.New(t, replicatedtest.Members),
		signed: map[uint64]int{}, readings: map[auction.Slot]reading{}, refused: map[auction.Slot][]int{},
	}
	w.net.Cross = w.cross
	for _, m := range replicatedtest.Members {
		w.relays = append(w.relays, w.start(m.ID, t.TempDir()))
	}
	for _, r := range w.relays {
		r.Refill(t.Context())
	}
	w.net.Settle(t)
	first := w.relays[0]
	require.True(t, w.grant(first, 0) && w.setList(first, 0) && w.setByToken(first, 0, 0, false))
	w.net.Settle(t)
	w.locked(func() { w.stormy = true })
	return w
}

func (w *termsWorld) locked(do func()) {
	w.mu.Lock()
	defer w.mu.Unlock()
	do()
}

func (w *termsWorld) violate(format string, args ...any) {
	w.t.Errorf("seed %d: %s: %s", w.seed, KeepsTerms, fmt.Sprintf(format, args...))
}

func (w *termsWorld) after(wait time.Duration, do func()) {
	w.running.Go(func() { time.Sleep(wait); do() })
}

// playSlot has clients make changes, some while relays fix the slot's terms. A relay may then restart.
func (w *termsWorld) playSlot(slot auction.Slot) {
	w.locked(func() { w.loss = pick(w.dice, 0, 0.05, 0.2) })
	for range 1 + w.random.IntN(3) {
		w.planChange(int(slot))
	}
	if r, at := pick(w.dice, w.relays...), w.upTo(2*time.Second); w.chance(0.5) { // or tokens would have no say
		w.after(at, func() { w.setSigned(r, noTerms) })
	} else {
		w.after(at, func() { w.replay(r) })
	}
	opensIn := pick(w.dice, time.Second, 10*time.Second)
	since := time.Now().Add(opensIn)
	for _, r := range w.relays {
		w.after(opensIn+w.upTo(pick(w.dice, 100*ms, 2*time.Second)), func() { w.judge(r, slot, since) })
	}
	w.running.Wait()
	time.Sleep(termsNetwork.SlotDuration)
	w.net.Settle(w.t)
	if id := roster.RelayID(w.random.IntN(len(w.relays))); w.chance(0.2) {
		require.NoError(w.t, w.relays[id].Close())
		restarted := w.start(id, w.relays[id].dir)
		w.locked(func() { w.relays[id] = restarted })
	}
}

// planChange may cut its relay off halfway. A sidecar then repeats the terms of the slot before.
func (w *termsWorld) planChange(slot int) {
	r, other, at := pick(w.dice, w.relays...), pick(w.dice, w.relays...), w.upTo(2*time.Second)
	kind, token, periodic, last := w.random.IntN(termsKinds), 0, w.chance(0.5), 0
	w.locked(func() {
		token, last = w.tokens[max(len(w.tokens)-pick(w.dice, 1, 1, 1, 2), 0)].value, w.readings[auction.Slot(slot-1)].kind
	})
	switch w.random.IntN(8) {
	case 0:
		fresh := w.random.Int()
		w.after(at, func() { w.grant(r, fresh) })
	case 1:
		w.after(at, func() { w.setList(r, slot) })
	case 2, 3:
		w.after(at, func() { w.setSigned(r, kind) })
		w.after(at, func() { w.setSigned(other, last) })
	default:
		w.after(at, func() {
			if !w.setByToken(r, kind, token, periodic) {
				time.Sleep(ms)
				w.setByToken(other, last, token, true)
			}
		})
	}
	if length := w.upTo(6 * time.Second); w.chance(0.5) {
		w.after(at+w.upTo(time.Second), func() { w.locked(func() { r.cutUntil = time.Now().Add(length) }) })
	}
}

func (w *termsWorld) edit(of *edits, value int, ask func(context.Context) error, also ...*edits) (confirmed bool) {
	ctx, cancel := context.WithTimeout(w.t.Context(), 3*time.Second)
	defer cancel()
	e := &edit{value: value, began: time.Now()}
	w.locked(func() {
		for _, history := range append(also, of) {
			*history = append(*history, e)
		}
	})
	confirmed = ask(ctx) == nil
	w.locked(func() { e.ended, e.confirmed = time.Now(), confirmed })
	return confirmed
}

func (w *termsWorld) grant(r *termsRelay, token int) bool {
	return w.edit(&w.tokens, token, func(ctx context.Context) error {
		return r.Grant(ctx, []auction.PublicKey{choosy.Validator}, preferences.TokenDigest(fmt.Sprint(token)), r.now())
	})
}

func (w *termsWorld) setList(r *termsRelay, list int) bool {
	return w.edit(&w.lists, list, func(ctx context.Context) error {
		_, err := r.SetAddresses(ctx, []eth.Address{{byte(list)}}, r.now())
		return err
	})
}

// setByToken keeps a request with a replaced token out of the history, since it must change nothing.
func (w *termsWorld) setByToken(r *termsRelay, kind, token int, periodic bool) bool {
	history, began := &w.terms, time.Now()
	w.locked(func() {
		if !w.tokens.mayStand(token, began, began) {
			history = new(edits)
		}
	})
	confirmed := w.edit(history, kind, func(ctx context.Context) error {
		return r.SetTerms(ctx, preferences.Request{Validators: []auction.PublicKey{choosy.Validator}, Token: fmt.Sprint(token), Terms: termsOf(kind), Periodic: periodic}, r.now())
	})
	if confirmed && history != &w.terms {
		w.violate("token %d set terms after it had been replaced", token)
	}
	return confirmed
}

func (w *termsWorld) setSigned(r *termsRelay, kind int) {
	signed := eth.SignedTerms{Validator: choosy.Validator, Timestamp: uint64(time.Now().UnixMilli()), Terms: termsOf(kind)}
	if !w.edit(&w.terms, kind, func(ctx context.Context) error { return r.SetSignedTerms(ctx, signed, r.now()) }, &w.signatures) {
		return
	}
	w.locked(func() {
		if other, found := w.signed[signed.Timestamp]; found && other != kind {
			w.violate("two terms were confirmed under one timestamp")
		}
		w.signed[signed.Timestamp], w.replayable = kind, signed
	})
}

// replay is kept out of the history too.
func (w *termsWorld) replay(r *termsRelay) {
	var signed eth.SignedTerms
	if w.locked(func() { signed = w.replayable }); signed.Timestamp > 0 {
		w.edit(new(edits), 0, func(ctx context.Context) error { return r.SetSignedTerms(ctx, signed, r.now()) })
	}
}

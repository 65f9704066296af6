package registry

import (
	"cmp"
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tollgate-relay/tollgate/internal/chain/eth"
	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/web"
)

const (
	// maxClockAhead is how far in the future a timestamp may lie.
	maxClockAhead = 10 * time.Second
	// verifySize signatures share a pairing check and a turn on a core.
	verifySize = 64
	// maxForged bad signatures end a request's checks, if they outnumber its good ones.
	maxForged = 512
	// sampleSize entries tell whether they do. Where half are good, under a quarter of a sample is so once in 10^8.
	sampleSize = 128
)

var (
	errForged    = auction.Refuse(auction.BadSignature, "invalid signature")
	errUnchecked = auction.Refuse(auction.BadSignature, "not checked, as most signatures before it were invalid")
)

// check sets the refusal of each bad entry, a few at a time in the client's turns.
func (r *Registry) check(ctx context.Context, client web.Client, entries []*entry, signatures *tally) error {
	r.checking.Add(int64(len(entries)))
	defer r.checking.Add(-int64(len(entries)))
	var checking errgroup.Group
	checking.SetLimit(r.verifiers.Width)
	for few := range slices.Chunk(entries, verifySize) {
		checking.Go(func() error {
			if ctx.Err() != nil {
				return ctx.Err()
			}
			return r.verifiers.Run(ctx, client, func() error { r.checkFew(few, signatures); return nil })
		})
	}
	if err := checking.Wait(); err != nil {
		return err
	}
	// Signatures come first, so that no unsigned entry costs the beacon node a look-up.
	r.checkValidators(ctx, slices.DeleteFunc(unrefused(entries), func(e *entry) bool { return e.known }))
	return nil
}

// checkFew does not judge again what the network already holds, so the answer to a
// resend depends on no relay's clock or beacon node.
func (r *Registry) checkFew(entries []*entry, signatures *tally) {
	if signatures.hopeless() {
		for _, e := range entries {
			e.refusal = errUnchecked
		}
		return
	}
	if until := r.yieldUntil.Load(); until != nil && time.Now().Before(*until) {
		r.alone.Lock()
		defer r.alone.Unlock()
	}
	var changed []*entry
	now, ready := r.config.Now(), sync.OnceValue(r.config.Ready)
	ties := map[*entry]*auction.Refusal{}
	for _, e := range entries {
		held, known, hasMark := r.get(e.Validator)
		if e.known, e.isNew = known, !known || e.Timestamp > held.Timestamp; e.isNew {
			e.refusal = checkTimestamp(e.Timestamp, now, ready)
		} else if hasMark { // otherwise what is held may be a write that failed, and a quorum decides
			ties[e], e.hasMark = checkTie(*e.Registration, held), held == *e.Registration
		}
		if e.differs = !known || held != *e.Registration; e.refusal == nil && e.differs {
			changed = append(changed, e)
		}
	}
	r.verify(changed, signatures)
	for e, tie := range ties {
		e.refusal = cmp.Or(e.refusal, tie)
	}
}

// checkTimestamp sets no lower bound, and nor does the spec.
func checkTimestamp(timestamp uint64, now time.Time, ready func() error) *auction.Refusal {
	switch {
	case timestamp <= uint64(now.Add(maxClockAhead).Unix()):
		return nil
	case ready() != nil:
		return auction.Refuse(auction.Unavailable, "timestamp too far in the future by this relay's clock, which its peers have not confirmed")
	}
	return auction.Refuse(auction.Malformed, "timestamp too far in the future")
}

// checkTie refuses a change that has no later timestamp to show for it. If the last
// to arrive won, anyone could replay the first, since registrations are public.
func checkTie(sent, held eth.Registration) *auction.Refusal {
	if sent.Timestamp != held.Timestamp || sent == held {
		return nil
	}
	return auction.Refuse(auction.Malformed, "fee recipient %s and gas limit %d are already registered with this timestamp: sign the change with a later one",
		held.FeeRecipient, held.GasLimit)
}

// CheckSigner judges the key and the Unix time of another signed message as it would a new registration's.
func (r *Registry) CheckSigner(ctx context.Context, validator auction.PublicKey, timestamp uint64) *auction.Refusal {
	e := &entry{Registration: &eth.Registration{Validator: validator}, refusal: checkTimestamp(timestamp, r.config.Now(), r.config.Ready)}
	if _, known := r.Get(validator); !known && e.refusal == nil {
		r.checkValidators(ctx, []*entry{e})
	}
	return e.refusal
}

func (r *Registry) checkValidators(ctx context.Context, entries []*entry) {
	if len(entries) == 0 {
		return
	}
	keys := make([]auction.PublicKey, len(entries))
	for i, e := range entries {
		keys[i] = e.Validator
	}
	active, err := r.config.Validators(ctx, keys)
	for i, e := range entries {
		if err != nil {
			e.refusal = auction.Refuse(auction.Unavailable, "no beacon node could say whether it is a validator")
		} else if !active[i] {
			e.refusal = auction.Refuse(auction.WrongProposer, "not a known validator")
		}
	}
	if err != nil {
		r.config.Logger.Warn("cannot look up new validators", "error", err)
	}
}

// tally counts one request's signatures.
type tally struct {
	good, bad atomic.Int64
	// mayBeMostlyGood, if set, looks at the whole request, since the bad entries may merely come first.
	mayBeMostlyGood func() bool
}

func (t *tally) hopeless() bool {
	return t.bad.Load() >= max(maxForged, t.good.Load()) && (t.mayBeMostlyGood == nil || !t.mayBeMostlyGood())
}

// mayBeMostlyGood judges a random sample. An entry that the relay holds is good unchecked.
func (r *Registry) mayBeMostlyGood(entries []eth.Registration) bool {
	var unknown []*entry
	for range sampleSize {
		e := &entries[rand.IntN(len(entries))]
		if held, known := r.Get(e.Validator); !known || held != *e {
			unknown = append(unknown, &entry{Registration: e})
		}
	}
	var signatures tally
	r.verify(unknown, &signatures)
	return signatures.bad.Load() <= sampleSize*3/4
}

func (r *Registry) verify(entries []*entry, signatures *tally) {
	registrations := make([]eth.Registration, len(entries))
	for i, e := range entries {
		registrations[i] = *e.Registration
	}
	for i, err := range eth.VerifyRegistrations(r.config.Network, registrations) {
		if err == nil {
			signatures.good.Add(1)
		} else {
			signatures.bad.Add(1)
			entries[i].refusal = errForged
		}
	}
}

package preferences

import (
	"context"
	"slices"
	"time"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
)

// A pool sends its whole batch to every relay in each epoch, and nearly all of it is unchanged. Reading each key from a
// quorum would take longer than its sender waits. A copy that has caught up since the request came has all that such a read must find.

// catchUpLimit is far more than that takes, unless the copy is well behind. The keys are then read from a quorum after all.
const catchUpLimit = 2 * time.Second

// catchUp returns nil if it fails, and otherwise a test of whether the copy has lost nothing since.
func (t *Table) catchUp(ctx context.Context) (isIntact func() bool) {
	ctx, cancel := context.WithTimeout(ctx, catchUpLimit)
	defer cancel()
	round := t.Round()
	if t.CatchUp(ctx) != nil {
		return nil
	}
	return func() bool { return t.Round() == round }
}

// confirmRepeats settles the validators whose terms a caught-up copy shows to be as asked, and returns the others.
func (t *Table) confirmRepeats(ctx context.Context, r Request, stage []auction.PublicKey, value []byte, isIntact func() bool) (rest []auction.PublicKey, _ error) {
	var repeats [][]byte
	covers, held := r.covers(), map[string][]byte{}
	for _, validator := range stage {
		terms, granted := datedKey(standingTerms, validator), datedKey(token, validator)
		clear(held)
		for _, key := range [...][]byte{granted, terms, reservationKey(terms)} {
			record, err := t.Get(key)
			if err != nil {
				return stage, nil //nolint:nilerr // a quorum can answer without this disk
			}
			held[string(key)] = record
		}
		if record := held[string(terms)]; covers(held[string(granted)]) && isRepeatedBy(value, record, held) {
			repeats = append(repeats, record)
		} else {
			rest = append(rest, validator)
		}
	}
	if !isIntact() {
		return stage, nil
	}
	return rest, t.put(ctx, slices.DeleteFunc(repeats, t.IsDurable)...)
}

// worthSetting spares the voters the part of an abandoned request that could change nothing, or its retries would pile up.
func (t *Table) worthSetting(r Request, stage []auction.PublicKey) []auction.PublicKey {
	if r.SenderGone == nil || !r.SenderGone() {
		return stage
	}
	return slices.DeleteFunc(slices.Clone(stage), func(validator auction.PublicKey) bool {
		held := t.held(datedKey(standingTerms, validator))
		return held != nil && t.IsDurable(held)
	})
}

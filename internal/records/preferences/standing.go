package preferences

import (
	"bytes"
	"context"
	"crypto/sha256"
	"errors"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tollgate-relay/tollgate/internal/chain/eth"
	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/records/replicated"
	"github.com/tollgate-relay/tollgate/internal/web"
)

// stageSize validators share a read and a write, and stagesAtOnce of those may be under way for all large requests together.
const stageSize, stagesAtOnce = 512, 16

// TokenDigest is all that relays keep of a token.
func TokenDigest(token string) auction.Hash { return sha256.Sum256([]byte(token)) }

// Grant lets one token alone set some validators' terms, unless they are signed. The zero digest is no token's.
func (t *Table) Grant(ctx context.Context, validators []auction.PublicKey, digest auction.Hash, now time.Time) error {
	var keys, stamps [][]byte
	for _, validator := range validators {
		keys = append(keys, stampKeys(validator)...)
	}
	held, err := t.Lookup(ctx, keys)
	if err != nil {
		return errNoQuorum
	}
	for _, validator := range validators { // what v0.6.0 set yields to no token but the one that it had then
		if stamped := stampOf(validator, held); stamped != nil {
			stamps = append(stamps, stamped)
		}
	}
	if err := t.put(ctx, stamps...); err != nil {
		return err
	}
	return t.replace(ctx, keysOf(token, validators), now, digest[:])
}

func keysOf(k kind, validators []auction.PublicKey) (keys [][]byte) {
	for _, validator := range validators {
		keys = append(keys, datedKey(k, validator))
	}
	return keys
}

// Request asks for terms on the strength of a token.
type Request struct {
	Validators []auction.PublicKey
	Token      string
	Terms      eth.Terms
	// Periodic is set if the sender repeats it each epoch. Terms that have not changed then keep their date, and cost no write.
	Periodic bool
	// SenderGone, if set, reports that the sender no longer waits. It may then confirm other terms, so the request goes on only for validators that have none.
	SenderGone func() bool
}

// covers returns a test of whether a token's record is for this request's.
func (r Request) covers() func(record []byte) bool {
	digest := TokenDigest(r.Token)
	return func(record []byte) bool { return bytes.Equal(valueOf(record), digest[:]) }
}

func (r Request) refuse(others []auction.PublicKey) error {
	return auction.Refuse(web.Unauthorized, "set the terms of %d of %d validators: no operator has issued this token for %s",
		len(r.Validators)-len(others), len(r.Validators), others[0])
}

// ScreenToken refuses a stranger's request before it costs much, such as a read at the voters for each of its keys.
func (t *Table) ScreenToken(ctx context.Context, r Request) error {
	covers, first := r.covers(), keysOf(token, r.Validators[:min(len(r.Validators), stageSize)])
	if len(first) == 0 || slices.ContainsFunc(first, func(key []byte) bool { return covers(t.held(key)) }) {
		return nil
	}
	record, err := t.lookUp(ctx, first[0])
	if err == nil && !covers(record) {
		return r.refuse(r.Validators)
	}
	return err
}

// SetTerms stores on a quorum the terms of the validators for which the token was issued, and refuses if there are others, or any has signed other terms.
func (t *Table) SetTerms(ctx context.Context, r Request, now time.Time) error {
	if len(r.Validators) == 0 {
		return nil
	}
	if err := t.ScreenToken(ctx, r); err != nil {
		return err
	}
	value, err := t.encodeTerms(ctx, &r.Terms)
	if err != nil {
		return err
	}
	validators := slices.Clone(r.Validators)
	slices.SortStableFunc(validators, func(a, b auction.PublicKey) int { return replicated.ComparePlaces(a[:], b[:]) })
	stages := slices.Collect(slices.Chunk(validators, stageSize))
	others, signers := make([][]auction.PublicKey, len(stages)), make([][]auction.PublicKey, len(stages))
	var isIntact func() bool
	if len(stages) > 1 && r.Periodic {
		isIntact = t.catchUp(ctx)
	}
	var lapsed atomic.Bool
	saving, ctx := errgroup.WithContext(ctx)
	saving.SetLimit(stagesAtOnce)
	for _, n := range rand.Perm(len(stages)) { // so that tries which are cut short add up
		saving.Go(func() (err error) {
			if len(stages) > 1 {
				if t.stages.Acquire(ctx, 1) != nil {
					return errLapsed
				}
				defer t.stages.Release(1)
			}
			rest := stages[n]
			if isIntact != nil {
				if rest, err = t.confirmRepeats(ctx, r, rest, value, isIntact); err != nil {
					return err
				}
			}
			stage := t.worthSetting(r, rest)
			if len(stage) < len(rest) {
				lapsed.Store(true)
			}
			others[n], signers[n], err = t.setStage(ctx, r, stage, value, now)
			if errors.Is(err, errLapsed) { // later stages may have new validators
				lapsed.Store(true)
				return nil
			}
			return err
		})
	}
	if err := saving.Wait(); err != nil {
		return err
	} else if lapsed.Load() {
		return errLapsed
	} else if all := slices.Concat(others...); len(all) > 0 {
		return r.refuse(all)
	} else if all := slices.Concat(signers...); len(all) > 0 {
		return auction.Refuse(SignedTerms, "set the terms of %d of %d validators: %s has signed its terms, or set them at v0.6.0 before this token was issued, so only its signature changes them",
			len(r.Validators)-len(all), len(r.Validators), all[0])
	}
	return nil
}

// setStage returns the validators that the token does not cover, and those that have signed other terms.
func (t *Table) setStage(ctx context.Context, r Request, stage []auction.PublicKey, value []byte, now time.Time) (others, signers []auction.PublicKey, _ error) {
	tokens, terms, covers := keysOf(token, stage), keysOf(standingTerms, stage), r.covers()
	stamps := keysOf(stamp, stage)
	held, err := t.Lookup(ctx, slices.Concat(tokens, stamps, withReservations(terms)))
	if err != nil {
		return nil, nil, errNoQuorum
	}
	var repeats, changes [][]byte
	for i, key := range terms {
		record, signed := held[string(key)], barsTokens(held[string(stamps[i])])
		switch {
		case !covers(held[string(tokens[i])]):
			others = append(others, stage[i])
		case (r.Periodic || signed) && isRepeatedBy(value, record, held):
			repeats = append(repeats, record) // only a minority may have it
		case signed:
			signers = append(signers, stage[i])
		default:
			changes = append(changes, successor(key, held, now, value))
		}
	}
	if err := t.reserve(ctx, changes, now); err != nil {
		return nil, nil, err
	}
	due, err := t.stillDue(ctx, r, changes, held)
	if err != nil {
		return nil, nil, err
	}
	if err := t.noteMisdated(ctx, due, now); err != nil {
		return nil, nil, err
	}
	if err = t.put(ctx, append(repeats, due...)...); err == nil && len(due) < len(changes) {
		err = errLapsed
	}
	return others, signers, err
}

// isRepeatedBy reports whether a record has some terms, and no change that is under way may beat it.
func isRepeatedBy(value, record []byte, held map[string][]byte) bool {
	standing, _ := termsIn(record)
	return record != nil && bytes.Equal(standing, value) && isUnrivalled(record, held)
}

var errLapsed = auction.Refuse(auction.Unavailable, "not all terms were set, as the request took too long, or its token was replaced or other terms were signed meanwhile: send it again")

// stillDue drops the reserved changes that may be older than a confirmed repeat, which has no date to beat them with, and those that a signature has overtaken.
// Any request that comes after this check reads the reservations.
func (t *Table) stillDue(ctx context.Context, r Request, changes [][]byte, before map[string][]byte) (due [][]byte, _ error) {
	gone := r.SenderGone != nil && r.SenderGone()
	var tokens, stamps [][]byte
	for _, change := range changes {
		tokens = append(tokens, datedKey(token, auction.PublicKey(change[1:])))
		stamps = append(stamps, datedKey(stamp, auction.PublicKey(change[1:])))
	}
	after, err := t.Lookup(ctx, slices.Concat(tokens, stamps))
	if err != nil {
		return nil, errNoQuorum
	}
	for i, change := range changes {
		sameToken := bytes.Equal(valueOf(before[string(tokens[i])]), valueOf(after[string(tokens[i])]))
		switch key := change[:datedKeySize]; {
		case barsTokens(after[string(stamps[i])]):
		case sameToken && !gone:
			due = append(due, change)
		case sameToken && lastDate(key, before) == 0: // the request may be of any age, so every other beats it
			due = append(due, newDated(key, 1, valueOf(change)))
		}
	}
	return due, nil
}

// encodeTerms refuses a filter that would filter nothing.
func (t *Table) encodeTerms(ctx context.Context, terms *eth.Terms) ([]byte, error) {
	if terms.Filtered {
		if err := t.requireList(ctx); err != nil {
			return nil, err
		}
	}
	return terms.Encode()
}

// StandingTerms returns a validator's terms and their date in Unix milliseconds, as a quorum has them. Both are zero if it has set none.
func (t *Table) StandingTerms(ctx context.Context, validator auction.PublicKey) (eth.Terms, uint64, error) {
	record, err := t.lookUp(ctx, datedKey(standingTerms, validator))
	terms, _ := eth.DecodeTerms(valueOf(record))
	return terms, dateOf(record), err
}

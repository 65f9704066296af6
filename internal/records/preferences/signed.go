package preferences

import (
	"bytes"
	"context"
	"time"

	"github.com/tollgate-relay/tollgate/internal/chain/eth"
	"github.com/tollgate-relay/tollgate/internal/core/auction"
)

const (
	// StaleTerms refuses signed terms that are no later than the last change.
	StaleTerms auction.Code = "stale_terms"
	// SignedTerms refuses a token's change of terms that their validator has signed.
	SignedTerms auction.Code = "signed_terms"
)

const (
	// A date that is over farAhead in the future came from a wrong clock, and does not tell a replay from new terms.
	farAhead = 15 * time.Second
	// Terms then count as new if they are later than the stamp, and were signed within justSigned.
	justSigned = 5 * time.Minute
)

func isMisdated(date uint64, now time.Time) bool {
	return !now.IsZero() && date > millis(now.Add(farAhead))
}

func stale(date uint64) error {
	return auction.Refuse(StaleTerms, "the last change of terms has timestamp_ms %d: sign these with a later one", date)
}

// termsIn returns a record's terms in their stored form, and the digest that follows those of a signed filter.
func termsIn(record []byte) (terms, kept []byte) {
	value := valueOf(record)
	_, size := eth.DecodeTerms(value)
	return value[:size], value[size:]
}

// barsTokens reports whether a stamp's terms ask for anything. Signing terms that do not is the way back to a token.
func barsTokens(stamped []byte) bool {
	terms, _ := eth.DecodeTerms(valueOf(stamped))
	return terms.Filtered || terms.SimulatedOnly || len(terms.Builders) > 0
}

// stampKeys returns what stampOf needs of a quorum.
func stampKeys(validator auction.PublicKey) [][]byte {
	return append(withReservations([][]byte{datedKey(standingTerms, validator)}), datedKey(stamp, validator))
}

// stampOf returns a validator's stamp, or nil. v0.6.0 wrote none, and no reservations, so any terms that it set may have been signed.
func stampOf(validator auction.PublicKey, held map[string][]byte) []byte {
	key, stampKey := datedKey(standingTerms, validator), datedKey(stamp, validator)
	standing, stamped := held[string(key)], held[string(stampKey)]
	if standing != nil && stamped == nil && held[string(reservationKey(key))] == nil {
		return newDated(stampKey, dateOf(standing), valueOf(standing))
	}
	return stamped
}

var errOvertaken = auction.Refuse(auction.Unavailable, "another change may have overtaken these terms, though they may yet take effect: sign them with a later timestamp_ms")

// SetSignedTerms stores on a quorum terms whose signature and date the caller has checked, unless later ones stand.
//
// A writer stores its stamp, reads the terms, stores its own, and reads the stamp. Of two with one timestamp, either the
// one with the higher stamp finds the other's terms, or the other finds that stamp. So at most one succeeds.
// A token's writer reserves its record and then reads the stamp. So it finds the stamp and gives up, or its record loses, or its reservation is found here.
func (t *Table) SetSignedTerms(ctx context.Context, signed eth.SignedTerms, now time.Time) error {
	value, err := t.encodeTerms(ctx, &signed.Terms)
	if err != nil {
		return err
	}
	key, stampKey := datedKey(standingTerms, signed.Validator), datedKey(stamp, signed.Validator)
	held, err := t.Lookup(ctx, append(withReservations([][]byte{key, stampKey}), currentListKey))
	if err != nil {
		return errNoQuorum
	}
	before, own := held[string(key)], newDated(stampKey, signed.Timestamp, value)
	if stamped := held[string(stampKey)]; bytes.HasPrefix(stamped, own) {
		own = stamped // a replay must not move a filter on to a shorter list
	} else if signed.Terms.Filtered {
		kept := digestIn(held[string(currentListKey)])
		own = append(own, kept[:]...)
	}
	record, err := signedRecord(key, own, held, now)
	if err != nil {
		return err
	}
	if err := t.put(ctx, own, reservationOf(record)); err != nil {
		return err
	}
	if held, err = t.Lookup(ctx, withReservations([][]byte{key})); err != nil {
		return errUnconfirmed
	}
	if current := held[string(key)]; !isUnrivalled(record, held) {
		return errOvertaken
	} else if !bytes.Equal(current, before) && !bytes.Equal(current, record) && dateOf(current) >= dateOf(record) {
		return stale(dateOf(current))
	}
	if err := t.put(ctx, record); err != nil {
		return err
	}
	// A later stamp may hide a rival's.
	if current, err := t.lookUp(ctx, stampKey); err != nil || !bytes.Equal(current, own) {
		return errOvertaken
	}
	return nil
}

// signedRecord returns the record for a stamp's terms, unless they are stale.
func signedRecord(key, own []byte, held map[string][]byte, now time.Time) ([]byte, error) {
	standing, stamped, last := held[string(key)], held[string(own[:datedKeySize])], lastDate(key, held)
	timestamp, value := dateOf(own), valueOf(own)
	record, isRetry := newDated(key, timestamp, value), bytes.Equal(stamped, own)
	switch misdated := dateOf(held[string(reservationKey(own))]); {
	case timestamp <= misdated:
		return nil, stale(misdated)
	case timestamp <= dateOf(stamped) && !isRetry:
		return nil, stale(dateOf(stamped))
	case timestamp > last, timestamp == last && (bytes.Equal(record, standing) || isRetry && timestamp > dateOf(standing)):
		return record, nil
	case now.IsZero():
		return nil, errNoClock
	case !isMisdated(last, now):
		return nil, stale(last)
	case timestamp <= millis(now.Add(-justSigned)):
		return nil, stale(millis(now))
	}
	return newDated(key, last+1, value), nil
}

// noteMisdated reserves a stamp at the true time of changes whose dates do not tell it, so that no replay undoes them.
func (t *Table) noteMisdated(ctx context.Context, changes [][]byte, now time.Time) error {
	var keys [][]byte
	for _, record := range changes {
		if isMisdated(dateOf(record), now) {
			keys = append(keys, datedKey(stamp, auction.PublicKey(record[1:])))
		}
	}
	if keys == nil {
		return nil
	}
	_, err := t.reserveNext(ctx, keys, now, nil)
	return err
}

package preferences

import (
	"bytes"
	"context"
	"time"

	"github.com/tollgate-relay/tollgate/internal/chain/eth"
	"github.com/tollgate-relay/tollgate/internal/core/auction"
)

// StaleTerms refuses signed terms that are no later than the last change.
const StaleTerms auction.Code = "stale_terms"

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

// SetSignedTerms stores on a quorum terms whose signature and date the caller has checked, unless later ones stand.
//
// A writer stores its stamp, reads the terms, stores its own, and reads the stamp. Of two with one timestamp, either the
// one with the higher stamp finds the other's terms, or the other finds that stamp. So at most one succeeds.
func (t *Table) SetSignedTerms(ctx context.Context, signed eth.SignedTerms, now time.Time) error {
	value, err := t.encodeTerms(ctx, &signed.Terms)
	if err != nil {
		return err
	}
	key, stampKey := datedKey(standingTerms, signed.Validator), datedKey(stamp, signed.Validator)
	held, err := t.Lookup(ctx, append(withReservations([][]byte{key}), stampKey))
	if err != nil {
		return errNoQuorum
	}
	before, own := held[string(key)], newDated(stampKey, signed.Timestamp, value)
	record, err := signedRecord(key, own, held, now)
	if err != nil {
		return err
	}
	if err := t.put(ctx, own, reservationOf(record)); err != nil {
		return err
	}
	if current, err := t.lookUp(ctx, key); err != nil {
		return err
	} else if !bytes.Equal(current, before) && !bytes.Equal(current, record) && dateOf(current) >= dateOf(record) {
		return stale(dateOf(current))
	}
	if err := t.put(ctx, record); err != nil {
		return err
	}
	// A later stamp may hide a rival's.
	if current, err := t.lookUp(ctx, stampKey); err != nil || !bytes.Equal(current, own) {
		return auction.Refuse(auction.Unavailable, "another change may have overtaken these terms, though they may yet take effect: sign them with a later timestamp_ms")
	}
	return nil
}

// signedRecord returns the record for a stamp's terms, unless they are stale.
func signedRecord(key, own []byte, held map[string][]byte, now time.Time) ([]byte, error) {
	standing, stamped, last := held[string(key)], held[string(own[:datedKeySize])], lastDate(key, held)
	timestamp, value := dateOf(own), valueOf(own)
	record, isRetry := newDated(key, timestamp, value), bytes.Equal(stamped, own)
	switch {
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

// stampMisdated notes the true time of changes whose dates do not tell it, so that no replay undoes them.
func (t *Table) stampMisdated(ctx context.Context, changes [][]byte, now time.Time) error {
	var keys [][]byte
	for _, record := range changes {
		if isMisdated(dateOf(record), now) {
			keys = append(keys, datedKey(stamp, auction.PublicKey(record[1:])))
		}
	}
	if keys == nil {
		return nil
	}
	return t.replace(ctx, keys, now, nil)
}

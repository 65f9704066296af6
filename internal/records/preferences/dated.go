package preferences

import (
	"bytes"
	"context"
	"encoding/binary"
	"slices"
	"time"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
)

// A dated record lasts until one with a later date replaces it:
//
//	1 byte    the kind
//	48 bytes  a name, which is most often a validator's key
//	8 bytes   the date, in Unix milliseconds
//	the rest  its value
//
// A change that failed may be on a minority, where the next writer does not see it. So a quorum reserves each date before
// any relay has its record. A change that begins later reads the reservation, and takes a later date whatever the clocks say.
// Rivals may share a date, and then the higher value wins. So a reservation has the value too, and is ordered as its record is.
const datedKeySize, datedHeadSize = 1 + keySize, 1 + keySize + 8

func (k kind) isDated() bool { return k >= standingTerms }

func datedKey(k kind, name auction.PublicKey) []byte { return append([]byte{byte(k)}, name[:]...) }

func newDated(key []byte, date uint64, value []byte) []byte {
	return slices.Concat(key, binary.BigEndian.AppendUint64(nil, date), value)
}

// dateOf and valueOf give zero values for a nil record.
func dateOf(record []byte) uint64 {
	if record == nil {
		return 0
	}
	return binary.BigEndian.Uint64(record[datedKeySize:])
}

func valueOf(record []byte) []byte { return record[min(len(record), datedHeadSize):] }

func millis(at time.Time) uint64 { return uint64(max(at.UnixMilli(), 0)) }

// reservationKey takes a dated key or record.
func reservationKey(of []byte) []byte {
	return datedKey(kindOf(of)|reserved, auction.PublicKey(of[1:]))
}

func reservationOf(record []byte) []byte {
	return newDated(reservationKey(record), dateOf(record), valueOf(record))
}

// isUnrivalled reports whether no relay had a record that beats this one when the reading began.
// The reservations of v0.6.1 have no value, and v0.6.0 made none.
func isUnrivalled(record []byte, held map[string][]byte) bool {
	return bytes.Compare(reservationOf(record), held[string(reservationKey(record))]) >= 0
}

// withReservations returns what must be read of a quorum before keys are changed.
func withReservations(keys [][]byte) (all [][]byte) {
	for _, key := range keys {
		all = append(all, key, reservationKey(key))
	}
	return all
}

// lastDate is the latest date that a key's record had at any relay when the reading began.
func lastDate(key []byte, held map[string][]byte) uint64 {
	return max(dateOf(held[string(key)]), dateOf(held[string(reservationKey(key))]))
}

// successor returns a record that replaces every earlier one, confirmed or not.
func successor(key []byte, held map[string][]byte, now time.Time, value []byte) []byte {
	return newDated(key, max(millis(now), lastDate(key, held)+1), value)
}

// reserve must succeed before successors are put. Now is zero if peers have not confirmed the clock.
func (t *Table) reserve(ctx context.Context, successors [][]byte, now time.Time) error {
	if now.IsZero() && len(successors) > 0 {
		return errNoClock
	}
	var reservations [][]byte
	for _, record := range successors {
		reservations = append(reservations, reservationOf(record))
	}
	return t.put(ctx, reservations...)
}

func later(a, b []byte) []byte {
	if bytes.Compare(a, b) < 0 {
		return b
	}
	return a
}

// replace gives keys a value, once a quorum has stored that.
func (t *Table) replace(ctx context.Context, keys [][]byte, now time.Time, value []byte) error {
	records, err := t.reserveNext(ctx, keys, now, value)
	if err != nil {
		return err
	}
	return t.put(ctx, records...)
}

// reserveNext returns the successors of some keys' records, ready to be put.
func (t *Table) reserveNext(ctx context.Context, keys [][]byte, now time.Time, value []byte) (records [][]byte, _ error) {
	held, err := t.Lookup(ctx, withReservations(keys))
	if err != nil {
		return nil, errNoQuorum
	}
	for _, key := range keys {
		records = append(records, successor(key, held, now, value))
	}
	return records, t.reserve(ctx, records, now)
}

var (
	errNoClock     = auction.Refuse(auction.Unavailable, "this relay cannot date the change, as its peers have not confirmed its clock")
	errNoQuorum    = auction.Refuse(auction.Unavailable, "too few regions answered to know the proposers' terms")
	errUnconfirmed = auction.Refuse(auction.Unavailable, "no quorum has stored the change, though it may yet take effect: send it again")
)

func (t *Table) put(ctx context.Context, records ...[]byte) error {
	if _, err := t.Put(ctx, records); err != nil {
		t.logger.Debug("cannot store proposers' terms", "error", err)
		return errUnconfirmed
	}
	return nil
}

// lookUp returns a quorum's record for a key of a client's choice.
func (t *Table) lookUp(ctx context.Context, key []byte) ([]byte, error) {
	record, err := t.LookupShared(ctx, key)
	if err != nil {
		return nil, errNoQuorum
	}
	return record, nil
}

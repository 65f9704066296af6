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

// successor returns a record that replaces what a quorum holds, whatever the clocks say.
func successor(key, held []byte, now time.Time, value []byte) []byte {
	return newDated(key, max(uint64(max(now.UnixMilli(), 0)), dateOf(held)+1), value)
}

func later(a, b []byte) []byte {
	if bytes.Compare(a, b) < 0 {
		return b
	}
	return a
}

// replace gives keys a value, once a quorum has stored that.
func (t *Table) replace(ctx context.Context, keys [][]byte, now time.Time, value []byte) error {
	held, err := t.Lookup(ctx, keys)
	if err != nil {
		return errNoQuorum
	}
	var records [][]byte
	for _, key := range keys {
		records = append(records, successor(key, held[string(key)], now, value))
	}
	return t.put(ctx, records...)
}

var (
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

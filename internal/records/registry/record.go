package registry

import (
	"bytes"
	"cmp"
	"encoding/binary"

	"github.com/tollgate-relay/tollgate/internal/chain/eth"
	"github.com/tollgate-relay/tollgate/internal/core/auction"
)

// A record is a signed registration in SSZ, as it is stored and sent. Once a quorum has taken it
// in place of any rival, a mark follows it. So a write that failed loses to one that was confirmed.
const (
	timestampOffset = 28
	validatorOffset = 36
	mark            = 1
)

// offered appends the record of a registration that a quorum has yet to take. Format 1 has no others.
func offered(r eth.Registration, dst []byte) []byte { return r.Append(dst) }

func marked(r eth.Registration, dst []byte) []byte { return append(r.Append(dst), mark) }

func isMarked(record []byte) bool { return len(record) == eth.RegistrationSize+1 }

// parse reads a record, and fails for nil.
func parse(record []byte) (eth.Registration, error) {
	return eth.ParseRegistration(record[:min(len(record), eth.RegistrationSize)])
}

func timestampOf(record []byte) uint64 { return binary.LittleEndian.Uint64(record[timestampOffset:]) }

// keyOf returns the validator's key, which ends in the low bits of a coordinate.
func keyOf(record []byte) (key []byte, ok bool) {
	if len(record) != eth.RegistrationSize && !isMarked(record) {
		return nil, false
	}
	return record[validatorOffset:][:len(auction.PublicKey{})], true
}

// newer is the merge rule: the later timestamp wins, then the mark, and then the greater
// bytes. As this is a total order, all relays end on the same record.
func newer(a, b []byte) []byte {
	if cmp.Or(cmp.Compare(timestampOf(a), timestampOf(b)), cmp.Compare(len(a), len(b)), bytes.Compare(a, b)) < 0 {
		return b
	}
	return a
}

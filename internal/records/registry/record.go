package registry

import (
	"bytes"
	"cmp"
	"encoding/binary"

	"github.com/tollgate-relay/tollgate/internal/chain/eth"
	"github.com/tollgate-relay/tollgate/internal/core/auction"
)

// A record is a signed registration in SSZ, as it is stored and sent.
const (
	timestampOffset = 28
	validatorOffset = 36
)

func timestampOf(record []byte) uint64 { return binary.LittleEndian.Uint64(record[timestampOffset:]) }

// keyOf returns the validator's key, which ends in the low bits of a coordinate.
func keyOf(record []byte) (key []byte, ok bool) {
	if len(record) != eth.RegistrationSize {
		return nil, false
	}
	return record[validatorOffset:][:len(auction.PublicKey{})], true
}

// newer is the merge rule: the later timestamp wins, and then the greater
// bytes. As this is a total order, all relays end on the same record.
func newer(a, b []byte) []byte {
	if cmp.Or(cmp.Compare(timestampOf(a), timestampOf(b)), bytes.Compare(a, b)) < 0 {
		return b
	}
	return a
}

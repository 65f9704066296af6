package registry

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/tollgate-relay/tollgate/internal/chain/eth"
	"github.com/tollgate-relay/tollgate/internal/core/auction"
)

// record is a signed registration in SSZ, as it is stored and sent.
type record [recordSize]byte

const (
	timestampOffset = 28
	validatorOffset = 36
	validatorSize   = len(auction.PublicKey{})
	recordSize      = eth.RegistrationSize
)

func recordOf(registration *eth.Registration) (r record) {
	registration.Append(r[:0])
	return r
}

func (r *record) registration() eth.Registration {
	parsed, _ := eth.ParseRegistration(r[:]) // fails only on another length
	return parsed
}

func (r *record) timestamp() uint64 { return binary.LittleEndian.Uint64(r[timestampOffset:]) }

func (r *record) validator() auction.PublicKey { return auction.PublicKey(r[validatorOffset:]) }

// supersedes is the merge rule: the later timestamp wins, and then the greater
// bytes. As this is a total order, all relays end on the same record.
func (r *record) supersedes(other *record) bool {
	return cmp.Or(cmp.Compare(r.timestamp(), other.timestamp()), bytes.Compare(r[:], other[:])) > 0
}

// digest stands for a record, or for a set as the XOR of its records' digests.
type digest uint64

const digestSize = 8

func (r *record) digest() digest {
	sum := sha256.Sum256(r[:])
	return readDigest(sum[:])
}

func readDigest(from []byte) digest { return digest(binary.BigEndian.Uint64(from)) }

func (d digest) appendTo(dst []byte) []byte { return binary.BigEndian.AppendUint64(dst, uint64(d)) }

func encodeRecords(records []record) []byte {
	encoded := make([]byte, 0, len(records)*recordSize)
	for i := range records {
		encoded = append(encoded, records[i][:]...)
	}
	return encoded
}

func decodeRecords(encoded []byte) ([]record, error) {
	if len(encoded)%recordSize != 0 {
		return nil, fmt.Errorf("%d bytes are not a whole number of registrations", len(encoded))
	}
	records := make([]record, 0, len(encoded)/recordSize)
	for one := range slices.Chunk(encoded, recordSize) {
		records = append(records, record(one))
	}
	return records, nil
}

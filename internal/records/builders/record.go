package builders

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"

	"github.com/fxamacker/cbor/v2"

	"github.com/tollgate-relay/tollgate/internal/core/notices"
	"github.com/tollgate-relay/tollgate/internal/core/trust"
)

// A record is an entry's version, and then its decision in CBOR. Its key is the hash of the latter.
const versionSize = 4

func encode(entries []trust.Entry) (records [][]byte) {
	for _, e := range entries {
		decision, _ := cbor.Marshal(e.Decision) // it holds only plain data
		records = append(records, append(binary.BigEndian.AppendUint32(nil, e.Version), decision...))
	}
	return records
}

func decode(record []byte) (entry trust.Entry, key []byte, ok bool) {
	if len(record) < versionSize || cbor.Unmarshal(record[versionSize:], &entry.Decision) != nil {
		return entry, nil, false
	}
	entry.Version = binary.BigEndian.Uint32(record)
	hash := sha256.Sum256(record[versionSize:])
	return entry, hash[:], true
}

// later merges two records of one decision.
func later(a, b []byte) []byte {
	if bytes.Compare(a, b) < 0 {
		return b
	}
	return a
}

func keyOf(record []byte) (key []byte, ok bool) {
	_, key, ok = decode(record)
	return key, ok
}

func noticesOf(entries ...trust.Entry) (all []notices.Notice) {
	for _, record := range encode(entries) {
		all = append(all, notices.Notice{Record: record})
	}
	return all
}

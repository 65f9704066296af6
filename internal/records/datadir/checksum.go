package datadir

import (
	"bytes"
	"encoding/json"
	"errors"
	"slices"
)

// sumKey begins the last member of an object, which is the digest of the object without it.
// Earlier releases wrote none, and ignore it.
const sumKey = `,"Sum":"`

var errDamaged = errors.New("its checksum is wrong")

// marshalSummed writes a struct as a JSON object that has its own checksum.
func marshalSummed(value any) ([]byte, error) {
	object, err := json.Marshal(value)
	if err != nil {
		return nil, err
	}
	return withSum(object[:len(object)-1]), nil
}

// withSum closes an object that lacks only its last brace.
func withSum(open []byte) []byte {
	return slices.Concat(open, []byte(sumKey+digest(open)+`"}`))
}

// unmarshalSummed reads an object, and reports whether it had a checksum.
func unmarshalSummed(object []byte, into any) (summed bool, err error) {
	at := bytes.LastIndex(object, []byte(sumKey))
	if at >= 0 && !bytes.Equal(withSum(object[:at]), object) {
		return true, errDamaged
	}
	return at >= 0, json.Unmarshal(object, into)
}

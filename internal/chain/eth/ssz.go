package eth

import (
	"bytes"
	"errors"
)

var (
	errNotCanonical = errors.New("an SSZ offset is out of place")
	errIncomplete   = errors.New("a field is missing, null or of the wrong length")
)

type sszContainer interface {
	MarshalSSZ() ([]byte, error)
	UnmarshalSSZ([]byte) error
}

// unmarshalCanonical decodes b and insists that nothing else decodes to the
// same value: the library alone tolerates gaps between fields.
func unmarshalCanonical(b []byte, into sszContainer) error {
	return guarded(func() error {
		if err := into.UnmarshalSSZ(b); err != nil {
			return err
		}
		if again, err := into.MarshalSSZ(); err != nil || !bytes.Equal(again, b) {
			return errNotCanonical
		}
		return nil
	})
}

// guarded runs library code on untrusted input. The library lets some nulls and
// short strings through, and then panics on them.
func guarded(decode func() error) (err error) {
	defer func() {
		if recover() != nil {
			err = errIncomplete
		}
	}()
	return decode()
}

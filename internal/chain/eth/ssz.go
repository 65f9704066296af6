package eth

import (
	"bytes"
	"errors"

	"github.com/go-json-experiment/json"
	dynssz "github.com/pk910/dynamic-ssz"

	"github.com/tollgate-relay/tollgate/internal/chain/submission"
)

var (
	errNotCanonical = errors.New("an SSZ offset is out of place")
	errIncomplete   = errors.New("a field is missing, null or of the wrong length")
)

// ssz encodes and hashes containers with the limits of the mainnet preset.
var ssz = dynssz.GetGlobalDynSsz()

// unmarshalCanonical decodes b and insists that nothing else decodes to the
// same value: the library alone tolerates gaps between fields.
func unmarshalCanonical(b []byte, into any) error {
	return guarded(func() error {
		if err := ssz.UnmarshalSSZ(into, b); err != nil {
			return err
		}
		if again, err := ssz.MarshalSSZ(into); err != nil || !bytes.Equal(again, b) {
			return errNotCanonical
		}
		return nil
	})
}

// decode reads a request's container, and returns its SSZ. JSON goes by way of
// SSZ, which enforces the limits of every list.
func decode[T any](what string, body []byte, isSSZ bool) (container *T, encoded []byte, err error) {
	if encoded, container = body, new(T); !isSSZ {
		err = guarded(func() (err error) {
			if err = json.Unmarshal(body, container); err == nil {
				encoded, err = ssz.MarshalSSZ(container)
			}
			return err
		})
	}
	if container = new(T); err == nil {
		err = unmarshalCanonical(encoded, container)
	}
	if err != nil {
		return nil, nil, submission.Malformed(what, err)
	}
	return container, encoded, nil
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

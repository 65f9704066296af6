package eth

import (
	"bytes"
	"errors"

	"github.com/attestantio/go-eth2-client/spec/phase0"
	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"

	"github.com/tollgate-relay/tollgate/internal/chain/builderapi"
	"github.com/tollgate-relay/tollgate/internal/chain/submission"
	"github.com/tollgate-relay/tollgate/internal/core/auction"
)

// MessageFromJSON reads the trace, with no signature, from the start of a JSON
// submission. It fails if prefix ends before the "message" member does.
func MessageFromJSON(prefix []byte) (SignedTrace, error) {
	var message messageJSON
	err := readMember(prefix, "message", &message)
	return SignedTrace(message), err
}

// messageJSON is a submission's message, in either layout.
type messageJSON SignedTrace

func (m *messageJSON) MarshalJSON() ([]byte, error) { return json.Marshal(SignedTrace(*m).message()) }

func (m *messageJSON) UnmarshalJSON(text []byte) error {
	if len(text) > maxSmallJSON {
		return errNotSmall
	}
	message := builderapi.GloasBidTrace{Trace: new(builderapi.BidTrace)}
	if _, err := findMember(text, "parent_block_root"); err != nil {
		if err := message.Trace.UnmarshalJSON(text); err != nil {
			return err
		}
	} else if err := message.UnmarshalJSON(text); err != nil {
		return Gloas.WrongLayout("submission message", err)
	} else if err := submission.CheckParentRoot(auction.Hash(message.ParentRoot)); err != nil {
		return err
	}
	*m = messageJSON(unsignedTrace(message.Trace, message.ParentRoot))
	return nil
}

// TraceFromJSON reads the signed trace of a JSON submission, wherever it is.
func TraceFromJSON(body []byte) (SignedTrace, error) {
	trace, err := MessageFromJSON(body)
	if err != nil {
		return SignedTrace{}, err
	}
	err = readMember(body, "signature", (*phase0.BLSSignature)(&trace.Signature))
	return trace, err
}

// readMember decodes one member of a JSON object, and reads no further.
func readMember(object []byte, name string, into json.Unmarshaler) error {
	value, err := findMember(object, name)
	if err == nil {
		err = guarded(func() error { return into.UnmarshalJSON(value) })
	}
	if err != nil {
		return submission.Malformed("submission "+name, err)
	}
	return nil
}

func findMember(object []byte, name string) (jsontext.Value, error) {
	// Spotting repeated names takes memory, and SplitJSON refuses them anyway.
	decoder := jsontext.NewDecoder(bytes.NewBuffer(object), jsontext.AllowDuplicateNames(true))
	if token, err := decoder.ReadToken(); err != nil || token.Kind() != '{' {
		return nil, errors.New("not a JSON object")
	}
	for decoder.PeekKind() != '}' {
		token, err := decoder.ReadToken()
		if err != nil {
			return nil, err
		}
		found := token.String() == name
		if value, err := decoder.ReadValue(); found || err != nil {
			return value, err
		}
	}
	return nil, errIncomplete
}

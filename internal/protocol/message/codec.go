package message

import (
	"encoding/binary"
	"errors"
	"fmt"
	"reflect"
	"slices"

	"github.com/fxamacker/cbor/v2"

	"github.com/tollgate-relay/tollgate/internal/protocol/roster"
)

// kinds gives each message its first byte on the wire. Only append to it.
var kinds = []reflect.Type{
	reflect.TypeFor[Via](),
	reflect.TypeFor[Pull](), reflect.TypeFor[State](), reflect.TypeFor[Stored](),
	reflect.TypeFor[Want](), reflect.TypeFor[Turn](), reflect.TypeFor[Launch](),
	reflect.TypeFor[Copy](), reflect.TypeFor[Held](), reflect.TypeFor[Receipt](), reflect.TypeFor[Vote](),
	reflect.TypeFor[Seek](), reflect.TypeFor[Found](), reflect.TypeFor[Fetch](), reflect.TypeFor[Parcel](),
	reflect.TypeFor[Claim](), reflect.TypeFor[ClaimVote](), reflect.TypeFor[PublishFor](), reflect.TypeFor[Published](),
}

const (
	viaKind       = 0
	viaHeaderSize = 5
)

// Encode returns a message's kind followed by its fields as a CBOR array. A Via
// is its kind, two relay ids and the inner message.
func Encode(m Message) []byte {
	if via, ok := m.(*Via); ok {
		header := binary.BigEndian.AppendUint16([]byte{viaKind}, uint16(via.From))
		return append(binary.BigEndian.AppendUint16(header, uint16(via.To)), Encode(via.Inner)...)
	}
	kind := slices.Index(kinds, reflect.TypeOf(m).Elem())
	fields, err := cbor.Marshal(m)
	if kind < 0 || err != nil {
		panic(fmt.Sprintf("message: cannot encode %T: %v", m, err))
	}
	return append([]byte{byte(kind)}, fields...)
}

// Decode is the inverse of Encode.
func Decode(data []byte) (Message, error) {
	if len(data) <= viaHeaderSize || data[0] != viaKind {
		return decodeDirect(data)
	}
	inner, err := decodeDirect(data[viaHeaderSize:])
	if err != nil {
		return nil, err
	}
	from, to := binary.BigEndian.Uint16(data[1:]), binary.BigEndian.Uint16(data[3:])
	return &Via{From: roster.RelayID(from), To: roster.RelayID(to), Inner: inner}, nil
}

func decodeDirect(data []byte) (Message, error) {
	if len(data) == 0 || data[0] == viaKind || int(data[0]) >= len(kinds) {
		return nil, errors.New("unknown kind of message")
	}
	m := reflect.New(kinds[data[0]]).Interface()
	if err := cbor.Unmarshal(data[1:], m); err != nil {
		return nil, fmt.Errorf("decode %T: %w", m, err)
	}
	return m, nil
}

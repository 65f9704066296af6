package message

import (
	"encoding/binary"
	"errors"
	"fmt"
	"reflect"
	"slices"

	"github.com/tollgate-relay/tollgate/internal/core/roster"
)

// kinds gives each message its first byte on the wire. Only append to it.
var kinds = []reflect.Type{
	reflect.TypeFor[Via](),
	reflect.TypeFor[Pull](), reflect.TypeFor[State](), reflect.TypeFor[Stored](),
	reflect.TypeFor[Want](), reflect.TypeFor[Turn](), reflect.TypeFor[Launch](),
	reflect.TypeFor[Copy](), reflect.TypeFor[Held](), reflect.TypeFor[Receipt](), reflect.TypeFor[Vote](),
	reflect.TypeFor[Seek](), reflect.TypeFor[Found](), reflect.TypeFor[Fetch](), reflect.TypeFor[Parcel](),
	reflect.TypeFor[Claim](), reflect.TypeFor[ClaimVote](), reflect.TypeFor[PublishFor](), reflect.TypeFor[Published](),
	reflect.TypeFor[Parley](), reflect.TypeFor[Pledge](), reflect.TypeFor[WhichRoster](), reflect.TypeFor[InForce](),
}

const (
	viaKind         = 0
	viaHeaderSize   = 5
	underKind       = 0xff
	underHeaderSize = 9
	usualSize       = 256
)

// Encode returns a message's kind followed by its fields: see fields.go. A Via
// is its kind, two relay ids and the inner message, and an Under its kind, a
// fingerprint and the inner message.
func Encode(m Message) []byte {
	if under, ok := m.(*Under); ok {
		return append(binary.BigEndian.AppendUint64([]byte{underKind}, uint64(under.Roster)), Encode(under.Inner)...)
	}
	if via, ok := m.(*Via); ok {
		header := binary.BigEndian.AppendUint16([]byte{viaKind}, uint16(via.From))
		return append(binary.BigEndian.AppendUint16(header, uint16(via.To)), Encode(via.Inner)...)
	}
	kind := slices.Index(kinds, reflect.TypeOf(m).Elem())
	if kind < 0 {
		panic(fmt.Sprintf("message: cannot encode %T", m))
	}
	return appendValue(append(make([]byte, 0, usualSize), byte(kind)), reflect.ValueOf(m).Elem())
}

// Decode is the inverse of Encode.
func Decode(data []byte) (Message, error) {
	if len(data) <= underHeaderSize || data[0] != underKind {
		return decodeVia(data)
	}
	inner, err := decodeVia(data[underHeaderSize:])
	if err != nil {
		return nil, err
	}
	return &Under{Roster: roster.Fingerprint(binary.BigEndian.Uint64(data[1:])), Inner: inner}, nil
}

func decodeVia(data []byte) (Message, error) {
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
	m, r := reflect.New(kinds[data[0]]), reader{rest: data[1:]}
	if r.value(m.Elem()); r.failed || len(r.rest) > 0 {
		return nil, fmt.Errorf("malformed %s", m.Elem().Type())
	}
	return m.Interface(), nil
}

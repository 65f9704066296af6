package rpc

import (
	"time"

	"github.com/tollgate-relay/tollgate/internal/base/codec"
	"github.com/tollgate-relay/tollgate/internal/core/roster"
)

type kind uint8

const (
	kindRequest kind = iota
	kindReply
	kindFailure
)

// maxHeaderSize allows for a method's name of 255 bytes.
const maxHeaderSize = 300

// message is a request or its answer. Only a request has a timeout and a method.
type message struct {
	Kind    kind
	ID      uint64
	Timeout time.Duration
	Method  Method
	// Via is the relay that passes on the request and its answer, if the caller has chosen one.
	Via  *roster.RelayID
	body []byte // follows the encoded fields
}

// failure answers a request with an error.
func (m *message) failure(err error) message {
	return message{Kind: kindFailure, ID: m.ID, Via: m.Via, body: []byte(err.Error())}
}

func parseMessage(data []byte) (m message, ok bool) {
	body, err := codec.UnmarshalFirst(data, &m)
	m.body = body
	return m, err == nil && m.Kind <= kindFailure
}

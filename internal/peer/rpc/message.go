package rpc

import (
	"encoding/binary"
	"math"
	"time"
)

const (
	kindRequest byte = iota
	kindReply
	kindFailure
)

const (
	fixedHeaderSize = 12
	maxHeaderSize   = fixedHeaderSize + math.MaxUint8
)

// message is a request or its answer. Only a request has a timeout and a method.
type message struct {
	kind    byte
	id      uint64
	timeout time.Duration
	method  Method
	body    []byte
}

func failure(id uint64, err error) message {
	return message{kind: kindFailure, id: id, body: []byte(err.Error())}
}

// header returns all that comes before the body.
func (m message) header() []byte {
	dst := binary.BigEndian.AppendUint64([]byte{m.kind}, m.id)
	dst = binary.BigEndian.AppendUint16(dst, uint16(m.timeout.Milliseconds()))
	return append(append(dst, byte(len(m.method))), m.method...)
}

func parseMessage(data []byte) (message, bool) {
	if len(data) < fixedHeaderSize || data[0] > kindFailure {
		return message{}, false
	}
	end := fixedHeaderSize + int(data[fixedHeaderSize-1])
	if end > len(data) {
		return message{}, false
	}
	return message{
		kind:    data[0],
		id:      binary.BigEndian.Uint64(data[1:]),
		timeout: time.Duration(binary.BigEndian.Uint16(data[9:])) * time.Millisecond,
		method:  string(data[fixedHeaderSize:end]),
		body:    data[end:],
	}, true
}

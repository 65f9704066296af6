// Package stream is the wire format of the streaming API, shared by the relay
// and the builder's client. docs/dev/stream.md describes it byte by byte.
package stream

import (
	"encoding/binary"
	"fmt"
	"iter"
)

// Path is where a relay accepts streams.
const Path = "/relay/v1/builder/stream"

// Subprotocol names this version of the format in the websocket handshake.
const Subprotocol = "tollgate.v1"

// Kind says what a record means.
type Kind uint8

// Records that the relay sends.
const (
	// KindChallenge opens a stream. Its body is a Challenge.
	KindChallenge Kind = 0x01
	// KindAnswer ends a bid or, with ID 0, the handshake. Its body is an Answer.
	KindAnswer Kind = 0x02
	// KindAsk calls for a bid's upload. Its body is the name of the slot's fork.
	KindAsk Kind = 0x03
	// KindMissing calls for skipped pieces that the relay does not hold. Its
	// body lists their positions.
	KindMissing Kind = 0x04
	// KindTop reports an auction's best bid. Its body is a TopBid.
	KindTop Kind = 0x05
	// KindShared may precede a bid's ask. Its body has the ShortNames of blobs that the upload may skip.
	KindShared Kind = 0x06
	// KindAuction names an auction. One comes just before each KindTop. Its body is an Auction.
	KindAuction Kind = 0x07
	// KindReceipt says that a chunk has been read, if the hello asked for that. It has no body.
	KindReceipt Kind = 0x0a
	// KindWhichRoot asks on which of some parent beacon roots a bid is built, if the hello allowed that. Its body is a WhichRoot.
	// The reply is an upload of one piece: that root, or zeros.
	KindWhichRoot Kind = 0x0b
	// KindLead says how well the relay is placed, and that a bid may ask it to stand by. See LeadRecord.
	KindLead Kind = 0x0c
)

// Records that the builder sends.
const (
	// KindHello answers the challenge. Its body is a Hello.
	KindHello Kind = 0x81
	// KindBid offers a bid. Its body is the signed trace, and perhaps a root: see Bid.
	KindBid Kind = 0x82
	// KindChunk carries the next bytes of an upload.
	KindChunk Kind = 0x83
	// KindAbort says that an upload which was asked for will not come.
	KindAbort Kind = 0x84
	// KindBlob offers a blob ahead of any bid. Its body is a BlobOffer. Like a
	// bid, it may be asked for, and gets one answer.
	KindBlob Kind = 0x85
	// KindTransactions is KindBlob for some transactions. Its body is a TransactionsOffer.
	KindTransactions Kind = 0x86
)

// recordHeaderSize covers a record's kind, ID and body length.
const recordHeaderSize = 1 + 8 + 4

var order = binary.LittleEndian

// Record is the unit of the stream. A websocket message holds one or more.
type Record struct {
	Kind Kind
	// ID is the builder's number for a bid or a blob, or 0 if the record concerns none.
	ID   uint64
	Body []byte
}

// Append adds the encoded record to a message.
func (r Record) Append(message []byte) []byte {
	message = append(message, byte(r.Kind))
	message = order.AppendUint64(message, r.ID)
	message = order.AppendUint32(message, uint32(len(r.Body)))
	return append(message, r.Body...)
}

// Records yields a message's records, whose bodies point into the message. An
// error is the last thing it yields.
func Records(message []byte) iter.Seq2[Record, error] {
	return func(yield func(Record, error) bool) {
		for len(message) > 0 {
			record, err := firstRecord(message)
			if !yield(record, err) || err != nil {
				return
			}
			message = message[recordHeaderSize+len(record.Body):]
		}
	}
}

func firstRecord(message []byte) (Record, error) {
	if len(message) < recordHeaderSize {
		return Record{}, fmt.Errorf("message ends %d bytes into a record's header", len(message))
	}
	size, rest := order.Uint32(message[9:]), message[recordHeaderSize:]
	if uint64(size) > uint64(len(rest)) {
		return Record{}, fmt.Errorf("message ends %d bytes into a record of %d", len(rest), size)
	}
	return Record{Kind: Kind(message[0]), ID: order.Uint64(message[1:]), Body: rest[:size]}, nil
}

func checkSize(what string, body []byte, want int) error {
	if len(body) != want {
		return fmt.Errorf("%s has %d bytes, want %d", what, len(body), want)
	}
	return nil
}

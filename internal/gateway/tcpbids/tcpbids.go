// Package tcpbids is the wire format in which helix and ultra sound take bids over TCP. docs/dev/gateway.md describes it.
package tcpbids

import (
	"crypto/rand"
	"encoding/binary"
	"io"
	"net"
	"net/http"
	"slices"
	"time"

	"github.com/tollgate-relay/tollgate/internal/chain/hydration"
	"github.com/tollgate-relay/tollgate/internal/chain/submission"
	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/ingest/wholebody"
	"github.com/tollgate-relay/tollgate/internal/web"
)

const (
	apiKeySize = 16
	// RegistrationSize is the length of a connection's first frame: an API key, and then the builder's.
	RegistrationSize = apiKeySize + len(auction.PublicKey{})
	// HeaderSize is the length of the Header that precedes a bid's body.
	HeaderSize = 6
	// answerSize is an answer's fixed part, whose last four bytes are the offset of its text.
	answerSize, maxAnswerSize = 25, 64 << 10
)

var order = binary.LittleEndian

// ReadLength reads the start of a frame, and returns how many bytes follow. It skips the time at which the frame was sent.
func ReadLength(from io.Reader) (int, error) {
	var start [12]byte
	_, err := io.ReadFull(from, start[:])
	return int(order.Uint32(start[:])), err
}

// WriteFrame sends the parts as one frame.
func WriteFrame(to io.Writer, parts ...[]byte) error {
	start := order.AppendUint32(nil, uint32(submission.Rope(parts).Size())) //nolint:gosec // callers bound it
	start = order.AppendUint64(start, uint64(time.Now().UnixNano()))
	_, err := new(append(net.Buffers{start}, parts...)).WriteTo(to)
	return err
}

// ReadRegistration returns the builder that a connection's first frame names.
func ReadRegistration(from io.Reader) (builder auction.PublicKey, err error) {
	if length, err := ReadLength(from); err != nil {
		return builder, err
	} else if length != RegistrationSize {
		return builder, auction.Refuse(auction.Malformed, "the first frame must be a registration of %d bytes, not %d", RegistrationSize, length)
	}
	var frame [RegistrationSize]byte
	_, err = io.ReadFull(from, frame[:])
	return auction.PublicKey(frame[apiKeySize:]), err
}

// Flags say what a bid's body is.
type Flags uint8

// The flags. The top two bits are the bid type.
const (
	DehydratedV1 Flags = 1 << iota
	Adjustments
	Zstd
	Pessimistic
	DehydratedV2
	MergingV2
	TrustlessFull
	TrustlessPartial
)

// Merge types. Those after mergeable add nothing to a body.
const mergeable, lastMergeType = 1, 3

// Header starts each frame after the first.
type Header struct {
	Sequence  uint32
	MergeType uint8
	Flags     Flags
}

// ParseHeader undoes Bytes.
func ParseHeader(b [HeaderSize]byte) Header {
	return Header{Sequence: binary.BigEndian.Uint32(b[:]), MergeType: b[4], Flags: Flags(b[5])}
}

// Bytes encodes the header.
func (h Header) Bytes() []byte {
	return append(binary.BigEndian.AppendUint32(nil, h.Sequence), h.MergeType, byte(h.Flags))
}

// Version is zero for a whole body.
func (h Header) Version() hydration.Version {
	switch {
	case h.Flags&DehydratedV2 != 0:
		return hydration.V2
	case h.Flags&DehydratedV1 != 0:
		return hydration.V1
	}
	return 0
}

// IsTrustless reads the bid type, and refuses whatever the header asks for that is not on offer.
func (h Header) IsTrustless() (bool, error) {
	switch {
	case h.MergeType > lastMergeType:
		return false, auction.Refuse(auction.Malformed, "unknown merge type %d", h.MergeType)
	case h.MergeType == mergeable || h.Flags&MergingV2 != 0:
		return false, auction.Refuse(auction.Malformed, "mergeable submissions are not supported: leave out the merging data")
	case h.Flags&Adjustments != 0:
		return false, auction.Refuse(auction.Malformed, "bid adjustments are not supported: leave out the adjustment data")
	}
	return wholebody.IsTrustless([]string{wholebody.Trusted, wholebody.TrustlessFull, wholebody.TrustlessPartial, "3"}[h.Flags/TrustlessFull])
}

// Status is the class of an answer.
type Status uint8

// The statuses.
const (
	Good Status = iota
	Invalid
	Internal
)

// Answer ends a bid. It is saved only if the status is Good and there is no text.
type Answer struct {
	Sequence uint32
	Status   Status
	Text     string
}

// matched are the refusals whose whole text builders compare. Every other text ends in its reason.
var matched = []auction.Code{auction.Outbid, auction.UnknownParent, auction.AbandonedParent, auction.PastSlot}

// AnswerWith returns the answer that goes with a reply of the standard endpoint.
func AnswerWith(sequence uint32, reply web.ErrorReply) Answer {
	a := Answer{Sequence: sequence, Text: reply.Message}
	if !slices.Contains(matched, reply.Reason) {
		a.Text += " [" + string(reply.Reason) + "]"
	}
	if reply.Status >= http.StatusInternalServerError {
		a.Status = Internal
	} else if reply.Status >= http.StatusBadRequest {
		a.Status = Invalid
	}
	return a
}

// Write sends the answer as a frame, with a random request ID.
func (a Answer) Write(to io.Writer) error {
	var id [16]byte
	_, _ = rand.Read(id[:])
	return WriteFrame(to, slices.Concat(order.AppendUint32(nil, a.Sequence), id[:], order.AppendUint32([]byte{byte(a.Status)}, answerSize), []byte(a.Text)))
}

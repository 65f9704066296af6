package eth

import (
	"bytes"
	"encoding/binary"
	"encoding/hex"
	"io"
	"slices"

	"github.com/attestantio/go-eth2-client/spec/phase0"
	"github.com/go-json-experiment/json"

	"github.com/tollgate-relay/tollgate/internal/chain/submission"
	"github.com/tollgate-relay/tollgate/internal/payload"
)

// JSONText is a JSON document whose transactions and blobs become hex only as
// they are read, so that sending one needs no buffer of its size.
type JSONText struct{ spans []span }

// span is text as it stands, or bytes to be written as hex digits.
type span struct {
	data  []byte
	isHex bool
}

// SubmissionJSON returns the submission that was split into p.
func SubmissionJSON(fork Fork, p payload.Payload) (*JSONText, error) {
	b, err := submission.Sort(fork, p)
	if err != nil {
		return nil, err
	}
	outline, err := newOutline(b)
	if err != nil {
		return nil, err
	}
	text, err := json.Marshal(outline, json.Deterministic(true))
	if err != nil {
		return nil, err
	}
	return fillOutline(text, b), nil
}

// JoinJSON is SubmissionJSON written out.
func JoinJSON(fork Fork, p payload.Payload) ([]byte, error) {
	text, err := SubmissionJSON(fork, p)
	if err != nil {
		return nil, err
	}
	return text.bytes(), nil
}

// newOutline returns a submission with its long lists left empty.
func newOutline(b *submission.Body) (*submissionJSON, error) {
	frame, err := ParseFrame(b.Frame.Whole)
	if err != nil {
		return nil, err
	}
	execution := new(executionJSON)
	if err := reencode(frame.Execution, execution); err != nil {
		return nil, err
	}
	return &submissionJSON{
		Message:   frame.Trace.message(),
		Execution: execution,
		Bundle:    new(bundleJSON),
		Requests:  frame.Requests,
		Signature: new(phase0.BLSSignature(frame.Trace.Signature)),
	}, nil
}

// fillOutline puts the long lists into an encoded outline. Every string in one
// is a name, a number or hex, so a builder cannot imitate a list's opening.
func fillOutline(outline []byte, b *submission.Body) *JSONText {
	transactions := make(submission.Rope, len(b.Transactions))
	for i := range transactions {
		transactions[i] = b.Transactions[i].Data
	}
	commitments, proofs, blobs := submission.BlobColumns(b.Blobs)

	text := new(JSONText)
	fill := func(opening string, items submission.Rope) {
		end := bytes.Index(outline, []byte(opening)) + len(opening)
		text.spans = append(text.spans, span{data: outline[:end]})
		text.appendItems(items)
		outline = outline[end:]
	}
	fill(`"transactions":[`, transactions)
	fill(`"commitments":[`, commitments)
	fill(`"proofs":[`, slices.Collect(slices.Chunk(proofs.Bytes(), submission.PointSize)))
	fill(`"blobs":[`, blobs)
	text.spans = append(text.spans, span{data: outline})
	return text
}

func (t *JSONText) appendItems(items submission.Rope) {
	if len(items) == 0 {
		return
	}
	before, between := []byte(`"0x`), []byte(`","0x`)
	t.spans = slices.Grow(t.spans, 2*len(items)+1)
	for _, item := range items {
		t.spans = append(t.spans, span{data: before}, span{data: item, isHex: true})
		before = between
	}
	t.spans = append(t.spans, span{data: []byte(`"`)})
}

// Len returns the number of bytes that are still to be read.
func (t *JSONText) Len() (n int) {
	for _, s := range t.spans {
		if n += len(s.data); s.isHex {
			n += len(s.data)
		}
	}
	return n
}

// Clone returns a text that is read apart from t.
func (t *JSONText) Clone() *JSONText { return &JSONText{slices.Clone(t.spans)} }

func (t *JSONText) bytes() []byte {
	whole := make([]byte, t.Len())
	_, _ = t.Read(whole) // fills it
	return whole
}

// Read fills p, unless the text ends first.
func (t *JSONText) Read(p []byte) (n int, err error) {
	if len(t.spans) == 0 {
		return 0, io.EOF
	}
	for n < len(p) && len(t.spans) > 0 {
		switch s, room := &t.spans[0], p[n:]; {
		case len(s.data) == 0:
			t.spans = t.spans[1:]
		case !s.isHex:
			taken := copy(room, s.data)
			n, s.data = n+taken, s.data[taken:]
		case len(room) > 1:
			taken := min(len(s.data), len(room)/2)
			encodeHex(room, s.data[:taken])
			n, s.data = n+2*taken, s.data[taken:]
		default:
			// p ends between a byte's two digits.
			digits := span{data: hex.AppendEncode(nil, s.data[:1])}
			s.data = s.data[1:]
			t.spans = slices.Insert(t.spans, 0, digits)
		}
	}
	return n, nil
}

var digitPairs = func() (pairs [256]uint64) {
	for b := range pairs {
		pairs[b] = uint64(binary.LittleEndian.Uint16(hex.AppendEncode(nil, []byte{byte(b)})))
	}
	return pairs
}()

// encodeHex is hex.Encode, four bytes at a time.
func encodeHex(dst, src []byte) {
	for ; len(src) >= 4 && len(dst) >= 8; src, dst = src[4:], dst[8:] {
		binary.LittleEndian.PutUint64(dst, digitPairs[src[0]]|digitPairs[src[1]]<<16|digitPairs[src[2]]<<32|digitPairs[src[3]]<<48)
	}
	hex.Encode(dst, src)
}

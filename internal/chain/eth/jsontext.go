package eth

import (
	"bytes"
	"cmp"
	"io"
	"slices"

	"github.com/attestantio/go-eth2-client/spec/phase0"
	"github.com/go-json-experiment/json"
	hex "github.com/tmthrgd/go-hex"

	"github.com/tollgate-relay/tollgate/internal/chain/submission"
	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/payload"
)

// JSONText is a JSON document whose transactions and blobs become hex only as
// they are read, so that sending one needs no buffer of its size.
type JSONText struct {
	// next is what is left of the span that is being read. The rest never change.
	next span
	rest []span

	fork     Fork
	requests *Requests
}

// span is text as it stands, and then bytes to be written as hex digits.
type span struct{ text, hex []byte }

// SubmissionJSON returns the submission that was split into p.
func SubmissionJSON(fork Fork, p payload.Payload) (*JSONText, error) {
	return submissionText(fork, p, func(*messageJSON) {})
}

// SimulationJSON is SubmissionJSON as a simulator takes it. That knows only reth's layout, checks no signature,
// and looks for a payment to the trace's fee recipient, so wallet replaces that unless it is zero.
func SimulationJSON(fork Fork, p payload.Payload, wallet Address) (*JSONText, error) {
	return submissionText(fork, p, func(m *messageJSON) { m.ParentRoot, m.FeeRecipient = auction.Hash{}, cmp.Or(wallet, m.FeeRecipient) })
}

func submissionText(fork Fork, p payload.Payload, edit func(*messageJSON)) (*JSONText, error) {
	b, err := submission.Sort(fork, p)
	if err != nil {
		return nil, err
	}
	outline, err := newOutline(fork, b)
	if err != nil {
		return nil, err
	}
	edit(outline.Message)
	text, err := json.Marshal(outline, json.Deterministic(true))
	if err != nil {
		return nil, err
	}
	filled := fillOutline(text, b)
	filled.fork, filled.requests = fork, outline.requests
	return filled, nil
}

// JoinJSON is SubmissionJSON written out.
func JoinJSON(fork Fork, p payload.Payload) ([]byte, error) {
	text, err := SubmissionJSON(fork, p)
	if err != nil {
		return nil, err
	}
	return text.bytes(), nil
}

// FrameJSON encodes a submission with its long lists left empty.
func FrameJSON(fork Fork, b *submission.Body) ([]byte, error) {
	outline, err := newOutline(fork, b)
	if err != nil {
		return nil, err
	}
	return json.Marshal(outline)
}

// newOutline returns a submission with its long lists left empty.
func newOutline(fork Fork, b *submission.Body) (*submissionJSON, error) {
	frame, err := ParseFrame(fork, b.Frame.Whole)
	if err != nil {
		return nil, err
	}
	execution := new(executionJSON)
	if err := reencode(frame.Execution, execution); err != nil {
		return nil, err
	}
	if fork >= Gloas {
		execution.AccessList, execution.SlotNumber = new(listHex), &frame.SlotNumber
	}
	requests, err := json.Marshal(frame.requests())
	if err != nil {
		return nil, err
	}
	return &submissionJSON{
		Message:   new(messageJSON(frame.Trace)),
		Execution: execution,
		Bundle:    new(bundleJSON),
		Requests:  requests,
		requests:  frame.Requests,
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

	var proofList submission.Rope
	for _, run := range proofs {
		proofList = slices.AppendSeq(proofList, slices.Chunk(run, submission.PointSize))
	}

	const punctuation = 10 // at most two spans for each list, one for the access list and one for the end
	spans := make([]span, 0, len(transactions)+len(b.AccessList)+len(commitments)+len(proofList)+len(blobs)+punctuation)
	first, between := []byte(`"0x`), []byte(`","0x`)
	copyThrough := func(opening string) {
		end := bytes.Index(outline, []byte(opening)) + len(opening)
		spans, outline = append(spans, span{text: outline[:end]}), outline[end:]
	}
	fill := func(opening string, items submission.Rope) {
		copyThrough(opening)
		before := first
		for _, item := range items {
			spans, before = append(spans, span{before, item}), between
		}
		if len(items) > 0 {
			spans = append(spans, span{text: []byte(`"`)})
		}
	}
	fill(`"transactions":[`, transactions)
	if b.AccessList != nil {
		copyThrough(`"block_access_list":"0x`)
		for _, run := range b.AccessList {
			spans = append(spans, span{hex: run})
		}
	}
	fill(`"commitments":[`, commitments)
	fill(`"proofs":[`, proofList)
	fill(`"blobs":[`, blobs)
	return &JSONText{rest: append(spans, span{text: outline})}
}

// EarlierForms returns the same unread submission with the lists of requests of each earlier fork that can hold them
// all, from Gloas on and oldest first. An empty list is no part of a block's hash.
func (t *JSONText) EarlierForms() (forms []*JSONText) {
	if t.fork <= Gloas {
		return nil
	}
	last, flat := len(t.rest)-1, FlatRequests(t.requests) // the requests follow the long lists
	own, _ := json.Marshal(containers[t.fork].requests.wrap(t.requests))
	before, after, found := bytes.Cut(t.rest[last].text, own)
	for fork := Gloas; found && fork < t.fork; fork++ {
		if !slices.ContainsFunc(flat[fork.RequestLists():], func(list []byte) bool { return len(list) > 1 }) {
			lists, _ := json.Marshal(containers[fork].requests.wrap(t.requests))
			rest := slices.Concat(t.rest[:last], []span{{text: before}, {text: lists}, {text: after}})
			forms = append(forms, &JSONText{next: t.next, rest: rest, fork: fork, requests: t.requests})
		}
	}
	return forms
}

// Form returns the fork whose lists of requests the text has.
func (t *JSONText) Form() Fork { return t.fork }

// Len returns the number of bytes that are still to be read.
func (t *JSONText) Len() int {
	n := len(t.next.text) + 2*len(t.next.hex)
	for _, s := range t.rest {
		n += len(s.text) + 2*len(s.hex)
	}
	return n
}

// Clone returns a text that is read apart from t.
func (t *JSONText) Clone() *JSONText { return new(*t) }

func (t *JSONText) bytes() []byte {
	whole := make([]byte, t.Len())
	_, _ = t.Read(whole) // fills it
	return whole
}

// Read fills p, unless the text ends first.
func (t *JSONText) Read(p []byte) (n int, err error) {
	for s := &t.next; n < len(p); {
		switch room := p[n:]; {
		case len(s.text) > 0:
			taken := copy(room, s.text)
			n, s.text = n+taken, s.text[taken:]
		case len(s.hex) > 0 && len(room) > 1:
			taken := min(len(s.hex), len(room)/2)
			n, s.hex = n+hex.Encode(room, s.hex[:taken]), s.hex[taken:]
		case len(s.hex) > 0: // p ends between a byte's two digits
			s.text, s.hex = []byte(hex.EncodeToString(s.hex[:1])), s.hex[1:]
		case len(t.rest) > 0:
			*s, t.rest = t.rest[0], t.rest[1:]
		case n == 0:
			return 0, io.EOF
		default:
			return n, nil
		}
	}
	return n, nil
}

package eth

import (
	"bytes"
	"cmp"
	"errors"
	"io"

	"github.com/attestantio/go-eth2-client/spec/deneb"
	"github.com/attestantio/go-eth2-client/spec/phase0"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"
	hex "github.com/tmthrgd/go-hex"

	"github.com/tollgate-relay/tollgate/internal/chain/submission"
	"github.com/tollgate-relay/tollgate/internal/payload"
)

// submissionJSON reads the bulk of a submission in one pass. The
// library's own types would scan it again at each level of nesting, so they get
// only the small fields.
type submissionJSON struct {
	Message   *messageJSON         `json:"message,omitzero"`
	Execution *executionJSON       `json:"execution_payload"`
	Bundle    *bundleJSON          `json:"blobs_bundle"`
	Requests  jsontext.Value       `json:"execution_requests,omitzero"`
	Signature *phase0.BLSSignature `json:"signature,omitzero"`

	// requests is set in an outline.
	requests *Requests
}

type executionJSON struct {
	Transactions []transactionHex          `json:"transactions"`
	AccessList   *listHex                  `json:"block_access_list,omitzero"`
	SlotNumber   *uint64                   `json:"slot_number,string,omitzero"`
	SmallFields  map[string]jsontext.Value `json:",embed"`
}

type bundleJSON struct {
	Commitments []hexBytes `json:"commitments"`
	Proofs      []hexBytes `json:"proofs"`
	Blobs       []blobHex  `json:"blobs"`
}

// hexBytes is a byte string read from 0x and hex digits.
type hexBytes []byte

func (h *hexBytes) UnmarshalText(text []byte) (err error) {
	digits, prefixed := bytes.CutPrefix(text, []byte("0x"))
	if !prefixed {
		return hexutil.ErrMissingPrefix
	}
	*h = make(hexBytes, hex.DecodedLen(len(digits)))
	_, err = hex.Decode(*h, digits)
	return err
}

// MarshalText is for an outline, whose digits are filled in later.
func (h hexBytes) MarshalText() ([]byte, error) { return []byte(hexutil.Encode(h)), nil }

func recast[To, From ~[]byte](list []From) []To {
	converted := make([]To, len(list))
	for i := range list {
		converted[i] = To(list[i])
	}
	return converted
}

// maxJSONValues is above what a valid submission holds. Without it, a body of
// tiny values would take many times its size to decode.
const maxJSONValues = 2 * payload.MaxPieces

// maxSmallJSON bounds a message, and a payload's small fields together, at many times
// their real size. The libraries that read them make several copies, and quote them in errors.
const maxSmallJSON = 64 << 10

var errNotSmall = errors.New("the message, or the payload's small fields, take over 64 KiB")

func (e *executionJSON) smallBytes() (size int) {
	for name, value := range e.SmallFields {
		size += len(name) + len(value)
	}
	return size
}

// valueCounter fails a read past maxJSONValues. It repeats any error, since a peek would swallow it.
type valueCounter struct {
	io.Reader
	values int
	err    error
}

func (c *valueCounter) Read(p []byte) (n int, _ error) {
	if c.err == nil {
		n, c.err = c.Reader.Read(p)
	}
	if c.values += bytes.Count(p[:n], []byte(",")); c.values > maxJSONValues {
		n, c.err = 0, submission.ErrTooManyPieces
	}
	return n, c.err
}

// SplitJSON cuts a JSON submission into the pieces that SplitSSZ gives for the same submission.
func SplitJSON(fork Fork, body []byte) (payload.Payload, error) {
	return ReadJSON(fork, bytes.NewReader(body), nil, nil)
}

// ReadJSON is SplitJSON for a submission that is still arriving. arrived, unless nil, is given
// each transaction and the access list at once, and each blob that follows its commitment and proofs.
func ReadJSON(fork Fork, from io.Reader, recent *submission.RecentBlobs, arrived func(payload.Piece)) (payload.Payload, error) {
	s := jsonCutter{fork: fork, recent: recent, arrived: arrived}
	var frame []byte
	err := guarded(func() (err error) {
		if err = s.read(&valueCounter{Reader: from}); err == nil {
			frame, err = s.frame(fork)
		}
		return err
	})
	if err != nil {
		return nil, fork.WrongLayout("submission", err)
	}
	return s.pieces(frame)
}

// FrameFromJSON encodes the frame of a submission that lacks its transactions, access list and blobs bundle.
func FrameFromJSON(fork Fork, text []byte) (frame []byte, err error) {
	if len(text) > maxOutline {
		return nil, errLongOutline
	}
	s := submissionJSON{Execution: &executionJSON{AccessList: new(listHex)}, Bundle: new(bundleJSON)}
	err = guarded(func() (err error) {
		if err = json.Unmarshal(text, &s); err == nil {
			frame, err = s.frame(fork)
		}
		return err
	})
	return frame, err
}

func (s *submissionJSON) frame(fork Fork) ([]byte, error) {
	if s.Message == nil || s.Execution == nil || s.Bundle == nil || s.Requests.Kind() != '{' || s.Signature == nil {
		return nil, errIncomplete
	}
	if s.Execution.smallBytes() > maxSmallJSON {
		return nil, errNotSmall
	}
	f := &Frame{Fork: fork, Trace: SignedTrace(*s.Message), Execution: new(deneb.ExecutionPayload)}
	f.Trace.Signature = Signature(*s.Signature)
	if fork >= Gloas {
		if s.Execution.AccessList == nil || s.Execution.SlotNumber == nil {
			return nil, errors.New("a gloas execution payload needs block_access_list and slot_number")
		}
		f.SlotNumber = *s.Execution.SlotNumber
	}
	var err error
	f.Requests, err = readRequests(fork, func(into any) error { return json.Unmarshal(s.Requests, into) })
	if err := cmp.Or(err, reencode(&executionJSON{SmallFields: s.Execution.SmallFields}, f.Execution)); err != nil {
		return nil, err
	}
	return f.SSZ()
}

func reencode(from, into any) error {
	text, err := json.Marshal(from)
	if err != nil {
		return err
	}
	return json.Unmarshal(text, into)
}

func marshalVersioned(fork Fork, data any) ([]byte, error) {
	return json.Marshal(struct {
		Version Fork `json:"version"`
		Data    any  `json:"data"`
	}{fork, data}, json.Deterministic(true))
}

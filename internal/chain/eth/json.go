package eth

import (
	"bufio"
	"bytes"
	"cmp"
	"errors"
	"io"
	"slices"

	"github.com/attestantio/go-eth2-client/spec/deneb"
	"github.com/attestantio/go-eth2-client/spec/phase0"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"
	hex "github.com/tmthrgd/go-hex"

	"github.com/tollgate-relay/tollgate/internal/chain/submission"
	"github.com/tollgate-relay/tollgate/internal/core/auction"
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
}

type executionJSON struct {
	Transactions []transactionHex          `json:"transactions"`
	AccessList   *hexBytes                 `json:"block_access_list,omitzero"`
	SlotNumber   *uint64                   `json:"slot_number,string,omitzero"`
	SmallFields  map[string]jsontext.Value `json:",embed"`
}

type bundleJSON struct {
	Commitments []hexBytes `json:"commitments"`
	Proofs      []hexBytes `json:"proofs"`
	Blobs       []blobHex  `json:"blobs"`
	blobsRead   int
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

// jsonReadBytes spares the decoder, whose buffer starts small, many short reads.
const jsonReadBytes = 64 << 10

// valueCounter fails a read past maxJSONValues.
type valueCounter struct {
	io.Reader
	values int
}

func (c *valueCounter) Read(p []byte) (int, error) {
	n, err := c.Reader.Read(p)
	if c.values += bytes.Count(p[:n], []byte(",")); c.values > maxJSONValues {
		return 0, submission.ErrTooManyPieces
	}
	return n, err
}

// SplitJSON cuts a JSON submission into the pieces that SplitSSZ gives for the same submission.
func SplitJSON(fork Fork, body []byte) (payload.Payload, error) {
	return ReadJSON(fork, bytes.NewReader(body), nil, nil)
}

// ReadJSON is SplitJSON for a submission that is still arriving. arrived, unless nil, is given
// each transaction at once, and each blob that follows its commitment and proofs.
func ReadJSON(fork Fork, from io.Reader, recent *submission.RecentBlobs, arrived func(payload.Piece)) (payload.Payload, error) {
	var s submissionJSON
	var frame []byte
	err := guarded(func() (err error) {
		if err = json.UnmarshalRead(bufio.NewReaderSize(&valueCounter{Reader: from}, jsonReadBytes), &s, s.passOn(fork, recent, arrived)); err == nil {
			frame, err = s.frame(fork)
		}
		return err
	})
	if err != nil {
		return nil, fork.WrongLayout("submission", err)
	}
	commitments, proofs := submission.Rope(recast[[]byte](s.Bundle.Commitments)), submission.Rope(recast[[]byte](s.Bundle.Proofs))
	if slices.ContainsFunc(slices.Concat(commitments, proofs), func(point []byte) bool { return len(point) != submission.PointSize }) {
		return nil, auction.Refuse(auction.Malformed, "a blob's commitment or proof must have %d bytes", submission.PointSize)
	}
	blobs, err := submission.BlobRows(fork, recent, commitments.Bytes(), proofs.Bytes(), recast[[]byte](s.Bundle.Blobs))
	if err != nil {
		return nil, err
	}
	var accessList [][]byte
	if fork >= Gloas {
		if accessList, err = submission.CutAccessList(*s.Execution.AccessList); err != nil {
			return nil, err
		}
	}
	return submission.Assemble(frame, accessList, recast[[]byte](s.Execution.Transactions), blobs)
}

// FrameFromJSON encodes the frame of a submission that lacks its transactions, access list and blobs bundle.
func FrameFromJSON(fork Fork, text []byte) (frame []byte, err error) {
	s := submissionJSON{Execution: &executionJSON{AccessList: new(hexBytes)}, Bundle: new(bundleJSON)}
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

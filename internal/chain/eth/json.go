package eth

import (
	"bufio"
	"bytes"
	"encoding/hex"
	"io"
	"slices"

	builderv1 "github.com/attestantio/go-builder-client/api/v1"
	"github.com/attestantio/go-eth2-client/spec/deneb"
	"github.com/attestantio/go-eth2-client/spec/electra"
	"github.com/attestantio/go-eth2-client/spec/phase0"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"

	"github.com/tollgate-relay/tollgate/internal/chain/submission"
	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/payload"
)

// submissionJSON reads the bulk of a submission in one pass. The
// library's own types would scan it again at each level of nesting, so they get
// only the small fields.
type submissionJSON struct {
	Message   *builderv1.BidTrace        `json:"message,omitzero"`
	Execution *executionJSON             `json:"execution_payload"`
	Bundle    *bundleJSON                `json:"blobs_bundle"`
	Requests  *electra.ExecutionRequests `json:"execution_requests,omitzero"`
	Signature *phase0.BLSSignature       `json:"signature,omitzero"`
}

type executionJSON struct {
	Transactions []hexBytes                `json:"transactions"`
	SmallFields  map[string]jsontext.Value `json:",embed"`
}

type bundleJSON struct {
	Commitments []hexBytes `json:"commitments"`
	Proofs      []hexBytes `json:"proofs"`
	Blobs       []hexBytes `json:"blobs"`
}

// hexBytes is a byte string read from 0x and hex digits.
type hexBytes []byte

func (h *hexBytes) UnmarshalText(text []byte) (err error) {
	digits, prefixed := bytes.CutPrefix(text, []byte("0x"))
	if !prefixed {
		return hexutil.ErrMissingPrefix
	}
	*h, err = hex.AppendDecode(nil, digits)
	return err
}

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
	return ReadJSON(fork, bytes.NewReader(body))
}

// ReadJSON is SplitJSON for a submission that is still arriving.
func ReadJSON(fork Fork, from io.Reader) (payload.Payload, error) {
	var s submissionJSON
	var frame []byte
	err := guarded(func() (err error) {
		if err = json.UnmarshalRead(bufio.NewReaderSize(&valueCounter{Reader: from}, jsonReadBytes), &s); err == nil {
			frame, err = s.frame()
		}
		return err
	})
	if err != nil {
		return nil, submission.Malformed("submission", err)
	}
	commitments, proofs := submission.Rope(recast[[]byte](s.Bundle.Commitments)), submission.Rope(recast[[]byte](s.Bundle.Proofs))
	if slices.ContainsFunc(slices.Concat(commitments, proofs), func(point []byte) bool { return len(point) != submission.PointSize }) {
		return nil, auction.Refuse(auction.Malformed, "a blob's commitment or proof must have %d bytes", submission.PointSize)
	}
	blobs, err := submission.BlobRows(fork, commitments.Bytes(), proofs.Bytes(), recast[[]byte](s.Bundle.Blobs))
	if err != nil {
		return nil, err
	}
	return submission.Assemble(frame, recast[[]byte](s.Execution.Transactions), blobs)
}

func (s *submissionJSON) frame() ([]byte, error) {
	if s.Message == nil || s.Execution == nil || s.Bundle == nil || s.Requests == nil || s.Signature == nil {
		return nil, errIncomplete
	}
	var execution deneb.ExecutionPayload
	if err := reencode(&executionJSON{SmallFields: s.Execution.SmallFields}, &execution); err != nil {
		return nil, err
	}
	return (&Frame{traceOf(s.Message, *s.Signature), &execution, s.Requests}).SSZ()
}

func reencode(from, into any) error {
	text, err := json.Marshal(from)
	if err != nil {
		return err
	}
	return json.Unmarshal(text, into)
}

func jsonToSSZ(text []byte, container sszContainer) (ssz []byte, err error) {
	err = guarded(func() error {
		if err = json.Unmarshal(text, container); err == nil {
			ssz, err = container.MarshalSSZ()
		}
		return err
	})
	return ssz, err
}

func marshalVersioned(fork Fork, data any) ([]byte, error) {
	return json.Marshal(struct {
		Version Fork `json:"version"`
		Data    any  `json:"data"`
	}{fork, data}, json.Deterministic(true))
}

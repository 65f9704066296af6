package eth

import (
	"io"
	"slices"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"

	"github.com/tollgate-relay/tollgate/internal/chain/submission"
	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/payload"
)

// These tell the decoder's hooks what a string is. The hooks keep the bytes.
type (
	transactionHex struct{}
	blobHex        struct{}
	listHex        struct{ hexBytes }
)

// jsonCutter makes each piece of a submission as soon as it has been read.
type jsonCutter struct {
	submissionJSON
	fork    Fork
	recent  *submission.RecentBlobs
	arrived func(payload.Piece)

	list, transactions, blobs payload.Payload
	// unpaired are the blobs that wait for their commitments and proofs.
	unpaired [][]byte
}

func (c *jsonCutter) read(from io.Reader) error {
	text := newHexLifter(from)
	defer text.release()
	err := json.UnmarshalRead(text, &c.submissionJSON, json.WithUnmarshalers(json.JoinUnmarshalers(
		onHex[transactionHex](text, func(runs submission.Rope) {
			if len(runs) != 1 {
				runs = submission.Rope{runs.Bytes()}
			}
			c.add(&c.transactions, payload.NewPiece(runs[0]))
		}),
		onHex[listHex](text, func(runs submission.Rope) {
			for _, run := range runs {
				if c.fork >= Gloas {
					c.add(&c.list, payload.NewPiece(run))
				}
			}
		}),
		onHex[blobHex](text, func(runs submission.Rope) { c.addBlob(text.join(runs)) }))))
	if err == nil && text.outline() > maxOutline {
		return errLongOutline
	}
	return err
}

func onHex[T any](text *hexLifter, take func(runs submission.Rope)) *json.Unmarshalers {
	return json.UnmarshalFromFunc(func(d *jsontext.Decoder, _ *T) error {
		runs, err := text.next(d)
		if err == nil {
			take(runs)
		}
		return err
	})
}

func (c *jsonCutter) add(to *payload.Payload, piece payload.Piece) {
	if *to = append(*to, piece); c.arrived != nil {
		c.arrived(piece)
	}
}

// addBlob keeps no hold on its argument.
func (c *jsonCutter) addBlob(blob []byte) {
	b, i, each := c.Bundle, len(c.blobs), c.fork.ProofsPerBlob()
	if c.unpaired == nil && i < len(b.Commitments) && (i+1)*each <= len(b.Proofs) {
		proofs := submission.Rope(recast[[]byte](b.Proofs[i*each:][:each])).Bytes()
		if rows, err := submission.BlobRows(c.fork, c.recent, b.Commitments[i], proofs, [][]byte{blob}); err == nil {
			c.add(&c.blobs, rows[0])
			return
		}
	}
	c.unpaired = append(c.unpaired, slices.Clone(blob))
}

// pieces follows a read that has found every member.
func (c *jsonCutter) pieces(frame []byte) (payload.Payload, error) {
	commitments, proofs := submission.Rope(recast[[]byte](c.Bundle.Commitments)), submission.Rope(recast[[]byte](c.Bundle.Proofs))
	if slices.ContainsFunc(slices.Concat(commitments, proofs), func(point []byte) bool { return len(point) != submission.PointSize }) {
		return nil, auction.Refuse(auction.Malformed, "a blob's commitment or proof must have %d bytes", submission.PointSize)
	}
	paired := len(c.blobs)
	rest, err := submission.BlobRows(c.fork, c.recent, commitments[paired:].Bytes(), proofs[paired*c.fork.ProofsPerBlob():].Bytes(), c.unpaired)
	if err == nil && c.fork >= Gloas {
		err = submission.CheckAccessList(c.list)
	}
	if err != nil {
		return nil, err
	}
	return submission.Checked(slices.Concat(payload.Payload{payload.NewPiece(frame)}, c.list, c.transactions, c.blobs, rest), paired+len(rest))
}

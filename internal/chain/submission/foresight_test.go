package submission_test

import (
	"bytes"
	"slices"
	"testing"
	"testing/iotest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tollgate-relay/tollgate/internal/chain/eth"
	"github.com/tollgate-relay/tollgate/internal/chain/eth/ethtest"
	"github.com/tollgate-relay/tollgate/internal/chain/submission"
	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/payload"
)

// foresee returns how many bytes were unread when the payload was foreseen, or 0 if it was not.
func foresee(t *testing.T, fork eth.Fork, body []byte, size int, valid ...payload.Piece) (unread int, pieces payload.Payload, err error) {
	from, foreseen := bytes.NewReader(body), payload.Payload(nil)
	pieces, err = submission.ReadSSZ(fork, iotest.OneByteReader(from), nil, &submission.Foresight{
		Size: size, Valid: func() []payload.Piece { return valid },
		Foreseen: func(p payload.Payload) { unread, foreseen = from.Len(), p },
	}, nil)
	if foreseen != nil && err == nil {
		require.Equal(t, pieces, foreseen)
	}
	return unread, pieces, err
}

func TestForesightGivesThePayloadOfTheBytesOrFails(t *testing.T) {
	const blobSize = 131072
	for fork := range eth.Forks() {
		network := ethtest.Network(fork, time.Unix(1_700_000_000, 0), 12*time.Second)
		s := ethtest.NewBid(network, ethtest.Attributes(network, 7, auction.Hash{1}, 0), ethtest.Builder(0), auction.Wei(1e9)).Submit(ethtest.NewBody(fork, 1, 3000, 2))
		body, blobs := s.SSZ(), s.Payload[len(s.Payload)-2:]
		otherProofs := slices.Clone(blobs[1].Data)
		otherProofs[submission.PointSize]++
		for name, c := range map[string]struct {
			size, early int
			valid       []payload.Piece
		}{
			"both known":        {len(body), 2, []payload.Piece{blobs[1], blobs[0]}},
			"the last":          {len(body), 1, blobs[1:]},
			"the first":         {len(body), 0, blobs[:1]},
			"with other proofs": {len(body), 0, []payload.Piece{blobs[0], payload.NewPiece(otherProofs)}},
			"room for requests": {len(body) + 76, 0, blobs},
		} {
			unread, pieces, err := foresee(t, fork, body, c.size, c.valid...)
			require.NoError(t, err, name)
			require.Equal(t, s.Payload, pieces, name)
			require.Equal(t, c.early, unread/blobSize, name)
		}

		changed := func(fromEnd int) []byte {
			return slices.Concat(body[:len(body)-fromEnd], []byte{^body[len(body)-fromEnd]}, body[len(body)-fromEnd+1:])
		}
		for _, wrong := range [][]byte{changed(1), changed(100), changed(blobSize + 100), body[:len(body)-1], body[:len(body)-100], append(slices.Clip(body), 0)} {
			unread, _, err := foresee(t, fork, wrong, len(body), blobs...)
			require.NotZero(t, unread)
			require.ErrorAs(t, err, new(*auction.Refusal))
		}
	}
}

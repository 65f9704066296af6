package stream_test

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"io"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tollgate-relay/tollgate/internal/chain/eth"
	"github.com/tollgate-relay/tollgate/internal/chain/eth/ethtest"
	"github.com/tollgate-relay/tollgate/internal/chain/submission"
	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/ingest/stream"
	"github.com/tollgate-relay/tollgate/internal/payload"
)

var key = eth.KeyFromSeed([]byte("a builder"))

func TestRecordLayout(t *testing.T) {
	record := stream.Answer{Code: stream.Saved}.Record(0x0102)
	require.Equal(t, "\x02"+"\x02\x01\x00\x00\x00\x00\x00\x00"+"\x06\x00\x00\x00"+"saved ", string(record.Append(nil)))
}

func TestOnlyAFirmBidStandsBy(t *testing.T) {
	bid := stream.Bid{SignedTrace: make([]byte, submission.SignedTraceSize), Pessimistic: true, MakesDeltas: true, Standby: true}
	require.Equal(t, bid, stream.SplitBid(bid.Record().Body))
	bid.Sequence = 1
	body := bid.Record().Body
	require.False(t, stream.SplitBid(body).Standby)
	body[len(body)-9] |= 64
	require.Equal(t, stream.Bid{SignedTrace: body}, stream.SplitBid(body))
}

func TestWhichRelaysStandBy(t *testing.T) {
	const ms = time.Millisecond
	way := func(lead, roundTrip, idle time.Duration) stream.Way {
		return stream.Way{Lead: lead, RoundTrip: roundTrip, Idle: idle}
	}
	for name, c := range map[string]struct {
		ways []stream.Way
		want []bool
	}{
		"all but the best placed":    {[]stream.Way{way(140*ms, ms, time.Second), way(110*ms, ms, time.Second), way(110*ms, ms, time.Second)}, []bool{true, false, true}},
		"distance counts":            {[]stream.Way{way(140*ms, ms, time.Second), way(110*ms, 65*ms, time.Second)}, []bool{false, true}},
		"only far ones in a race":    {[]stream.Way{way(140*ms, ms, ms), way(110*ms, ms, ms), way(110*ms, 65*ms, ms)}, []bool{false, false, true}},
		"none that has told no lead": {[]stream.Way{way(0, ms, time.Second), way(160*ms, ms, time.Second)}, []bool{false, false}},
	} {
		require.Equal(t, c.want, stream.Standbys(c.ways), name)
	}
}

func TestTopBidLayout(t *testing.T) {
	top := stream.TopBid{
		Time: time.UnixMilli(1), Slot: 2, BlockNumber: 3, BlockHash: auction.Hash{4}, Parent: auction.Hash{5},
		Builder: auction.PublicKey{6}, FeeRecipient: [20]byte{7}, Value: auction.Wei(8),
	}
	want := make([]byte, 188)
	for i, offset := range []int{0, 8, 16, 24, 56, 88, 136, 156} {
		want[offset] = byte(i + 1)
	}
	require.Equal(t, want, top.Bytes())
}

type writes [][]byte

func (w *writes) Write(p []byte) (int, error) {
	*w = append(*w, slices.Clone(p))
	return len(p), nil
}

func TestUploadIsChunkedAndSkipsByName(t *testing.T) {
	known := payload.NewPiece([]byte("sent before"))
	pieces := payload.Payload{payload.NewPiece(make([]byte, 5*stream.ChunkBytes)), known, payload.NewPiece([]byte{})}
	var chunks writes
	require.NoError(t, stream.WriteUpload(&chunks, pieces, func(name auction.Hash) bool { return name == known.Name }))
	for _, chunk := range chunks {
		require.LessOrEqual(t, len(chunk), stream.ChunkBytes)
	}

	upload := slices.Concat(chunks...)
	got, err := stream.ReadUpload(bytes.NewReader(upload), nil)
	require.NoError(t, err)
	pieces[1].Data = nil
	require.Equal(t, pieces, got)

	_, err = stream.ReadUpload(bytes.NewReader(upload[:len(upload)/2]), nil)
	require.ErrorIs(t, err, io.ErrUnexpectedEOF)
}

func TestUploadIsNamedByItsBytesNotByItsSender(t *testing.T) {
	var upload bytes.Buffer
	lie := payload.Payload{{Name: auction.Hash{1}, Data: []byte("truth")}}
	require.NoError(t, stream.WriteUpload(&upload, lie, func(auction.Hash) bool { return false }))
	got, err := stream.ReadUpload(&upload, nil)
	require.NoError(t, err)
	require.Equal(t, payload.Payload{payload.NewPiece([]byte("truth"))}, got)
}

func TestOversizedUploadIsRefusedBeforeItArrives(t *testing.T) {
	for _, numbers := range [][]uint32{{payload.MaxPieces + 1}, {1, payload.MaxBytes + 1}} {
		upload, err := binary.Append(nil, binary.LittleEndian, numbers)
		require.NoError(t, err)
		_, err = stream.ReadUpload(bytes.NewReader(upload), nil)
		var refusal *auction.Refusal
		require.ErrorAs(t, err, &refusal)
		require.Equal(t, auction.TooLarge, refusal.Code)
	}
}

// FuzzMessage checks that whatever decodes also encodes back to the same bytes.
func FuzzMessage(f *testing.F) {
	challenge, top := stream.Challenge{Relay: key.Public()}, stream.TopBid{Time: time.UnixMilli(1), Value: auction.Wei(2)}
	var all []byte
	for _, record := range []stream.Record{
		challenge.Record(),
		challenge.Sign(key).Record(),
		stream.Answer{Code: auction.Malformed, Detail: "cut short"}.Record(1),
		stream.MissingRecord(2, []int{0, payload.MaxPieces - 1}),
		stream.Auction{ParentRoot: auction.Hash{1}}.Record(),
		stream.LeadRecord(time.Second),
		{Kind: stream.KindTop, Body: top.Bytes()},
	} {
		f.Add(record.Append(nil))
		all = record.Append(all)
	}
	f.Add(all)
	f.Add(all[:len(all)-1])
	f.Fuzz(func(t *testing.T, message []byte) {
		var again []byte
		for record, err := range stream.Records(message) {
			if err != nil {
				require.Less(t, len(again), len(message))
				return
			}
			again = record.Append(again)
			requireBodyRoundTrips(t, record.Body)
		}
		require.Equal(t, string(message), string(again))
	})
}

func requireBodyRoundTrips(t *testing.T, body []byte) {
	t.Helper()
	if offer, err := stream.ParseTransactionsOffer(body); err == nil {
		require.Equal(t, body, offer.Record().Body)
	}
	require.True(t, bytes.HasPrefix(body, stream.SplitBid(body).SignedTrace))
	if lead, err := stream.ParseLead(body); err == nil && !bytes.Equal(body, []byte{0, 0}) {
		require.Equal(t, body, stream.LeadRecord(lead).Body)
	}
	if named, err := stream.ParseAuction(body); err == nil {
		require.Equal(t, body, named.Record().Body)
	}
	if challenge, err := stream.ParseChallenge(body); err == nil {
		require.Equal(t, body, challenge.Record().Body)
	}
	if hello, err := stream.ParseHello(body); err == nil {
		flags := len(body) - 1 // Unknown flags are ignored.
		require.Equal(t, body[:flags], hello.Record().Body[:flags])
	}
	if top, err := stream.ParseTopBid(body); err == nil {
		require.Equal(t, body, top.Bytes())
	}
	if positions, err := stream.ParseMissing(body); err == nil {
		require.Equal(t, body, stream.MissingRecord(0, positions).Body)
	}
	if answer, err := stream.ParseAnswer(body); err == nil {
		require.True(t, bytes.HasPrefix(append(slices.Clone(body), ' '), answer.Record(0).Body))
	}
}

func FuzzUpload(f *testing.F) {
	f.Add([]byte("\x01\x00\x00\x00" + "\x02\x00\x00\x00hi"))
	f.Add(append([]byte("\x02\x00\x00\x00"+"\x00\x00\x00\x00"+"\xff\xff\xff\xff"), make([]byte, 32)...))
	f.Add([]byte("\x01\x00\x00\x00" + "\x00\x00\xe0\x00 cut short"))
	f.Add(append([]byte("\x02\x00\x00\x00"+"\x02\x00\x00\x80"), make([]byte, 32)...))
	f.Fuzz(func(t *testing.T, upload []byte) {
		pieces, err := stream.ReadUpload(bytes.NewReader(upload), nil)
		if err != nil {
			return
		}
		var again bytes.Buffer
		position := -1
		require.NoError(t, stream.WriteUpload(&again, pieces, func(name auction.Hash) bool {
			position++
			data := pieces[position].Data
			require.True(t, data == nil || name == sha256.Sum256(data))
			return data == nil
		}))
		hasRun := slices.ContainsFunc(pieces, func(p payload.Piece) bool { return [16]byte(p.Name[16:]) == [16]byte{} })
		require.True(t, hasRun || bytes.HasPrefix(upload, again.Bytes()))
		require.Equal(t, upload[:4], again.Bytes()[:4], "the count")
		reread, err := stream.ReadUpload(&again, nil)
		require.NoError(t, err)
		require.Equal(t, pieces, reread)
	})
}

func TestSkippedPiecesInARowTakeHalfANameEach(t *testing.T) {
	var pieces payload.Payload
	for i := range byte(6) {
		pieces = append(pieces, payload.NewPiece([]byte{i}))
	}
	var upload bytes.Buffer
	require.NoError(t, stream.WriteUploadInRuns(&upload, pieces, func(name auction.Hash) bool { return name != pieces[2].Name }))
	require.Equal(t, 4+(4+2*16)+(4+1)+(4+3*16), upload.Len())
	read, err := stream.ReadUpload(bytes.NewReader(upload.Bytes()), nil)
	require.NoError(t, err)
	require.Len(t, read, len(pieces))
	for i, piece := range read {
		require.True(t, pieces[i].AnswersTo(piece.Name))
		require.False(t, pieces[(i+1)%6].AnswersTo(piece.Name))
		require.Equal(t, i == 2, piece.Data != nil)
	}
	upload.Bytes()[0]--
	_, err = stream.ReadUpload(&upload, nil)
	require.Error(t, err, "a run past the count")
}

func FuzzPermit(f *testing.F) {
	now := time.Unix(1_700_000_000, 0)
	f.Add(stream.SignPermit(key, 7, auction.Hash{1}, now))
	f.Add("Tollgate 0x")
	f.Fuzz(func(t *testing.T, header string) {
		if builder, err := stream.CheckPermit(header, 7, auction.Hash{1}, now); err == nil {
			require.Equal(t, key.Public(), builder)
		}
	})
}

func TestAGatewayAsksForVerdictsOnlyInTheNameOfTheBuilderThatAuthorizedIt(t *testing.T) {
	builder, gateway, thief, now := ethtest.Builder(0), ethtest.Builder(1), ethtest.Builder(2), time.Unix(1e9, 0)
	check := func(permit string) (auction.PublicKey, error) {
		who, _, err := stream.CheckVerdictsPermit(permit, 7, auction.Hash{1}, now)
		return who, err
	}
	given, forged := stream.Authorize(builder, gateway.Public(), 0), stream.Authorize(thief, thief.Public(), 0)
	forged.Builder = builder.Public()
	who, err := check(stream.SignVerdictsPermit(gateway, &given, 7, auction.Hash{1}, now))
	require.NoError(t, err)
	require.Equal(t, builder.Public(), who)
	for name, permit := range map[string]string{
		"another's authorization": stream.SignVerdictsPermit(thief, &given, 7, auction.Hash{1}, now),
		"a forged one":            stream.SignVerdictsPermit(thief, &forged, 7, auction.Hash{1}, now),
		"another block":           stream.SignVerdictsPermit(gateway, &given, 7, auction.Hash{2}, now),
	} {
		_, err := check(permit)
		require.Error(t, err, name)
	}
	_, err = stream.CheckPermit(stream.SignVerdictsPermit(builder, nil, 7, auction.Hash{1}, now), 7, auction.Hash{1}, now)
	require.Error(t, err, "it reads no payload back")
}

func FuzzVerdictsPermit(f *testing.F) {
	builder, gateway, now := ethtest.Builder(0), ethtest.Builder(1), time.Unix(1e9, 0)
	f.Add(stream.SignVerdictsPermit(gateway, new(stream.Authorize(builder, gateway.Public(), 0)), 7, auction.Hash{1}, now))
	f.Fuzz(func(t *testing.T, header string) {
		if who, given, err := stream.CheckVerdictsPermit(header, 7, auction.Hash{1}, now); err == nil && given != nil {
			require.Equal(t, builder.Public(), who)
		} else if err == nil {
			require.Equal(t, gateway.Public(), who)
		}
	})
}

// trickle gives a few bytes at a time, and calls waiting first with how many it has given.
type trickle struct {
	encoded     []byte
	given, step int
	waiting     func(given int)
}

func (r *trickle) Read(into []byte) (int, error) {
	if r.waiting(r.given); r.given == len(r.encoded) {
		return 0, io.EOF
	}
	n := copy(into, r.encoded[r.given:min(r.given+r.step, len(r.encoded))])
	r.given += n
	return n, nil
}

func TestNoWholePieceWaitsForMoreOfItsUpload(t *testing.T) {
	var pieces payload.Payload
	ends := []int{4}
	for i, size := range slices.Repeat([]int{0, 1, 500, 500, payload.RunBytes, 3, 137_264}, 3) {
		pieces, ends = append(pieces, payload.NewPiece(bytes.Repeat([]byte{byte(i)}, size))), append(ends, ends[i]+4+size)
	}
	var encoded bytes.Buffer
	require.NoError(t, stream.WriteUpload(&encoded, pieces, func(auction.Hash) bool { return false }))
	for _, step := range []int{503, 9000, stream.ChunkBytes, 1 << 20} {
		var arrived payload.Payload
		read, err := stream.ReadUpload(&trickle{encoded: encoded.Bytes(), step: step, waiting: func(given int) {
			whole, _ := slices.BinarySearch(ends[1:], given+1)
			require.Len(t, arrived, whole)
		}}, func(piece payload.Piece) { arrived = append(arrived, piece) })
		require.NoError(t, err)
		require.Equal(t, pieces.Root(), read.Root())
		require.Equal(t, read, arrived)
	}
}

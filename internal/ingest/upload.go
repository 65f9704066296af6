package ingest

import (
	"context"
	"io"

	"github.com/tollgate-relay/tollgate/internal/chain/submission"
	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/ingest/stream"
	"github.com/tollgate-relay/tollgate/internal/payload"
	"github.com/tollgate-relay/tollgate/internal/payload/courier"
	"github.com/tollgate-relay/tollgate/internal/web"
)

// fetch gets a bid's payload over the stream. It takes one round trip, or two
// if the builder skips a piece that the relay has dropped.
func (s *session) fetch(ctx context.Context, id uint64, slot auction.Slot, arrived func(payload.Piece)) (payload.Payload, error) {
	ctx, cancel := context.WithTimeout(ctx, web.BodyTimeout)
	defer cancel()
	fork, err := s.api.backend.Network().ForkAt(slot)
	if err != nil {
		return nil, err
	}
	pieces, err := s.ask(ctx, slot, stream.Record{Kind: stream.KindAsk, ID: id, Body: []byte(fork.String())}, arrived)
	if err != nil {
		return nil, err
	}
	if missing := s.complete(slot, pieces); missing != nil {
		if err := s.fetchMissing(ctx, id, slot, pieces, missing, arrived); err != nil {
			return nil, err
		}
	}
	if pieces.IsDelta() && !s.listed {
		return nil, auction.Refuse(auction.BadPayload, "only listed builders may send deltas")
	}
	// Naming one piece many times can make a small upload a large payload.
	return pieces, submission.CheckSize(pieces)
}

func (s *session) complete(slot auction.Slot, pieces payload.Payload) (missing []int) {
	use := s.api.backend.UsePieces
	if !s.listed {
		use = s.api.useStrangersPieces
	}
	use(func(table *courier.Table) { missing = table.Complete(slot, s.builder, pieces) })
	return missing
}

// useStrangersPieces lends the table of what unlisted builders have uploaded. In the relay's own, their
// unchecked bytes would push out the bids that are being replicated, and hold up every transfer.
func (a *API) useStrangersPieces(use func(*courier.Table)) {
	a.mu.Lock()
	defer a.mu.Unlock()
	use(a.strangersPieces)
}

func (s *session) fetchMissing(ctx context.Context, id uint64, slot auction.Slot, pieces payload.Payload, missing []int, arrived func(payload.Piece)) error {
	resent, err := s.ask(ctx, slot, stream.MissingRecord(id, missing), arrived)
	if err != nil {
		return err
	}
	if len(resent) != len(missing) {
		return auction.Refuse(auction.BadPayload, "asked for %d pieces and got %d", len(missing), len(resent))
	}
	s.complete(slot, resent)
	for i, position := range missing {
		if resent[i].Data == nil || !resent[i].AnswersTo(pieces[position].Name) {
			return auction.Refuse(auction.BadPayload, "piece %d is not the one that the upload named", position)
		}
		pieces[position] = resent[i]
	}
	return nil
}

// ask sends a request and decodes the upload that answers it as its chunks arrive.
func (s *session) ask(ctx context.Context, slot auction.Slot, request stream.Record, arrived func(payload.Piece)) (payload.Payload, error) {
	reader, writer := io.Pipe()
	defer reader.Close()
	s.expect(request.ID, writer)
	defer s.forget(request.ID)
	stop := context.AfterFunc(ctx, func() {
		writer.CloseWithError(auction.Refuse(auction.UploadTimedOut, "the upload did not arrive in time"))
	})
	defer stop()

	from := s.api.claimForSlot(s.api.uploaded, s.source, slot).Meter(reader)
	if !s.listed {
		memory := s.api.bidMemory.Claim(s.sender, func(refusal error) { writer.CloseWithError(refusal) })
		defer memory.Release()
		from = memory.Meter(from)
	}
	s.send(request)
	return stream.ReadUpload(from, arrived)
}

func (s *session) expect(id uint64, upload *io.PipeWriter) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.uploads[id] = upload
}

func (s *session) forget(id uint64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	delete(s.uploads, id)
}

// upload returns where a bid's chunks go, or nil if none are wanted.
func (s *session) upload(id uint64) *io.PipeWriter {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.uploads[id]
}

package chain

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"io"
	"net/http"
	"time"

	"github.com/tollgate-relay/tollgate/internal/chain/eth"
	"github.com/tollgate-relay/tollgate/internal/chain/eth/ethtest"
	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/lab/history"
)

// publishEnvelope takes SSZ with the blobs included.
func (s *Server) publishEnvelope(w http.ResponseWriter, r *http.Request) {
	body, err := io.ReadAll(http.MaxBytesReader(w, r.Body, maxRequestSize))
	arrived := history.Now()
	var envelope *ethtest.Envelope
	fork, _ := eth.ParseFork(r.Header.Get("Eth-Consensus-Version"))
	if err == nil {
		envelope, err = ethtest.ParseEnvelope(fork, body)
	}
	if err != nil || r.Header.Get("Eth-Blob-Data-Included") != "true" || fork != s.plan.forkAt(auction.Slot(envelope.Message().Payload.SlotNumber)) {
		writeError(w, http.StatusBadRequest, "cannot decode the envelope")
		return
	}
	message := envelope.Message()
	votes := s.votesFor(auction.Hash(message.BeaconBlockRoot))
	err = s.importEnvelope(envelope, sha256.Sum256(body), r.URL.Query().Get("broadcast_validation") == "consensus_and_equivocation")
	name := history.Block{Slot: message.Payload.SlotNumber, BlockHash: history.Hash(message.Payload.BlockHash), Root: history.Hash(message.BeaconBlockRoot)}
	s.recordPublication(history.Publication{At: arrived, Block: name, Content: history.ContentOf(envelope.Blobs, envelope.KZGProofs), Votes: votes}, err)
	s.recordLeaf(envelope.PQSignature, auction.Slot(name.Slot), true, envelope.Root)
	s.answerPublisher(w, err, s.habits().knownEnvelope, s.habits().badEnvelope)
}

func (s *Server) importEnvelope(envelope *ethtest.Envelope, digest auction.Hash, checkEquivocation bool) error {
	s.mu.Lock()
	b := s.imported[auction.Hash(envelope.Message().BeaconBlockRoot)]
	s.mu.Unlock()
	if b == nil {
		return errors.New("the envelope's block has not been seen")
	}
	failure := s.plan.checked.once(digest, func() error { return s.plan.checkEnvelope(envelope, b) })
	if failure != nil && !errors.Is(failure, errInvalidPayload) {
		return failure
	}

	s.mu.Lock()
	defer s.mu.Unlock()
	switch habits := s.habits(); {
	case b.seen != nil && failure != nil && habits.knownEnvelope == success:
		return failure // it runs each copy
	case b.seen != nil:
		return errors.Join(errDuplicate, failure)
	case checkEquivocation && !habits.gossipOnly && s.equivocated[proposal{b.parent.Attributes.Slot, b.parent.Attributes.ProposerIndex}]:
		return errEquivocation
	case failure == nil:
		b.envelope = envelope
	}
	b.seen, b.seenAt = envelope, time.Now()
	return failure
}

func (p *Plan) checkEnvelope(envelope *ethtest.Envelope, b *importedBlock) error {
	if err := envelope.Check(p.network, b.BeaconBlock, b.parent.Attributes, p.BuilderKeys(b.parent.Attributes.Slot)[uint64(b.Bid().Message.BuilderIndex)]); err != nil {
		return err
	}
	if bytes.HasPrefix(envelope.Message().Payload.ExtraData, []byte(InvalidExtraData)) {
		return errInvalidPayload
	}
	return checkBlobs(b.Fork(), b.Bid().Message.BlobKZGCommitments, envelope.Blobs, envelope.KZGProofs)
}

// getEnvelope answers in SSZ.
func (s *Server) getEnvelope(w http.ResponseWriter, r *http.Request) {
	root, _ := eth.ParseHash(r.PathValue("id"))
	s.mu.Lock()
	defer s.mu.Unlock()
	if b := s.imported[root]; b == nil || b.envelope == nil && (!s.habits().hasty || time.Since(b.seenAt) > s.executionTime()) {
		writeError(w, http.StatusNotFound, "envelope not found")
	} else {
		w.Header().Set("Content-Type", sszType)
		_, _ = w.Write(ethtest.Encode(b.seen.Signed, true))
	}
}

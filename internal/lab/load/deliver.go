package load

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"sync/atomic"
	"time"

	"github.com/tollgate-relay/tollgate/internal/base/wait"
	"github.com/tollgate-relay/tollgate/internal/chain/builderapi"
	"github.com/tollgate-relay/tollgate/internal/chain/eth"
	"github.com/tollgate-relay/tollgate/internal/chain/eth/ethtest"
	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/lab/history"
)

// As in mev-boost.
const (
	payloadTimeout  = 4 * time.Second
	payloadAttempts = 5
)

// payloadPatience is how long the proposer waits for a relay before asking others too.
const payloadPatience = 150 * time.Millisecond

// block is an ethtest.SignedBlock, or from Gloas on an ethtest.BeaconBlock.
type block interface {
	Sign(*eth.Network, *eth.SecretKey)
	Root() auction.Hash
	SSZ() []byte
	JSON() []byte
}

type signedBlock struct {
	block
	name history.Block
	body []byte
}

// deliver hands a signed block to relays until one takes it.
func (p *proposal) deliver(ctx context.Context, block *signedBlock, relays []int) {
	if p.chainOnly {
		return
	}
	together := 1
	if p.several {
		together = max(min(severalRelays, len(relays)-1), 1)
	}
	// Retries go on beside the search for another relay, until any relay succeeds.
	var delivered atomic.Bool
	attempt := func(relay int) bool {
		ok := p.unblind(ctx, block, p.config.Relays[relay])
		delivered.CompareAndSwap(false, ok)
		return ok
	}
	firstSuccess(&p.calls, relays, together, payloadPatience, func(relay int) (struct{}, bool) {
		if delivered.Load() || attempt(relay) {
			return struct{}{}, true
		}
		p.calls.Go(func() {
			for tries := 1; tries < payloadAttempts && wait.For(ctx, retryPause) && !delivered.Load(); tries++ {
				attempt(relay)
			}
		})
		return struct{}{}, false
	})
}

// unblind makes and records one attempt, and reports whether it succeeded.
func (p *proposal) unblind(ctx context.Context, block *signedBlock, relay Relay) bool {
	fork, err := p.chain.Network().ForkAt(p.slot)
	if err != nil {
		return false
	}
	path, success := "/eth/v1/builder/blinded_blocks", http.StatusOK
	if fork >= eth.Gloas {
		path, success = "/eth/v1/builder/beacon_blocks", http.StatusAccepted
	} else if p.v2 {
		path, success = "/eth/v2/builder/blinded_blocks", http.StatusAccepted
	}
	record := history.Delivery{Block: block.name, Reveal: success == http.StatusOK}
	answer := exchange(ctx, p.client.http, request{
		relay:   relay,
		path:    path,
		header:  http.Header{"Content-Type": {mediaType(!p.json)}, "Accept": {accept(!p.json)}, versionHeader: {fork.String()}},
		body:    bytes.NewReader(block.body),
		timeout: payloadTimeout,
	}, &record.Call, success)
	if answer != nil && record.Reveal {
		contents, err := parsePayload(answer, fork)
		if err == nil {
			record.Returned = history.Hash(contents.ExecutionPayload.BlockHash)
			record.Content = history.ContentOf(contents.BlobsBundle.Blobs, contents.BlobsBundle.Proofs)
			err = block.checkPayload(contents, fork)
		}
		if err != nil {
			reject(&record.Call, err)
		}
	}
	p.config.Recorder.Record(&record)
	return record.Outcome == history.OK
}

func parsePayload(answer *reply, fork eth.Fork) (*builderapi.ExecutionPayloadAndBlobsBundle, error) {
	contents := new(builderapi.ExecutionPayloadAndBlobsBundle)
	if got := answer.header.Get(versionHeader); got != fork.String() {
		return nil, fmt.Errorf("the payload's version is %q, not %s", got, fork)
	}
	return contents, ethtest.DecodeReply(answer.body, answer.isSSZ(), contents)
}

// checkPayload makes mev-boost's checks, and also hashes the whole payload.
func (b *signedBlock) checkPayload(contents *builderapi.ExecutionPayloadAndBlobsBundle, fork eth.Fork) error {
	const cellProofsPerBlob = 128
	signed, bundle := b.block.(ethtest.SignedBlock).Message.Body, contents.BlobsBundle
	blobs := len(signed.BlobKZGCommitments)
	proofs := blobs
	if fork != eth.Electra {
		proofs *= cellProofsPerBlob
	}
	got, gotErr := contents.ExecutionPayload.HashTreeRoot()
	want, wantErr := signed.ExecutionPayloadHeader.HashTreeRoot()
	switch {
	case gotErr != nil || wantErr != nil:
		return errors.Join(gotErr, wantErr)
	case got != want:
		return errors.New("the payload is not the one whose header was signed")
	case !slices.Equal(bundle.Commitments, signed.BlobKZGCommitments):
		return errors.New("the blob commitments are not those that were signed")
	case len(bundle.Blobs) != blobs || len(bundle.Proofs) != proofs:
		return fmt.Errorf("%d commitments came with %d blobs and %d proofs", blobs, len(bundle.Blobs), len(bundle.Proofs))
	}
	return nil
}

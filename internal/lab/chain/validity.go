package chain

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"slices"
	"strings"
	"sync"
	"time"

	apifulu "github.com/attestantio/go-eth2-client/api/v1/fulu"
	"github.com/attestantio/go-eth2-client/spec/deneb"
	"github.com/attestantio/go-eth2-client/spec/electra"
	goethkzg "github.com/crate-crypto/go-eth-kzg"

	"github.com/tollgate-relay/tollgate/internal/chain/eth"
	"github.com/tollgate-relay/tollgate/internal/chain/eth/ethtest"
	"github.com/tollgate-relay/tollgate/internal/core/auction"
)

// InvalidGraffiti at the start of a block's graffiti stands for a flaw that only
// a beacon node can find, such as a wrong state root.
const InvalidGraffiti = "invalid"

var (
	errUnknownParent  = errors.New("unknown parent")
	errInvalidPayload = errors.New("Invalid block: ExecutionPayloadError(RejectedByExecutionEngine)") //nolint:staticcheck // Lighthouse's words
)

const (
	sszType = "application/octet-stream"
	// clockDisparity is how long before its slot a block may arrive.
	clockDisparity = 500 * time.Millisecond
	// sampledCells of each blob are verified. A cell of the blob's extension
	// depends on all of it, and this costs a small part of verifying every cell.
	sampledCells = 4
)

var kzg = sync.OnceValues(goethkzg.NewContext4096Secure)

// LoadProofLibrary returns once a Server could check a blob at once. That takes two
// seconds, and many times as long with the race detector.
func LoadProofLibrary() { _, _ = kzg() }

// blockContents is a published block and the fork that its sender named.
type blockContents struct {
	*ethtest.Published
	fork eth.Fork
}

func readContents(header http.Header, body []byte) (*blockContents, error) {
	fork, err := eth.ParseFork(header.Get("Eth-Consensus-Version"))
	if err == nil && !strings.HasPrefix(header.Get("Content-Type"), sszType) {
		var contents apifulu.SignedBlockContents // Electra's JSON is the same
		if err = json.Unmarshal(body, &contents); err == nil {
			body, err = contents.MarshalSSZ()
		}
	}
	if err != nil {
		return nil, err
	}
	published, err := ethtest.ParsePublished(body)
	return &blockContents{published, fork}, err
}

func (c *blockContents) body() *electra.BeaconBlockBody { return c.Contents.SignedBlock.Message.Body }

// checkTiming makes the checks that depend on more than the block's bytes.
func (p *Plan) checkTiming(slot auction.Slot, named eth.Fork) error {
	if slot > p.network.SlotAt(time.Now().Add(clockDisparity)) {
		return fmt.Errorf("slot %d is in the future", slot)
	}
	if fork, _ := p.network.ForkAt(slot); fork != named {
		return fmt.Errorf("slot %d is in fork %s, not %s", slot, fork, named)
	}
	return nil
}

func (p *Plan) checkBlock(c *blockContents) error {
	parent, known := p.Slot(c.Slot).Parent(c.ParentHash)
	if !known || parent.Attributes.ParentRoot != c.ParentRoot {
		return errUnknownParent
	}
	if err := c.Check(p.network, parent.Attributes); err != nil {
		return err
	}
	if bytes.HasPrefix(c.body().Graffiti[:], []byte(InvalidGraffiti)) {
		return errors.New("invalid state root")
	}
	if bytes.HasPrefix(c.body().ExecutionPayload.ExtraData, []byte(InvalidExtraData)) {
		return errInvalidPayload
	}
	return checkBlobs(c.fork, c.body().BlobKZGCommitments, c.Contents.Blobs, c.Contents.KZGProofs)
}

func checkBlobs(fork eth.Fork, commitments []deneb.KZGCommitment, blobs []deneb.Blob, proofs []deneb.KZGProof) error {
	proofsPerBlob, verify := goethkzg.CellsPerExtBlob, verifyCells
	if fork == eth.Electra {
		proofsPerBlob, verify = 1, verifyBlob
	}
	problems := make([]error, len(commitments))
	var verifying sync.WaitGroup
	for i, commitment := range commitments {
		verifying.Go(func() {
			ctx, err := kzg()
			if err == nil {
				err = verify(ctx, (*goethkzg.Blob)(&blobs[i]), goethkzg.KZGCommitment(commitment), proofs[i*proofsPerBlob:])
			}
			if err != nil {
				problems[i] = fmt.Errorf("blob %d does not match its commitment: %w", i, err)
			}
		})
	}
	verifying.Wait()
	return errors.Join(problems...)
}

func verifyBlob(ctx *goethkzg.Context, blob *goethkzg.Blob, commitment goethkzg.KZGCommitment, proofs []deneb.KZGProof) error {
	return ctx.VerifyBlobKZGProof(blob, commitment, goethkzg.KZGProof(proofs[0]))
}

func verifyCells(ctx *goethkzg.Context, blob *goethkzg.Blob, commitment goethkzg.KZGCommitment, proofs []deneb.KZGProof) error {
	all, err := ctx.ComputeCells(blob, 1)
	if err != nil {
		return err
	}
	const extension = goethkzg.CellsPerExtBlob / 2
	var (
		indices []uint64
		cells   []*goethkzg.Cell
		sampled []goethkzg.KZGProof
	)
	for _, i := range rand.Perm(extension)[:sampledCells] {
		indices = append(indices, uint64(extension+i))
		cells = append(cells, all[extension+i])
		sampled = append(sampled, goethkzg.KZGProof(proofs[extension+i]))
	}
	return ctx.VerifyCellKZGProofBatch(slices.Repeat([]goethkzg.KZGCommitment{commitment}, sampledCells), indices, cells, sampled)
}

package eth

import (
	"crypto/sha256"
	"runtime"
	"slices"
	"sync"

	goethkzg "github.com/crate-crypto/go-eth-kzg"
	"github.com/ethereum/go-ethereum/common"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/singleflight"

	"github.com/tollgate-relay/tollgate/internal/payload"
	"github.com/tollgate-relay/tollgate/internal/protocol/auction"
)

// rememberedBlobs is far above the few dozen that a slot brings.
const rememberedBlobs = 4096

// kzgContext takes seconds to load, so a process does it once.
var kzgContext = sync.OnceValues(goethkzg.NewContext4096Secure)

// blobChecker verifies each distinct blob once, however many bids wait for it.
type blobChecker struct {
	verify   func(Fork, blobPiece) error
	valid    *memo[struct{}]
	inFlight singleflight.Group
}

func newBlobChecker(verify func(Fork, blobPiece) error) *blobChecker {
	return &blobChecker{verify: verify, valid: newMemo[struct{}](rememberedBlobs)}
}

// check makes sure that blobs are the ones that the transactions name, with valid proofs.
func (c *blobChecker) check(fork Fork, slot auction.Slot, blobs []payload.Piece, versionedHashes []common.Hash) error {
	if len(blobs) != len(versionedHashes) {
		return auction.Refuse(auction.BadPayload, "transactions name %d blobs, but the bundle has %d", len(versionedHashes), len(blobs))
	}
	for i, blob := range blobs {
		if VersionedHash(blobPiece(blob.Data).commitment()) != auction.Hash(versionedHashes[i]) {
			return auction.Refuse(auction.BadPayload, "commitment %d does not match its transaction's versioned hash", i)
		}
	}
	var group errgroup.Group
	group.SetLimit(runtime.GOMAXPROCS(0))
	for i, blob := range blobs {
		if _, known := c.valid.get(blob.Name); known {
			continue
		}
		group.Go(func() error {
			if err := c.verifyOnce(fork, slot, blob); err != nil {
				return auction.Refuse(auction.BadPayload, "invalid KZG proof for blob %d: %v", i, err)
			}
			return nil
		})
	}
	return group.Wait()
}

func (c *blobChecker) verifyOnce(fork Fork, slot auction.Slot, blob payload.Piece) error {
	_, err, _ := c.inFlight.Do(string(blob.Name[:]), func() (any, error) {
		// Another bid, or a peer, may have got there while this one queued.
		if _, known := c.valid.get(blob.Name); !known {
			if err := c.verify(fork, blob.Data); err != nil {
				return nil, err
			}
			c.valid.put(blob.Name, struct{}{}, slot)
		}
		return struct{}{}, nil
	})
	return err
}

// VersionedHash is the name by which a transaction refers to a blob's commitment.
func VersionedHash(commitment []byte) auction.Hash {
	const kzgVersion = 1
	hash := sha256.Sum256(commitment)
	hash[0] = kzgVersion
	return hash
}

func verifyBlob(fork Fork, piece blobPiece) error {
	kzg, err := kzgContext()
	if err != nil {
		return err
	}
	blob, commitment := (*goethkzg.Blob)(piece.blob()), goethkzg.KZGCommitment(piece.commitment())
	if fork == Electra {
		return kzg.VerifyBlobKZGProof(blob, commitment, goethkzg.KZGProof(piece.proofs()))
	}
	cells, err := kzg.ComputeCells(blob, 1)
	if err != nil {
		return err
	}
	indices, proofs := make([]uint64, len(cells)), make([]goethkzg.KZGProof, len(cells))
	for i := range cells {
		indices[i], proofs[i] = uint64(i), goethkzg.KZGProof(piece.proofs()[i*pointSize:])
	}
	return kzg.VerifyCellKZGProofBatch(slices.Repeat([]goethkzg.KZGCommitment{commitment}, len(cells)), indices, cells[:], proofs)
}

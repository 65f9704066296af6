package eth

import (
	"crypto/sha256"
	"errors"

	"github.com/ethereum/go-ethereum/common"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/singleflight"

	"github.com/tollgate-relay/tollgate/internal/base/guard"
	"github.com/tollgate-relay/tollgate/internal/chain/kzg"
	"github.com/tollgate-relay/tollgate/internal/chain/submission"
	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/payload"
)

// rememberedBlobs is far above the few dozen that a slot brings.
const rememberedBlobs = 4096

// BlobsUnchecked refuses a bid whose blobs could not be checked in time.
var BlobsUnchecked = auction.Refuse(auction.Unavailable, "%v", kzg.ErrNoTime)

// BlobHelper has a trusted machine run CheckBlob. If it returns false for whatever reason, the blob is checked here.
type BlobHelper func(slot auction.Slot, blob payload.Piece) (valid bool)

type blobVerifier func(fork Fork, builder auction.PublicKey, piece submission.BlobPiece) error

// blobChecker verifies each distinct blob once for each owner, however many bids wait for it.
type blobChecker struct {
	verify blobVerifier
	// valid has the slot in which each blob was last seen.
	valid    *memo[auction.Slot]
	inFlight singleflight.Group
}

func newBlobChecker(verify blobVerifier) *blobChecker {
	return &blobChecker{verify: verify, valid: newMemo[auction.Slot](rememberedBlobs)}
}

func (c *blobChecker) isNew(slot auction.Slot, blob payload.Piece) bool {
	seen, known := c.valid.get(blob.Alias())
	return !known || seen != slot
}

// NewBlobs are those of a bid's blobs whose proofs have yet to be checked, by their place in its bundle.
type NewBlobs map[int]payload.Piece

// match makes sure that blobs are the ones that the transactions name.
func (c *blobChecker) match(slot auction.Slot, blobs []payload.Piece, versionedHashes []common.Hash) (NewBlobs, error) {
	if len(blobs) != len(versionedHashes) {
		return nil, auction.Refuse(auction.BadPayload, "transactions name %d blobs, but the bundle has %d", len(versionedHashes), len(blobs))
	}
	unproven := NewBlobs{}
	for i, blob := range blobs {
		if VersionedHash(submission.BlobPiece(blob.Data).Commitment()) != auction.Hash(versionedHashes[i]) {
			return nil, auction.Refuse(auction.BadPayload, "commitment %d does not match its transaction's versioned hash", i)
		}
		if c.isNew(slot, blob) {
			unproven[i] = blob
		}
	}
	return unproven, nil
}

func (c *blobChecker) prove(fork Fork, slot auction.Slot, builder auction.PublicKey, blobs NewBlobs, elsewhere BlobHelper) error {
	var group errgroup.Group
	for position, blob := range blobs {
		group.Go(guard.Func(func() error {
			if err := c.checkNew(fork, slot, builder, blob, elsewhere); errors.Is(err, kzg.ErrNoTime) || errors.Is(err, guard.ErrPanicked) {
				return BlobsUnchecked
			} else if err != nil {
				return auction.Refuse(auction.BadPayload, "invalid KZG proof for blob %d: %v", position, err)
			}
			return nil
		}))
	}
	return group.Wait()
}

// checkNew has a blob checked elsewhere or else here, once for each of its owners.
func (c *blobChecker) checkNew(fork Fork, slot auction.Slot, builder auction.PublicKey, blob payload.Piece, elsewhere BlobHelper) error {
	_, err, _ := c.inFlight.Do("new "+blob.Alias().String(), func() (any, error) {
		if c.isNew(slot, blob) && (elsewhere == nil || !elsewhere(slot, blob)) {
			return nil, c.verifyOnce(fork, slot, builder, blob)
		}
		c.valid.put(blob.Alias(), slot, slot)
		return nil, nil
	})
	return err
}

func (c *blobChecker) verifyOnce(fork Fork, slot auction.Slot, builder auction.PublicKey, blob payload.Piece) error {
	_, err, _ := c.inFlight.Do(blob.Alias().String(), func() (any, error) {
		// Another bid, or a peer, may have got there while this one queued.
		if _, known := c.valid.get(blob.Alias()); !known {
			if err := c.verify(fork, builder, blob.Data); err != nil {
				return nil, err
			}
		}
		c.valid.put(blob.Alias(), slot, slot)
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

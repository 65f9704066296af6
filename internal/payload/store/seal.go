package store

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"math"
	"math/rand/v2"
	"slices"

	"github.com/cockroachdb/pebble/v2"
	"github.com/fxamacker/cbor/v2"
	"golang.org/x/sync/errgroup"

	"github.com/tollgate-relay/tollgate/internal/base/kv"
	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/core/repair"
)

// These bound the time that one call of Seals takes.
const (
	maxSeals     = 256
	maxBidsRead  = 32_768
	probesAtOnce = 8
)

// seal sums up a range's valid bids, so that an audit need not read their entries. Each change to a range gives it
// a new random stamp in the same batch, and a seal counts only with the stamp that was read before its entries were.
type seal struct {
	_     struct{} `cbor:",toarray"`
	Stamp []byte
	Bids  uint32
	Sum   [4]uint64
	Packs []packEnd
}

// packEnd is how much of a pack its valid bids use.
type packEnd struct {
	_    struct{} `cbor:",toarray"`
	Slot auction.Slot
	ID   uint64
	End  uint32
}

func restamp(batch *pebble.Batch, slot auction.Slot) {
	_ = batch.Set(keyOf(stampPrefix, repair.RangeWidth.Of(slot).First), binary.BigEndian.AppendUint64(nil, rand.Uint64()), nil) // only an indexed batch can fail
}

// Summary is what the disk has of some ranges, from slot Floor up.
type Summary struct {
	// Seals leaves out the ranges that have no bids.
	Seals  []repair.Seal
	Proofs []auction.Hash
	Floor  auction.Slot
}

// Seals sums up whole ranges from the last down, and seals those that are new or have changed.
// Like Inventory, it does not take the index's word that a pack is there and whole.
func (s *Store) Seals(first, last auction.Slot) (Summary, error) {
	summary := Summary{Floor: first}
	var packs [][]packEnd
	err := s.index.Read(func(db *pebble.DB) error {
		for below, read := afterPrefix(keyOf(bidPrefix, last)), 0; first <= last; {
			slot, found, err := firstSlot(db, keyOf(bidPrefix, first), below, kv.Descending)
			if err != nil {
				return err
			}
			slots := repair.RangeWidth.Of(slot)
			if !found || slots.First < first {
				break
			} else if len(packs) == maxSeals || read >= maxBidsRead {
				summary.Floor = slots.Last + 1
				break
			}
			sealed, fresh, err := s.sealOf(db, slots, false)
			if err != nil {
				return err
			} else if fresh {
				read += int(sealed.Bids)
			}
			summary.Seals = append(summary.Seals, repair.Seal{First: slots.First, Digest: repair.Digest{Bids: sealed.Bids, Sum: sealed.Sum}})
			packs, below = append(packs, sealed.Packs), keyOf(bidPrefix, slots.First)
		}
		return kv.Scan(db, keyOf(proofPrefix, min(summary.Floor, last)), afterPrefix(keyOf(proofPrefix, last)), kv.Ascending, func(_, proof []byte) error {
			if len(proof) == len(auction.Hash{}) {
				summary.Proofs = append(summary.Proofs, auction.Hash(proof))
			}
			return nil
		})
	})
	if err != nil {
		return Summary{}, err
	}
	var probes errgroup.Group
	probes.SetLimit(probesAtOnce)
	for i := range packs {
		probes.Go(func() error {
			summary.Seals[i].Doubtful = slices.ContainsFunc(packs[i], s.doubts)
			return nil
		})
	}
	return summary, probes.Wait()
}

func (s *Store) doubts(p packEnd) bool {
	e := &entry{Bid: auction.Bid{Key: auction.Key{Slot: p.Slot}}, Place: place{Pack: p.ID}}
	return s.damage.isUnreadable(e) || s.reading(e, func(pack reader) error { return pack.reaches(p.End) }) != nil
}

// Reseal makes a range's seal anew from its entries, in case a release that keeps no stamps has changed them.
func (s *Store) Reseal(slot auction.Slot) error {
	return s.index.Read(func(db *pebble.DB) error {
		_, _, err := s.sealOf(db, repair.RangeWidth.Of(slot), true)
		return err
	})
}

func (s *Store) sealOf(db *pebble.DB, slots repair.Span, anew bool) (sealed seal, fresh bool, err error) {
	s.excising.RLock()
	defer s.excising.RUnlock()
	key := keyOf(sealPrefix, slots.First)
	stamp, noStamp := kv.Get(db, keyOf(stampPrefix, slots.First))
	kept, err := kv.Get(db, key)
	if err = errors.Join(err, noStamp); err != nil || !anew && cbor.Unmarshal(kept, &sealed) == nil && bytes.Equal(sealed.Stamp, stamp) {
		return sealed, false, err
	}
	var digest repair.Digest
	var packs []packEnd
	places := map[uint64]int{}
	err = kv.Scan(db, keyOf(bidPrefix, slots.First), afterPrefix(keyOf(bidPrefix, slots.Last)), kv.Ascending, func(key, value []byte) error {
		ref, _ := parseBidKey(key)
		e, err := parseEntry(bidPrefix, value)
		if err != nil {
			return err
		}
		at, known := places[e.Place.Pack]
		if !known {
			at, places[e.Place.Pack], packs = len(packs), len(packs), append(packs, packEnd{Slot: ref.Slot, ID: e.Place.Pack})
		}
		digest, packs[at].End = digest.Plus(repair.DigestOf(ref)), max(packs[at].End, e.Place.End)
		return nil
	})
	sealed = seal{Stamp: stamp, Bids: digest.Bids, Sum: digest.Sum, Packs: packs}
	if encoded, _ := cbor.Marshal(&sealed); err == nil && !bytes.Equal(encoded, kept) {
		_ = db.Set(key, encoded, pebble.NoSync) // or it is made again
		s.written.Raise()
	}
	return sealed, true, err
}

// excise drops whole tables, which no batch can restamp. So it first voids the seals up to a slot.
func (s *Store) excise(db *pebble.DB, keys pebble.KeyRange, last auction.Slot) error {
	s.excising.Lock()
	defer s.excising.Unlock()
	if err := db.DeleteRange(keyOf(sealPrefix, 0), afterPrefix(keyOf(sealPrefix, last)), pebble.Sync); err != nil {
		return err
	}
	return db.Excise(context.Background(), keys)
}

func (s *Store) dropTable(db *pebble.DB, keys pebble.KeyRange) error {
	return s.excise(db, keys, math.MaxUint64)
}

// KeepProof replaces a range's proof. It is synced within a second.
func (s *Store) KeepProof(proof repair.Proof) error {
	return s.set(keyOf(proofPrefix, proof.First), proof.Hash[:])
}

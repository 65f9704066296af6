package preferences

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/records/choice"
)

func newRecord(k kind, slot auction.Slot, name auction.PublicKey, address [20]byte, number uint64) []byte {
	return encode(k, slot, choice.Chosen(newEntry(name, address, number)))
}

func TestARecordOfFormatOneIsChosenAndKeepsItsBytes(t *testing.T) {
	stored := []byte{0: 1, 8: 5, 9: 7, 84: 60}
	replay := encode(paymentCap, 5, choice.Offer(newEntry(auction.PublicKey{7}, [20]byte{}, 99), 0).Begin())
	require.Equal(t, stored, merge(replay, stored))
	_, limit, _ := find(stored, 5, []byte{7})
	require.EqualValues(t, 60, limit)
	_, _, found := find(replay, 5, []byte{7})
	require.False(t, found, "an offer is not acted on")
}

func FuzzRecords(f *testing.F) {
	f.Add(newRecord(wishes, 5, auction.PublicKey{1}, [20]byte{}, 1), encode(wishes, 5, choice.Offer(make([]byte, entrySize), 1).Begin()))
	entry := append(make([]byte, fixedHeadSize), append([]byte{3, 1}, make([]byte, keySize)...)...)
	f.Add(encode(fixedTerms, 5, choice.Chosen(entry)), encode(fixedTerms, 5, choice.Offer(make([]byte, fixedHeadSize+2), 1).Begin()))
	f.Add(newDated(currentListKey, 1, nil), newDated(currentListKey, 2, entry))
	f.Fuzz(func(t *testing.T, a, b []byte) {
		key, ok := keyOf(a)
		if other, also := keyOf(b); ok && also && string(key) == string(other) {
			merged, ok := keyOf(merge(a, b))
			require.True(t, ok)
			require.Equal(t, key, merged)
		}
	})
}

func TestEachBranchHasItsOwnPreferences(t *testing.T) {
	proposer := auction.PublicKey{7, 47: 7}
	on := func(branch, recipient byte) []byte {
		return newRecord(wishes, 5, nameOf(proposer, auction.Hash{branch}), [20]byte{recipient}, 1)
	}
	canonical := nameOf(proposer, auction.Hash{1})
	recipient, _, _ := find(merge(on(1, 1), on(2, 9)), 5, canonical[:])
	require.Equal(t, [20]byte{1}, recipient)

	_, _, found := find(merge(on(2, 9), on(3, 8)), 5, proposer[:keySize/2])
	require.False(t, found, "other branches disagree")
	_, _, found = find(merge(on(2, 9), on(3, 9)), 5, proposer[:keySize/2])
	require.True(t, found, "they agree")
	_, _, found = find(newRecord(wishes, 5, proposer, [20]byte{9}, 1), 5, proposer[:keySize/2])
	require.True(t, found, "stored without a branch, by an earlier release")
}

func TestRecordsMergeAlikeInAnyOrder(t *testing.T) {
	records := [][]byte{newRecord(paymentCap, 5, auction.PublicKey{0}, [20]byte{}, 999)}
	for proposer := range byte(maxEntries + 3) {
		for _, limit := range []uint64{1, 256, 255} {
			records = append(records, newRecord(paymentCap, 5+ring, auction.PublicKey{proposer}, [20]byte{}, limit))
			records = append(records, encode(paymentCap, 5+ring, choice.Offer(newEntry(auction.PublicKey{proposer}, [20]byte{}, 2*limit), 1).Begin()))
		}
	}
	var first []byte
	for seed := range uint64(50) {
		order := rand.New(rand.NewPCG(seed, 0)).Perm(len(records))
		halves := [2][]byte{records[order[0]], records[order[1]]}
		for n, i := range order {
			halves[n%2] = merge(halves[n%2], records[i])
		}
		merged := merge(halves[0], halves[1])
		if first == nil {
			first = merged
		}
		require.Equal(t, first, merged)
	}

	require.Len(t, entriesOf(first, 5+ring), maxEntries)
	_, limit, _ := find(first, 5+ring, []byte{0})
	require.EqualValues(t, 256, limit)
	_, _, found := find(first, 5, []byte{0})
	require.False(t, found, "its place has gone to a later slot")
}

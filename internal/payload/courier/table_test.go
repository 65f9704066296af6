package courier

import (
	"bytes"
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/payload"
)

var alice, bob = auction.PublicKey{1}, auction.PublicKey{2}

func pieceOf(fill byte) payload.Piece { return payload.NewPiece(bytes.Repeat([]byte{fill}, 1000)) }

func (t *Table) skips(slot auction.Slot, builder auction.PublicKey, fill byte) bool {
	return t.Complete(slot, builder, payload.Payload{{Name: pieceOf(fill).Name}}) == nil
}

func TestABuilderMaySkipOnlyWhatItSentForTheSlot(t *testing.T) {
	table := NewTable(1 << 20)
	hers, his := payload.Payload{pieceOf(1)}, payload.Payload{pieceOf(1)}
	table.Complete(7, alice, hers)
	assert.True(t, table.skips(7, alice, 1))
	assert.False(t, table.skips(8, alice, 1))
	assert.False(t, table.skips(7, bob, 1))
	assert.False(t, table.Lend(7, bob, pieceOf(1).Name), "she did not send it ahead")
	table.Complete(7, bob, his)
	assert.Same(t, &hers[0].Data[0], &his[0].Data[0])

	table.Publish(7, pieceOf(2))
	assert.False(t, table.skips(8, bob, 2))
	assert.True(t, table.Lend(7, alice, pieceOf(2).Name))
	assert.True(t, table.skips(7, bob, 2))
}

func TestABuilderHearsOfThePublicBlobsThatItCouldSkip(t *testing.T) {
	table, early, late := NewTable(1<<20), pieceOf(1), pieceOf(2)
	table.Publish(7, early)
	table.Share(7, late.Name)
	assert.Equal(t, []auction.Hash{early.Name}, table.Lendable(7, bob), "the other's bytes have not come")
	table.Complete(7, alice, payload.Payload{late, pieceOf(3)})
	table.Age()
	assert.Equal(t, []auction.Hash{early.Name, late.Name}, table.Lendable(7, bob))
	assert.Empty(t, table.Lendable(8, bob))
	assert.True(t, table.skips(7, bob, 2))
	assert.Equal(t, []auction.Hash{early.Name}, table.Lendable(7, bob))
}

func TestWhatIsUsedOutlivesWhatIsNot(t *testing.T) {
	const limit = 10_000
	table := NewTable(limit)
	for fill := range byte(100) {
		table.Complete(7, alice, payload.Payload{pieceOf(fill)})
		assert.True(t, table.skips(7, alice, 0))
		assert.LessOrEqual(t, table.Bytes(), limit+2*(1000+recordBytes))
	}
	assert.False(t, table.skips(7, alice, 1))
	table.Age()
	table.Age()
	assert.Zero(t, table.Bytes())
}

func TestAnAuctionThatFitsLosesNoPieceHoweverFullTheTableWas(t *testing.T) {
	const each, room = 1000 + recordBytes + builderBytes, 200
	for earlier := range byte(room) {
		table := NewTable(room * each)
		for fill := range earlier {
			table.Complete(6, alice, payload.Payload{pieceOf(fill)})
		}
		for fill := range byte(room * 9 / 10) {
			table.Complete(7, alice, payload.Payload{pieceOf(fill)})
		}
		require.True(t, table.skips(7, alice, 0), "after %d pieces of the slot before", earlier)
	}
}

func TestAPayloadThatIsLookedUpAgainIsFoundAsTheTableNowIs(t *testing.T) {
	table, p, builder := NewTable(1<<20), numbered(manyKeys), auction.PublicKey{1}
	missing := func(slot auction.Slot) int {
		named := make(payload.Payload, len(p))
		for i := range p {
			named[i].Name = p[i].Name
		}
		return len(table.Complete(slot, builder, named))
	}
	table.Complete(7, builder, slices.Clone(p))
	require.Equal(t, len(p), missing(8), "in another slot")
	require.Zero(t, missing(7))
	table.Age()
	table.Age()
	require.Equal(t, len(p), missing(7), "once they are dropped")
}

package sales

import (
	"bytes"
	"encoding/binary"
	"encoding/json"
	"errors"
	"hash/crc32"
	"math"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/core/delivery"
	"github.com/tollgate-relay/tollgate/internal/core/message"
)

func saleIn(slot auction.Slot) delivery.KeptSale {
	key := auction.Key{Slot: slot, Parent: auction.Hash{1}}
	return delivery.KeptSale{Sale: message.Sale{Key: key, Root: auction.Hash{2}, BlockHash: auction.Hash{3}, Seal: auction.Hash{4}, Worth: auction.Span{Least: auction.Wei(5), Most: auction.Wei(6)}}}
}

func TestTheLatestSalesAreKept(t *testing.T) {
	folder := Folder(filepath.Join(t.TempDir(), "sales"))
	require.Empty(t, folder.All())
	var all []delivery.KeptSale
	for slot := range auction.Slot(MaxKept + 2) {
		all = append(all, saleIn(slot))
		require.NoError(t, folder.Keep(all[slot]))
	}
	require.NoError(t, os.WriteFile(filepath.Join(string(folder), "damaged"), []byte("{"), 0o600))
	require.Equal(t, all[2:], folder.All())
}

func TestATornWriteHarmsNoOtherAndTheLargestSaleFits(t *testing.T) {
	folder, full := Folder(t.TempDir()), auction.Hash(bytes.Repeat([]byte{0xff}, 32))
	largest := delivery.KeptSale{
		Sale:  message.Sale{Key: auction.Key{Slot: math.MaxUint64, Parent: full, Attributes: full}, Root: full, BlockHash: full, Seal: full, Worth: auction.Span{Least: auction.Value(full), Most: auction.Value(full)}},
		Valid: slices.Repeat([]auction.Hash{full}, delivery.MaxValid), Imported: true,
	}
	require.NoError(t, errors.Join(folder.Keep(largest), folder.Keep(saleIn(1))))
	cells, err := os.ReadFile(folder.path())
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(folder.path(), cells[:2*cellSize+100], 0o600))
	require.NoError(t, folder.Keep(saleIn(2)))
	require.Equal(t, []delivery.KeptSale{saleIn(2), largest}, folder.All())
}

func TestAnEarlierReleasesSalesAreMovedIn(t *testing.T) {
	folder := Folder(t.TempDir())
	for name, sale := range map[string]message.Sale{"sold": saleIn(1).Sale, "rebooted": {Key: auction.Key{Slot: 2}}} {
		text, err := json.Marshal(sale)
		require.NoError(t, errors.Join(err, os.WriteFile(filepath.Join(string(folder), name), text, 0o600)))
	}
	require.Equal(t, []delivery.KeptSale{saleIn(1)}, folder.All())
	require.NoError(t, folder.Prepare())
	require.Empty(t, folder.earlier())
	imported := saleIn(1)
	imported.Imported = true
	require.NoError(t, folder.Keep(imported))
	require.Equal(t, []delivery.KeptSale{imported}, folder.All())
}

func FuzzCells(f *testing.F) {
	text, _ := json.Marshal(saleIn(1))
	f.Add(text)
	f.Fuzz(func(t *testing.T, text []byte) {
		cell, _ := encode(1, delivery.KeptSale{})
		copy(cell[textAt:], append(text, bytes.Repeat([]byte{' '}, cellSize)...))
		binary.BigEndian.PutUint32(cell, crc32.ChecksumIEEE(cell[serialAt:]))
		require.LessOrEqual(t, len(decode(append(cell, text[:min(len(text), cellSize-1)]...))), 1)
	})
}

func TestAFileThatMayHaveLostASaleIsNotWhole(t *testing.T) {
	folder := Folder(t.TempDir())
	isWhole := func() bool { _, whole := folder.Load(); return whole }
	require.False(t, isWhole(), "it is missing")
	require.NoError(t, folder.Keep(saleIn(1)))
	require.True(t, isWhole())
	cells, err := os.ReadFile(folder.path())
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(folder.path(), cells[:cellSize], 0o600))
	require.False(t, isWhole(), "it is cut short")
	cells[cellSize+textAt]++
	require.NoError(t, os.WriteFile(folder.path(), cells, 0o600))
	require.False(t, isWhole(), "a cell is damaged")
}

func TestALossOutlastsTheFilesRepairUntilTheVoterHasMovedOn(t *testing.T) {
	folder := Folder(t.TempDir())
	isLost := func(recorded auction.Slot) bool {
		_, lost, err := folder.Recall([]auction.Slot{recorded})
		require.NoError(t, err)
		return lost
	}
	require.False(t, isLost(0), "it has never voted")
	require.True(t, isLost(7))
	require.NoError(t, folder.Prepare())
	require.True(t, isLost(7))
	require.False(t, isLost(8))
	require.Empty(t, folder.All())
}

package registry

import (
	"encoding/binary"
	"log/slog"
	"math/rand/v2"
	"slices"
	"testing"
	"testing/quick"

	"github.com/cockroachdb/pebble/v2"
	"github.com/stretchr/testify/require"
)

var quiet = slog.New(slog.DiscardHandler)

// unsigned makes a record that only the code behind the checks will take.
func unsigned(validator uint32, timestamp uint64, feeRecipient byte) (r record) {
	r[0] = feeRecipient
	binary.LittleEndian.PutUint64(r[timestampOffset:], timestamp)
	binary.BigEndian.PutUint32(r[validatorOffset+validatorSize-4:], validator)
	return r
}

func TestMergeRuleIsCommutativeAssociativeAndIdempotent(t *testing.T) {
	merge := func(a, b record) record {
		if b.supersedes(&a) {
			return b
		}
		return a
	}
	// Few timestamps and recipients make ties common.
	from := func(x uint8) record { return unsigned(0, uint64(x%3)<<8|uint64(x/3%2), x/6%3) }
	require.NoError(t, quick.Check(func(x, y, z uint8) bool {
		a, b, c := from(x), from(y), from(z)
		winner := merge(a, b)
		return winner == merge(b, a) && merge(winner, c) == merge(a, merge(b, c)) && merge(winner, a) == winner &&
			winner.timestamp() == max(a.timestamp(), b.timestamp())
	}, &quick.Config{MaxCount: 5000}))
}

func newTable(t testing.TB, dir string) *table {
	table, err := openTable(dir, nil, quiet)
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, table.close()) })
	return table
}

func TestTablesEndAlikeInAnyOrderAndSurviveARestart(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	var records []record
	for range 300 {
		records = append(records, unsigned(random.Uint32N(20)*1024, random.Uint64N(4), byte(random.UintN(3))))
	}
	var want []summary
	for _, batchSize := range []int{300, 40, 7} {
		dir := t.TempDir()
		table := newTable(t, dir)
		random.Shuffle(len(records), func(i, j int) { records[i], records[j] = records[j], records[i] })
		for batch := range slices.Chunk(records, batchSize) {
			_, err := table.merge(batch)
			require.NoError(t, err)
		}
		require.NoError(t, table.close())

		table = newTable(t, dir)
		if want == nil {
			want = table.snapshot()
		}
		require.Equal(t, want, table.snapshot())
		require.Equal(t, 20, table.count())
		kept, err := table.merge(records)
		require.NoError(t, err)
		require.Empty(t, kept)
	}
}

func TestOtherFormatIsRefused(t *testing.T) {
	dir := t.TempDir()
	table := newTable(t, dir)
	require.NoError(t, table.db.Set([]byte(formatKey), []byte("2"), pebble.Sync))
	require.NoError(t, table.close())
	_, err := openTable(dir, nil, quiet)
	require.ErrorContains(t, err, "format 2")
}

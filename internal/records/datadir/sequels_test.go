package datadir

import (
	"bytes"
	"encoding/binary"
	"hash/crc32"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tollgate-relay/tollgate/internal/base/codec"
	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/core/message"
)

func withCuts(floor auction.Slot, continues bool) *message.Checkpoint {
	c := checkpointOf(floor)
	c.Continues, c.States[0].Cuts = continues, []message.Batches{{Key: auction.Key{Slot: floor}}}
	return c
}

func TestACheckpointIsResumedWithAllThatContinueIt(t *testing.T) {
	m := newMachine(t)
	d, _ := m.start()
	for floor := range auction.Slot(8) { // the second whole one is as long as the first, so old frames follow it
		if d.Checkpoint(withCuts(floor, floor%5 != 0)); floor == 6 {
			require.NoError(t, d.Save(witnessOf("first", 7)))
		}
	}
	for range 2 {
		_, found := m.start()
		state := found.Checkpoint.States[0]
		require.EqualValues(t, 7, state.VouchesFrom)
		require.Len(t, state.Cuts, 3)
	}
}

func TestADamagedSequelLeavesNoOlderCheckpoint(t *testing.T) {
	m := newMachine(t)
	d, _ := m.start()
	d.Checkpoint(withCuts(1, false))
	d.Checkpoint(withCuts(2, true))
	require.NoError(t, d.memory.file.Truncate(d.memory.end-1))
	_, found := m.start()
	require.Nil(t, found.Checkpoint)
}

func TestTheImageOfAReleaseIsReadWhateverFollowsIt(t *testing.T) {
	body := codec.Marshal(&image{Run: "old", Checkpoint: []byte{1}})
	data := binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint32(nil, uint32(len(body))), crc32.ChecksumIEEE(body))
	require.Equal(t, image{Run: "old", Checkpoint: []byte{1}}, decodeImage(slices.Concat(data, body, []byte("the end of a longer one"))))
}

func FuzzDecodeImage(f *testing.F) {
	f.Add(append(appendFrame(appendFrame(nil, []byte{0}), []byte{1}), make([]byte, headerSize)...))
	f.Fuzz(func(t *testing.T, data []byte) {
		for _, sequel := range decodeImage(data).sequels {
			require.True(t, bytes.Contains(data, appendFrame(nil, sequel)))
		}
	})
}

package codec

import (
	"bytes"
	"fmt"
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

type everything struct {
	Flag   bool
	Small  uint8
	Large  uint64
	Signed time.Duration
	Text   string
	Hash   [4]byte
	Bytes  []byte
	Pair   [2]int16
	Lists  [][]uint16
	Next   *everything
}

func sample() *everything {
	return &everything{
		true, 255, math.MaxUint64, math.MinInt64, "text", [4]byte{1, 2, 3, 4}, bytes.Repeat([]byte{7}, 20_000),
		[2]int16{-1, 1}, [][]uint16{{1}, nil, {2, 3}}, &everything{Text: "inner"},
	}
}

func TestEveryShapeSurvivesARoundTrip(t *testing.T) {
	data := append(Marshal(sample()), "tail"...)
	got := everything{Next: sample()}
	rest, err := UnmarshalFirst(data, &got)
	require.NoError(t, err)
	assert.Equal(t, "tail", string(rest))
	clear(data)
	assert.Equal(t, sample(), &got)
}

// The releases declare the same message. The newer has added a field at each
// level, and a kind of message.
func olderRelease() (*Union, any) {
	type item struct{ ID int }
	type list struct {
		Items []item
		Best  *item
		Last  string
	}
	return new(Union).Add(&list{}), &list{[]item{{1}, {2}}, &item{3}, "last"}
}

func newerRelease(note string) (union *Union, known, unknown any) {
	type item struct {
		ID   int
		Note string
	}
	type list struct {
		Items []item
		Best  *item
		Last  string
		Note  string
	}
	type added struct{}
	return new(Union).Add(&added{}, &list{}), &list{[]item{{1, note}, {2, note}}, &item{3, note}, "last", note}, &added{}
}

func TestAnOlderRelaySkipsAddedFields(t *testing.T) {
	older, want := olderRelease()
	newer, sent, added := newerRelease("new")
	got, err := older.Unmarshal(newer.Marshal(sent))
	require.NoError(t, err)
	assert.Equal(t, want, got)

	_, err = older.Unmarshal(newer.Marshal(added))
	assert.ErrorIs(t, err, ErrUnknownKind)
}

func TestANewerRelayReadsAbsentFieldsAsZero(t *testing.T) {
	older, sent := olderRelease()
	newer, want, _ := newerRelease("")
	got, err := newer.Unmarshal(older.Marshal(sent))
	require.NoError(t, err)
	assert.Equal(t, want, got)
}

func TestDamagedEncodingsAreRefused(t *testing.T) {
	whole := Marshal(&everything{Text: "text"})
	for size := range whole {
		assert.ErrorIs(t, Unmarshal(whole[:size], new(everything)), ErrMalformed, "cut to %d bytes", size)
	}
	deep := sample()
	for range maxDepth {
		deep = &everything{Next: deep}
	}
	for name, data := range map[string][]byte{
		"trailing bytes":   append(whole, 0),
		"not a boolean":    {1, 2},
		"too large a byte": {3, 0, 0x80, 0x02},
		"false count":      {9, 0, 0, 0, 0, 0xff, 0xff, 0xff, 0xff, 0x0f},
		"half a field":     {7, 0, 0, 0, 0, 0, 1, 2},
		"nested too deep":  Marshal(deep),
	} {
		assert.ErrorIs(t, Unmarshal(data, new(everything)), ErrMalformed, name)
	}
}

func fits[Narrow any, Wide int64 | uint64](t *testing.T, n Wide) bool {
	t.Helper()
	var got [3]Narrow // its neighbours show a write that is too wide
	if Unmarshal(Marshal(&n), &got[1]) != nil {
		return false
	}
	return assert.Equal(t, fmt.Sprint([3]Wide{1: n}), fmt.Sprint(got))
}

func TestIntegersOfEachWidthKeepToTheirRange(t *testing.T) {
	for most, fits := range map[int64]func(*testing.T, int64) bool{math.MaxInt8: fits[int8, int64], math.MaxInt16: fits[int16, int64], math.MaxInt32: fits[int32, int64]} {
		assert.Equal(t, []bool{false, true, true, false}, []bool{fits(t, -most-2), fits(t, -most-1), fits(t, most), fits(t, most+1)}, most)
	}
	for most, fits := range map[uint64]func(*testing.T, uint64) bool{math.MaxUint8: fits[uint8, uint64], math.MaxUint16: fits[uint16, uint64], math.MaxUint32: fits[uint32, uint64]} {
		assert.Equal(t, []bool{true, false}, []bool{fits(t, most), fits(t, most+1)}, most)
	}
}

func TestALongSliceGrowsAsItIsRead(t *testing.T) {
	var sent, got []everything
	for i := range uint64(2000) {
		sent = append(sent, everything{Next: &everything{Large: i}})
	}
	require.NoError(t, Unmarshal(Marshal(&sent), &got))
	assert.Equal(t, sent, got)
}

func TestAMemberMayHoldAnotherButNotNil(t *testing.T) {
	type wrapper struct{ Inner any }
	union := new(Union).Add(&wrapper{}, &everything{})
	data := union.Marshal(&wrapper{sample()})
	got, err := union.Unmarshal(data)
	require.NoError(t, err)
	assert.Equal(t, &wrapper{sample()}, got)

	_, err = union.Unmarshal(append(data[:tagSize], 0))
	assert.ErrorIs(t, err, ErrMalformed)
}

func TestTypesThatWouldLoseDataAreRejected(t *testing.T) {
	assert.Panics(t, func() { Marshal(&struct{ At time.Time }{}) })
	assert.Panics(t, func() { Marshal(&struct{ Set map[int]bool }{}) })
}

func FuzzWhateverDecodesEncodesAgain(f *testing.F) {
	f.Add(Marshal(&everything{Lists: [][]uint16{{1}}, Next: &everything{Bytes: []byte{1}}}))
	f.Fuzz(func(t *testing.T, data []byte) {
		var first, second everything
		if Unmarshal(data, &first) == nil {
			require.NoError(t, Unmarshal(Marshal(&first), &second))
			require.Equal(t, first, second)
		}
	})
}

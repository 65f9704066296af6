package ethtest

import (
	"math/bits"
	"slices"
)

// The kinds of RLP item.
const (
	RLPString = 0x80
	RLPList   = 0xc0
)

// AppendLength writes the RLP prefix of a string or a list.
func AppendLength(dst []byte, kind byte, length int) []byte {
	const longestShortForm = 55
	if length <= longestShortForm {
		return append(dst, kind+byte(length))
	}
	width := (bits.Len(uint(length)) + 7) / 8
	dst = append(dst, kind+longestShortForm+byte(width))
	for i := width - 1; i >= 0; i-- {
		dst = append(dst, byte(length>>(8*i)))
	}
	return dst
}

// rlpWriter encodes in place. go-ethereum's encoder keeps a record of each list, and an access list has tens of thousands.
type rlpWriter []byte

// open starts a list, and returns what close needs to end it.
func (w *rlpWriter) open() int {
	*w = append(*w, RLPList)
	return len(*w)
}

func (w *rlpWriter) close(start int) {
	var room [9]byte
	if prefix := AppendLength(room[:0], RLPList, len(*w)-start); len(prefix) == 1 {
		(*w)[start-1] = prefix[0]
	} else {
		*w = slices.Replace(*w, start-1, start, prefix...)
	}
}

// bytes does not take a single byte below 0x80.
func (w *rlpWriter) bytes(b []byte) { *w = append(AppendLength(*w, RLPString, len(b)), b...) }

// index takes a number from 1 to 65,535.
func (w *rlpWriter) index(n uint64) {
	switch {
	case n < RLPString:
		*w = append(*w, byte(n))
	case n < 1<<8:
		*w = append(*w, RLPString+1, byte(n))
	default:
		*w = append(*w, RLPString+2, byte(n>>8), byte(n))
	}
}

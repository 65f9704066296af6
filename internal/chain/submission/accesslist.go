package submission

import (
	"slices"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/payload"
)

// accessListRun is the size of each piece of an access list but its last. Small pieces are
// forwarded while the rest is arriving, and by several holders at once. They seldom repeat
// between bids, and cuts that would repeat cost more time than they save (journal/access-lists.md).
const accessListRun = payload.RunBytes

// Only execution can tell whether a list's contents are right.
var errNotAList = auction.Refuse(auction.BadPayload, "block_access_list is not an RLP list")

// CutAccessList returns the data of a list's pieces.
func CutAccessList(list []byte) ([][]byte, error) {
	if rlpListSize(list) != len(list) {
		return nil, errNotAList
	}
	return slices.Collect(slices.Chunk(list, accessListRun)), nil
}

// sortAccessList takes a list's pieces from the front of p. The first says how long the list is.
func sortAccessList(p []payload.Piece) (list Rope, rest []payload.Piece, err error) {
	left := -1
	if len(p) > 0 {
		left = rlpListSize(p[0].Data)
	}
	if left < 0 {
		return nil, nil, errNotAList
	}
	for ; left > 0; left -= accessListRun {
		if want := min(left, accessListRun); len(p) == 0 || len(p[0].Data) != want {
			return nil, nil, auction.Refuse(auction.BadPayload, "by its RLP prefix, piece %d of the access list must have %d bytes", len(list)+1, want)
		}
		list, p = append(list, p[0].Data), p[1:]
	}
	return list, p, nil
}

// rlpListSize returns the whole size of the RLP list that b begins, or -1 if it begins none that fits a payload.
func rlpListSize(b []byte) int {
	const shortList, longestShort, widestLength = 0xc0, 55, 3
	if len(b) == 0 || b[0] < shortList {
		return -1
	}
	size := int(b[0] - shortList)
	if size <= longestShort {
		return 1 + size
	}
	width := size - longestShort
	if width > widestLength || len(b) <= width || b[1] == 0 {
		return -1
	}
	size = 0
	for _, digit := range b[1:][:width] {
		size = size<<8 | int(digit)
	}
	if size <= longestShort {
		return -1
	}
	return 1 + width + size
}

package submission

import (
	"bytes"
	"iter"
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

// CheckAccessList is CutAccessList's check, for a list that is in runs already.
func CheckAccessList(runs payload.Payload) error {
	if len(runs) == 0 || rlpListSize(runs[0].Data) != runs.Size() {
		return errNotAList
	}
	return nil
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

// Accounts yields the access list's entries for an address, of which a valid list has at most one. It copies none of the rest.
func (b *Body) Accounts(address [20]byte) iter.Seq[[]byte] {
	const longestPrefix, addressPrefix = 4, 0x80 + 20
	return func(yield func([]byte) bool) {
		at, _ := rlpList(b.listBytes(0, longestPrefix))
		for {
			start := b.listBytes(at, longestPrefix+1+len(address))
			prefix, size := rlpList(start)
			if size < 0 {
				return
			}
			if len(start) > prefix && start[prefix] == addressPrefix && bytes.HasPrefix(start[prefix+1:], address[:]) && !yield(b.listBytes(at, size)) {
				return
			}
			at += size
		}
	}
}

// listBytes returns fewer bytes if the access list ends first.
func (b *Body) listBytes(at, size int) (found []byte) {
	for run := at / accessListRun; run < len(b.AccessList) && len(found) < size; run, at = run+1, 0 {
		part := b.AccessList[run]
		if part = part[min(at%accessListRun, len(part)):]; found == nil && len(part) >= size {
			return part[:size]
		}
		found = append(found, part[:min(len(part), size-len(found))]...)
	}
	return found
}

// rlpListSize returns the whole size of the RLP list that b begins, or -1 if it begins none that fits a payload.
func rlpListSize(b []byte) int {
	_, size := rlpList(b)
	return size
}

// rlpList is rlpListSize with the size of the list's prefix.
func rlpList(b []byte) (prefix, size int) {
	const shortList, longestShort, widestLength = 0xc0, 55, 3
	if len(b) == 0 || b[0] < shortList {
		return 0, -1
	}
	if size = int(b[0] - shortList); size <= longestShort {
		return 1, 1 + size
	}
	width := size - longestShort
	if width > widestLength || len(b) <= width || b[1] == 0 {
		return 0, -1
	}
	size = 0
	for _, digit := range b[1:][:width] {
		size = size<<8 | int(digit)
	}
	if size <= longestShort {
		return 0, -1
	}
	return 1 + width, 1 + width + size
}

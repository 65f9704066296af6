package verdicts

import (
	"iter"

	"github.com/tollgate-relay/tollgate/internal/chain/eth"
	"github.com/tollgate-relay/tollgate/internal/core/auction"
)

// entry has no pointer, so that the garbage collector need not read it. Its times are Unix milliseconds.
type entry struct {
	trace             eth.SignedTrace
	root              auction.Hash
	sender            uint64
	arrived, answered int64
	replaceable       bool
}

// answered is an entry with its refusal, which is nil for a saved bid.
type answered struct {
	entry
	refusal *auction.Refusal
}

const chunkSize = 32

// chunk is the unit in which entries are allocated and dropped. A search reads only its names.
type chunk struct {
	refusals [chunkSize]*auction.Refusal
	names    [chunkSize]uint64
	entries  [chunkSize]entry
	used     int
	// newest is the last slot of which it has a bid.
	newest auction.Slot
}

// shelf is a list of entries, oldest first.
type shelf []*chunk

func (s shelf) isFull() bool { return len(s) == 0 || s[len(s)-1].used == chunkSize }

func (s shelf) add(name uint64, slot auction.Slot, a *answered) {
	c := s[len(s)-1]
	c.refusals[c.used], c.names[c.used], c.entries[c.used] = a.refusal, name, a.entry
	c.used, c.newest = c.used+1, max(c.newest, slot)
}

// find yields the entries for a bid, newest first.
func (s shelf) find(name uint64, bid Ref) iter.Seq[answered] {
	return func(yield func(answered) bool) {
		for at := len(s) - 1; at >= 0; at-- {
			for c, i := s[at], s[at].used-1; i >= 0; i-- {
				if c.names[i] == name && refOf(&c.entries[i].trace) == bid && !yield(answered{c.entries[i], c.refusals[i]}) {
					return
				}
			}
		}
	}
}

package headers

import (
	"time"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
)

// Query asks for the winner for a slot and parent.
type Query struct {
	Key auction.Key
	// Moment is a wall time, or nil for now. Relays that are given the same one name the same winner or refuse, whatever their clocks say.
	Moment *time.Duration
	// Age is how long ago the request reached the relay's machine. AgeAt, if set, is the monotonic time at which that was read.
	Age, AgeAt time.Duration
	// ToSign is set for a proposer, who is not given a header that it has no time left to sign.
	ToSign   bool
	Proposer auction.PublicKey
	// Firm, with no Moment, asks for the best stored bid that cannot be replaced, visible or not.
	Firm bool
	// Passed, with no Moment, asks for the best bid that is not pledged.
	Passed bool
	// Held, with Passed, is the bid that the asker has. It is given no lower one just because that builder has pledged about as much, or more.
	Held *auction.Rank
	// ParentRoot is set if the proposer has named the beacon block that it builds on. RootOf then reads an auction's.
	ParentRoot *auction.Hash
	RootOf     func(*auction.Opening) (root auction.Hash, known bool)
}

// root returns the beacon block that the query names, or zero.
func (q Query) root() (root auction.Hash) {
	if q.ParentRoot != nil {
		root = *q.ParentRoot
	}
	return root
}

// Winner is what is known of a query's winner once its header has been read.
type Winner struct {
	Proposer   auction.PublicKey
	ParentRoot auction.Hash
}

// Vet says why a proposer may not be given its query's winner. It is never given the next best, which other relays would not name.
func (q Query) Vet(w Winner) *auction.Refusal {
	if refusal := q.otherRoot(w.ParentRoot); refusal != nil { // a bid can arrive before its auction's attributes
		return refusal
	}
	if w.Proposer != q.Proposer {
		return auction.Refuse(auction.WrongProposer, "the proposer of slot %d on this parent is %s", q.Key.Slot, w.Proposer)
	}
	return nil
}

// mismatch says why the asker cannot use the auction that is served. That there is
// no bid in it is then no answer either, since a rival on the same parent may have some.
func (q Query) mismatch(served *auction.Opening) *auction.Refusal {
	if q.ParentRoot != nil && served != nil {
		if root, known := q.RootOf(served); known {
			return q.otherRoot(root)
		}
	}
	return nil
}

func (q Query) otherRoot(root auction.Hash) *auction.Refusal {
	if q.ParentRoot == nil || root == *q.ParentRoot {
		return nil
	}
	return auction.Refuse(auction.UnknownParent, "this network's beacon nodes build this slot and parent hash on beacon block %s", root)
}

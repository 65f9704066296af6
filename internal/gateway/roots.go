package gateway

import (
	"time"

	"github.com/tollgate-relay/tollgate/builder"
	"github.com/tollgate-relay/tollgate/internal/chain/eth"
	"github.com/tollgate-relay/tollgate/internal/core/auction"
)

var otherRoot = builder.Answer{Code: auction.UnknownParent, Detail: "the block is built on no beacon root that has been announced for its slot and parent"}

var rootUnchecked = auction.Refuse(auction.Unavailable, "the bid seems beaten, but the gateway had no time to check its beacon root")

// hashLimit is how long a bid waits for that.
const hashLimit = time.Second

// doubtOutbid corrects an answer that compared a bid with those on another beacon root. Only the whole
// block shows a root that its bid has not named, so this is done if the body is in hand and there is time to spare.
// An answer over TCP cannot say which root it is about, so it waits for the check.
func (f *flight) doubtOutbid(o *outcome) error {
	if o.answer.Code != auction.Outbid || f.bid.ParentRoot != (auction.Hash{}) || !f.offer.inHand() {
		return nil
	}
	slot := f.bid.Trace.Slot()
	roots := o.from.ParentRoots(slot, f.bid.Trace.Parent())
	fork, err := o.from.network.ForkAt(slot)
	if err != nil || len(roots) == 0 {
		return nil
	}
	elsewhere := make(chan bool, 1)
	check := func() {
		pieces, err := f.bid.Pieces()
		elsewhere <- err == nil && eth.IsBuiltElsewhere(fork, pieces, roots)
	}
	if f.offer.overTCP {
		select {
		case f.account.hashing <- struct{}{}:
			defer func() { <-f.account.hashing }()
			check()
		case <-time.After(hashLimit):
			return rootUnchecked
		}
	} else if !f.account.rootChecks.try(check) {
		return nil
	}
	if <-elsewhere {
		o.answer = otherRoot
	}
	return nil
}

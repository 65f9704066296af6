package gateway

import (
	"github.com/tollgate-relay/tollgate/builder"
	"github.com/tollgate-relay/tollgate/internal/chain/eth"
	"github.com/tollgate-relay/tollgate/internal/core/auction"
)

var otherRoot = builder.Answer{Code: auction.UnknownParent, Detail: "the block is built on no beacon root that has been announced for its slot and parent"}

// doubtOutbid corrects an answer that compared a bid with those on another beacon root. Only the whole
// block shows a root that its bid has not named, so this is done if the body is in hand and there is time to spare.
func (f *flight) doubtOutbid(o *outcome) {
	if o.answer.Code != auction.Outbid || f.bid.ParentRoot != (auction.Hash{}) || !f.inHand() {
		return
	}
	slot := f.bid.Trace.Slot()
	roots := o.from.ParentRoots(slot, f.bid.Trace.Parent())
	fork, err := o.from.network.ForkAt(slot)
	if err != nil || len(roots) == 0 {
		return
	}
	elsewhere := make(chan bool, 1)
	check := func() {
		pieces, err := f.bid.Pieces()
		elsewhere <- err == nil && eth.IsBuiltElsewhere(fork, pieces, roots)
	}
	if f.account.rootChecks.try(check) && <-elsewhere {
		o.answer = otherRoot
	}
}

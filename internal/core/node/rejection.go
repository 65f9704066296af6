package node

import (
	"slices"
	"time"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/core/host"
)

// rejectionPause is how long beacon nodes are spared a block that they have rejected.
const rejectionPause = 500 * time.Millisecond

// rejection is a block that this relay's beacon nodes have just refused. It is
// never given as an answer, since they may only have been lagging. Whoever asks
// during the pause waits for its end, and shares the verdict of one new attempt.
//
// Only a claimed block is published, so there is at most one for each slot.
type rejection struct {
	retry   Publish
	retryAt time.Duration
}

func (n *Node) rejectionOf(root auction.Hash) *rejection {
	for _, r := range n.rejections {
		if r.retry.Root == root {
			return r
		}
	}
	return nil
}

// submit hands a block to this relay's beacon nodes, now or after their pause.
func (n *Node) submit(asker host.Route, bid *auction.Bid, root auction.Hash, block []byte) {
	job := Publish{Bid: bid, Root: root, Block: block, askers: []host.Route{asker}}
	r := n.rejectionOf(root)
	if r == nil {
		n.Emit(job)
		return
	}
	others := slices.DeleteFunc(r.retry.askers, func(other host.Route) bool { return other.Peer == asker.Peer })
	job.askers = append(job.askers, others...)
	r.retry = job
}

func (n *Node) noteVerdict(root auction.Hash, verdict auction.Verdict) {
	switch r := n.rejectionOf(root); {
	case r == nil && verdict == auction.Rejected:
		n.rejections = append(n.rejections, &rejection{retry: Publish{Root: root}, retryAt: n.After(rejectionPause)})
	case r != nil && verdict == auction.Broadcast:
		r.retryAt = n.After(0)
	}
}

func (n *Node) tickRejections() {
	n.rejections = slices.DeleteFunc(n.rejections, func(r *rejection) bool {
		if !n.Due(r.retryAt) {
			return false
		}
		if len(r.retry.askers) == 0 {
			return true
		}
		n.Emit(r.retry)
		r.retry.askers, r.retryAt = nil, n.After(rejectionPause)
		return false
	})
}

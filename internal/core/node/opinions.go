package node

import (
	"time"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/core/message"
	"github.com/tollgate-relay/tollgate/internal/core/opinions"
	"github.com/tollgate-relay/tollgate/internal/core/placement"
)

// Simulating says that this relay's simulator has begun on a bid that entered here.
type Simulating struct{ Bid *auction.Bid }

// Simulated is that simulator's verdict on such a bid, or on an opinions.Simulate.
type Simulated struct {
	Bid     *auction.Bid
	Verdict opinions.Verdict
}

// forOpinions implements opinions.Node.
type forOpinions struct{ n *Node }

func (v forOpinions) Holders(slot auction.Slot) placement.Placement {
	return v.n.replication.Choose(slot)
}
func (v forOpinions) Notice() time.Duration           { return v.n.gossip.Visibility.LongestNotice() }
func (v forOpinions) Seconded()                       { v.n.replication.Seconded() }
func (v forOpinions) TellFollowers(m message.Message) { v.n.gossip.TellFollowers(m) }

func (v forReplication) Seconded(bid *auction.Bid) bool          { return v.n.opinions.Backs(bid) }
func (v forReplication) SeekSecond(bid *auction.Bid, again bool) { v.n.opinions.Seek(bid, again) }

func (v forReplication) ForecastSecond(bid *auction.Bid) (time.Duration, bool) {
	return v.n.opinions.Forecast(bid)
}

package relay

import (
	"context"

	"github.com/tollgate-relay/tollgate/internal/chain/eth"
	"github.com/tollgate-relay/tollgate/internal/core/admission"
	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/core/collateral"
	"github.com/tollgate-relay/tollgate/internal/core/delivery"
	"github.com/tollgate-relay/tollgate/internal/core/headers"
	"github.com/tollgate-relay/tollgate/internal/core/host"
	"github.com/tollgate-relay/tollgate/internal/core/lanes"
	"github.com/tollgate-relay/tollgate/internal/core/membership"
	"github.com/tollgate-relay/tollgate/internal/core/notices"
	"github.com/tollgate-relay/tollgate/internal/core/opinions"
	"github.com/tollgate-relay/tollgate/internal/core/peers"
	"github.com/tollgate-relay/tollgate/internal/core/recovery"
	"github.com/tollgate-relay/tollgate/internal/core/replication"
	"github.com/tollgate-relay/tollgate/internal/core/timetable"
	"github.com/tollgate-relay/tollgate/internal/core/trust"
	"github.com/tollgate-relay/tollgate/internal/core/window"
	"github.com/tollgate-relay/tollgate/internal/payload/courier"
)

// perform carries out what the node asked for. Whatever can block gets a goroutine.
func (r *Relay) perform(effect host.Effect) {
	switch e := effect.(type) {
	case host.Send:
		r.messages.Send(e.To, e.Message, e.Redundant)
	case notices.Heard:
		r.heard(notices.Notice(e))
	case peers.Hops:
		r.transport.SetHops(e)
	case host.SendPayload:
		r.sendPayload(e)
	case replication.Persist:
		go r.persist(e)
	case replication.Placed:
		r.payloads.Soon(func(c *courier.Courier) { c.Placed(e.Bid.Key.Slot, e.At, eth.BlobNames(e.Bid)...) })
	case membership.Checkpoint:
		r.dataDir.Checkpoint(e.Checkpoint)
	case recovery.PutBack:
		r.notePutBack()
	case membership.Recovered:
		r.tables.SetRecovering(false)
	case membership.Save:
		go r.saveRosters(e.Records)
	case membership.Changed:
		r.rostersChanged(e.Epochs)
		r.repairer.Follow(e.Repair)
	case membership.Risen:
		r.log.Info("the level has risen", "to", e.To)
	case membership.Joined:
		r.repairer.Joined()
	case membership.Review:
		go r.review(e)
	case opinions.Simulate:
		go r.giveOpinion(e)
	case collateral.Lien:
		go r.takeLien(e)
	case collateral.Discharge:
		go r.recordDecision(trust.Discharge(e.Pledge), false)
	case collateral.Inquiry:
		go r.inquire(e)
	case collateral.Import:
		go r.recordDecision(trust.Import(e.Pledge), false)
	case collateral.Forfeit:
		r.forfeit(e)
	case delivery.Lookup:
		go r.lookUp(e)
	case delivery.Publish:
		go r.publish(e)
	case delivery.Look:
		r.look(e)
	case delivery.Examine:
		go r.examine(e)
	case delivery.Keep:
		go r.keepSale(e)
	case delivery.Offered:
		r.ledger.Offered(e.Bid, r.network.GenesisTime.Add(e.At), e.Gossiped)
	case delivery.Pin:
		r.payloads.Soon(func(c *courier.Courier) { c.Pin(e.Bid.Ref()) })
		go r.contentsOf(e.Block, e.Bid)
	case delivery.Followed:
		go r.followed(e.Block.Key.Slot, e.Block.BlockHash, asError(e.Refusal))
	case window.Opened:
		r.treasury.Open(e.Opening)
		r.auctions.Open(e.Opening)
		r.ingest.Opened(e.Opening.Key, eth.ParentRootOf(e.Opening))
		r.slots.Opened(e.Opening)
		r.verdicts.Opened(e.Opening.Key, eth.ParentRootOf(e.Opening))
		r.proposers.Opened(e.Opening)
	case admission.Lead:
		r.ingest.SetLead(e.Time)
	case replication.InFlight:
		r.simulations.InFlight(e.Bid)
	case admission.Outbidding:
		r.simulations.Outbidding(e.Bid)
	case window.Learned:
		r.validator.Learn(e.Bid.Key.Slot, eth.BlobNames(e.Bid)...)
		r.proposers.Learned(e.Bid)
		r.simulations.Valid(e.Bid)
		if r.burst.Count(sinceBoot()) {
			go r.repairer.Yield(timetable.BurstPause)
			r.registry.Yield(timetable.BurstPause)
		}
	case lanes.Fates:
		go r.ledger.NoteFates(context.Background(), e.Slot, r.network.GenesisTime, e.Bids)
	case headers.Waited:
		r.metrics.WaitedForProof(e.For, e.Proved)
	case headers.Leading:
		r.timeVisible(e.Bid)
		r.ingest.TopChanged(e.Bid)
		r.slots.Leading(e.Bid)
		r.verdicts.Leading(e.Bid)
	case headers.Vacant:
		r.ingest.TopVacated(e.Key)
		r.verdicts.Vacated(e.Key)
	case delivery.Delivered:
		go r.recordDelivery(e)
	case delivery.InvalidPayload:
		go r.suspendBuilder(e.Bid.Rank.Builder, e.Bid.Key.Slot, e.Detail)
	case window.Forget:
		clear(r.arrivals)
		go r.forget(e.Oldest)
	}
}

func (r *Relay) forget(oldest auction.Slot) {
	r.auctions.Forget(oldest)
	r.headers.Forget(oldest)
	r.simulations.Forget(oldest)
	r.validator.Forget(oldest + 1)
	r.payloads.EndSlot()
	r.prepared.clear()
	r.settleLiens(oldest)
}

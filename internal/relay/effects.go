package relay

import (
	"context"
	"time"

	"github.com/tollgate-relay/tollgate/internal/protocol/auction"
	"github.com/tollgate-relay/tollgate/internal/protocol/message"
	"github.com/tollgate-relay/tollgate/internal/protocol/node"
	"github.com/tollgate-relay/tollgate/internal/protocol/roster"
	"github.com/tollgate-relay/tollgate/internal/protocol/succession"
	"github.com/tollgate-relay/tollgate/internal/transport"
)

// perform carries out what the node asked for. Whatever can block gets a goroutine.
func (r *Relay) perform(effect node.Effect) {
	switch e := effect.(type) {
	case node.Send:
		encoded := message.Encode(e.Message)
		for _, to := range e.To {
			r.transport.Send(to, transport.Protocol, encoded)
		}
	case node.Ship:
		r.ship(e)
	case node.Keep:
		go r.keep(e.Bid)
	case node.SaveSlot:
		go r.saveSlot(e.Slot)
	case succession.Save:
		go r.saveRosters(e.Records)
	case succession.Changed:
		r.rostersChanged(e.Terms)
	case node.Lookup:
		go r.lookUp(e)
	case node.Publish:
		go r.publish(e)
	case node.Opened:
		r.opened(e.Opening)
	case node.Learned:
		r.validator.Learn(e.Bid)
		if r.burst.launched(sinceBoot()) {
			go r.repairer.Yield(3 * burstWindow)
			r.registry.Yield(3 * burstWindow)
		}
	case node.Leading:
		r.watchers.tell(e.Bid)
		r.board.Lead(e.Bid, r.wallClock())
	case node.Delivered:
		go r.recordDelivery(e.Bid)
		go r.log.Info("block published", "slot", e.Bid.Key.Slot, "block", e.Bid.Rank.BlockHash.String(), "wei", e.Bid.Rank.Value.String())
	case node.Forget:
		go r.forget(e.Oldest)
	}
}

func (r *Relay) receive(from roster.RelayID, data []byte) {
	if m := r.decode(from, data); m != nil {
		r.driver.step(func(l *succession.Line, now node.Time) []node.Effect { return l.Receive(now, from, m) })
	}
}

func (r *Relay) arrived(from roster.RelayID, bid *auction.Bid, note []byte, newBytes int) {
	if m := r.decode(from, note); m != nil {
		r.trace("arrived", bid.Rank.BlockHash, "from", from, "new_bytes", newBytes)
		cargo := node.Cargo{Bid: bid, NewBytes: newBytes}
		r.driver.step(func(l *succession.Line, now node.Time) []node.Effect { return l.Arrived(now, from, m, cargo) })
	}
}

func (r *Relay) decode(from roster.RelayID, data []byte) message.Message {
	m, err := message.Decode(data)
	if err != nil {
		r.log.Warn("unreadable message", "from", from, "error", err)
	}
	return m
}

func (r *Relay) ship(e node.Ship) {
	note := message.Encode(e.Message)
	if e.To == r.setup.Self.ID {
		go func() {
			if bid, p, err := r.courier.Payload(e.Ref); err == nil {
				r.courier.Add(bid, p)
				r.arrived(e.To, bid, note, 0)
			}
		}()
		return
	}
	urgency := transport.Normal
	if e.Urgency == node.Urgent {
		urgency = transport.Urgent
	}
	r.courier.Ship(e.To, e.Ref, note, urgency)
}

func (r *Relay) keep(bid *auction.Bid) {
	_, p, err := r.courier.Payload(bid.Ref())
	if err == nil {
		start := time.Now()
		err = r.store.Put(bid, p, r.wallClock())
		r.metrics.DiskWrite.Observe(start, &err)
	}
	r.trace("kept", bid.Rank.BlockHash)
	r.driver.step(func(l *succession.Line, now node.Time) []node.Effect { return l.Kept(now, bid.ID, err == nil) })
	if err != nil {
		r.log.Warn("could not store a bid", "slot", bid.Key.Slot, "error", err)
	}
}

func (r *Relay) saveSlot(slot auction.Slot) {
	err := r.store.SetHighestSlot(slot)
	r.driver.step(func(l *succession.Line, now node.Time) []node.Effect { return l.SlotSaved(now, slot, err == nil) })
	if err != nil {
		r.log.Warn("not voting until the disk works", "slot", slot, "error", err)
	}
}

func (r *Relay) lookUp(lookup node.Lookup) {
	bids, err := r.store.Find(lookup.Seek.Slot, lookup.Seek.BlockHash)
	if err != nil {
		r.log.Warn("could not search the disk", "slot", lookup.Seek.Slot, "error", err)
		return
	}
	r.driver.step(func(l *succession.Line, now node.Time) []node.Effect { return l.LookedUp(now, lookup, bids) })
}

func (r *Relay) forget(oldest auction.Slot) {
	r.auctions.forget(oldest)
	r.validator.Forget(oldest + 1)
	r.courier.Forget(oldest + 1)
}

// tendDisk tells the node whether the disk takes payloads, and applies the retention period.
func (r *Relay) tendDisk(ctx context.Context) {
	ticker := time.NewTicker(250 * time.Millisecond)
	defer ticker.Stop()
	for {
		select {
		case <-ctx.Done():
			return
		case <-ticker.C:
		}
		writable := r.store.Writable()
		r.driver.inspect(func(l *succession.Line, _ node.Time) { l.SetWritable(writable) })
		r.applyRetention()
	}
}

// applyRetention counts from the newest slot that the chain has opened, so that
// a clock far ahead cannot delete bids early.
func (r *Relay) applyRetention() {
	retention := r.setup.Relay.Retention.Duration
	if retention == 0 {
		return
	}
	newest := r.auctions.newest()
	keepFrom := newest - min(newest, auction.Slot(retention/r.network.SlotDuration)+3)
	if keepFrom > r.store.KeepsFrom() {
		if err := r.store.DeleteBefore(keepFrom); err != nil {
			r.log.Warn("could not delete old bids", "error", err)
		}
	}
}

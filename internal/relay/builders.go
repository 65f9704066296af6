package relay

import (
	"context"
	"path/filepath"
	"time"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/core/membership"
	"github.com/tollgate-relay/tollgate/internal/core/node"
	"github.com/tollgate-relay/tollgate/internal/core/trust"
	"github.com/tollgate-relay/tollgate/internal/ingest/stream"
	"github.com/tollgate-relay/tollgate/internal/records/builders"
)

func (r *Relay) openBuilders(isDraft bool) (err error) {
	founds := func() (saw bool) {
		r.driver.inspect(func(l *membership.Epochs, _ node.Time) { saw = isDraft && l.SawFounding() })
		return saw
	}
	r.builders, err = builders.Open(builders.Config{
		Dir: filepath.Join(r.setup.Relay.DataDir, "builders"), Self: r.setup.Self.ID, Roster: r.home().Members(), Peers: r.calls,
		Group: &r.tables, Founds: founds, Simulated: r.simulator != nil, Writable: r.store.Writable, Logger: r.log,
	})
	r.notices.board.Obsolete, r.notices.board.Heeds = r.builders.IsObsolete, r.builders.Heeds
	return err
}

func (r *Relay) settleLiens(oldest auction.Slot) {
	pruned, err := r.builders.Settle(context.Background(), min(oldest, r.network.SlotAt(r.networkTime())))
	if err != nil {
		r.log.Warn("could not clear away ended liens, and will try again", "error", err)
	}
	if pruned {
		r.driver.inspect(func(*membership.Epochs, node.Time) { r.notices.board.Sweep() })
	}
}

// AllowsBuilder implements ingest.Backend. A stream keeps the terms that it is seated with, so only a list that is up to date may call a builder a stranger.
func (r *Relay) AllowsBuilder(builder auction.PublicKey) bool {
	r.builders.Await() // the stream is seated by what the list says now
	_, refusal := r.builders.Admit(builder, auction.Value{})
	return r.ListsBuilder(builder) || refusal == nil && r.whyUninformed() == nil || r.IsLeaving(builder)
}

// ListsBuilder implements ingest.Backend.
func (r *Relay) ListsBuilder(builder auction.PublicKey) bool {
	standing := r.builders.Standing(builder)
	return standing.Listed && !standing.Banned()
}

// IsLeaving implements ingest.Backend. Only a removed builder costs the driver's lock, since keys are free.
func (r *Relay) IsLeaving(builder auction.PublicKey) (leaving bool) {
	removed := false
	r.builders.Read(func(book *trust.Book) {
		removed = len(book.InForce(builder, trust.Removal)) > 0 && !book.Standing(builder).Banned()
	})
	if removed {
		r.driver.inspect(func(l *membership.Epochs, _ node.Time) { leaving = l.HasLane(builder) })
	}
	return leaving
}

// ConsentsToFirmBids implements ingest.Backend.
func (r *Relay) ConsentsToFirmBids(builder auction.PublicKey) bool {
	r.builders.Await()
	return r.builders.Standing(builder).FirmBids
}

// FirmBefore implements ingest.Backend.
func (r *Relay) FirmBefore(builder auction.PublicKey) time.Duration {
	r.builders.Await()
	return r.builders.Standing(builder).FirmBefore
}

// AdmitGateway implements ingest.Backend.
func (r *Relay) AdmitGateway(a *stream.Authorization) error {
	return r.builders.AdmitGateway(a.Builder, a.Gateway, a.After, a.Issued)
}

// LastRevocation implements ingest.Backend.
func (r *Relay) LastRevocation(ctx context.Context, builder auction.PublicKey) (trust.Revoked, error) {
	return r.builders.LastRevocation(ctx, builder)
}

// RevokeGateways implements ingest.Backend.
func (r *Relay) RevokeGateways(ctx context.Context, builder auction.PublicKey, next trust.Revoked) error {
	return r.builders.Revoke(ctx, builder, next)
}

func (r *Relay) suspendBuilder(builder auction.PublicKey, slot auction.Slot, reason string) {
	r.log.Error("suspending a builder whose block was invalid", "builder", builder.String(), "slot", slot, "reason", reason)
	r.builders.Suspend(builder, slot)
}

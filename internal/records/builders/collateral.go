package builders

import (
	"context"
	"slices"
	"time"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/core/trust"
)

// Covers reports whether a bid may stand on its builder's collateral. A list that has not caught up may lack a lien.
func (l *List) Covers(rank *auction.Rank) bool {
	return l.Ready() == nil && l.Standing(rank.Builder).Covers(rank.Value)
}

// Lodged says whether a bid can have stood on collateral.
func (l *List) Lodged(rank *auction.Rank) (lodged trust.Lodging) {
	behind := l.Ready() != nil
	if l.Read(func(book *trust.Book) { lodged = book.Lodged(rank) }); behind && lodged != trust.Within {
		return trust.Unknown
	}
	return lodged
}

// Record puts a relay's own decision in force, and returns once it is on this relay's disk. A quorum's follow, unless it is to wait for those too.
func (l *List) Record(e trust.Entry, toQuorum bool) error {
	records := encode(l.decide(func(*trust.Book) []trust.Entry { return []trust.Entry{e} }))
	if e.InForce() && l.isSettled(records[0]) {
		return errSettled
	}
	if !toQuorum {
		return l.table.Absorb(records)
	}
	ctx, cancel := context.WithTimeout(context.Background(), commandPatience)
	defer cancel()
	_, err := l.table.Put(ctx, records)
	return err
}

// SinceRefill returns how long ago another voter's list may last have been refilled from this one.
func (l *List) SinceRefill() time.Duration { return l.table.SinceRefill() }

// Forfeit puts one in force here at once, even if its like was ended before. Run takes it to a quorum.
func (l *List) Forfeit(e trust.Entry) {
	l.decide(func(book *trust.Book) []trust.Entry { return book.Enact(e.Decision) })
}

// ConfirmForfeits returns once a builder's will outlast this relay, and bind every relay that serves within bindsAfter.
func (l *List) ConfirmForfeits(ctx context.Context, builder auction.PublicKey) error {
	l.mu.RLock()
	unsaved := slices.DeleteFunc(slices.Clone(l.unsaved), func(e trust.Entry) bool { return e.Kind != trust.Forfeit || e.Builder != builder })
	inForce := l.book.InForce(builder, trust.Forfeit)
	l.mu.RUnlock()
	ctx, cancel := context.WithTimeout(ctx, commandPatience)
	defer cancel()
	var err error
	if len(unsaved) > 0 {
		_, err = l.table.Put(ctx, encode(unsaved))
	}
	if err == nil && len(inForce) > 0 {
		err = l.config.Group.Cover(ctx, noticesOf(inForce...))
	}
	if err != nil {
		return auction.Refuse(auction.Unavailable, "the block is invalid, and a majority of regions did not record that in time")
	}
	return nil
}

// AwaitsVerdict reports whether a pledge has a lien, and its block is not known to have failed.
func (l *List) AwaitsVerdict(p auction.Pledge) (awaits bool) {
	l.Read(func(book *trust.Book) { awaits = book.AwaitsVerdict(p) })
	return awaits
}

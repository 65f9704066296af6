package builders

import (
	"context"
	"time"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/core/trust"
)

var errNeverListed = auction.Refuse(auction.BuilderNotAllowed, "this builder has never been listed, so no gateway is authorized for it")

// RevokedBefore returns the moment before which a builder's authorizations of gateways are void.
func (l *List) RevokedBefore(builder auction.PublicKey) (before time.Time, err error) {
	if !l.hasCaughtUp() {
		return before, errNotCaughtUp
	}
	l.Read(func(book *trust.Book) { before = time.Unix(book.RevokedBefore(builder), 0) })
	return before, nil
}

// Revoke moves that moment up, and waits until a quorum has stored it.
func (l *List) Revoke(ctx context.Context, builder auction.PublicKey, before time.Time) error {
	if _, err := l.readQuorum(ctx, commandPatience); err != nil {
		return errStale
	}
	var known bool
	if l.Read(func(book *trust.Book) { known = book.Knows(builder) }); !known {
		return errNeverListed
	}
	if err := l.Decide(ctx, func(book *trust.Book) []trust.Entry { return book.RevokeAgain(builder, before.Unix()) }); err != nil {
		return auction.Refuse(auction.Unavailable, "%v", err)
	}
	return nil
}

// Date returns the latest time at which an authorization that is shown now can have been made, and has every relay remember that.
func (l *List) Date(builder, gateway auction.PublicKey, issued, now time.Time) (madeBy time.Time) {
	if issued.After(now) {
		l.decide(func(book *trust.Book) []trust.Entry { return book.Sight(builder, gateway, issued.Unix(), now.Unix()) })
	}
	l.Read(func(book *trust.Book) { madeBy = time.Unix(book.MadeBy(builder, gateway, issued.Unix()), 0) })
	return madeBy
}

package builders

import (
	"context"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/core/trust"
)

// AdmitGateway is trust.Book's, on this relay's copy.
func (l *List) AdmitGateway(builder, gateway auction.PublicKey, after uint32, issued int64) (err error) {
	if !l.hasCaughtUp() {
		return errNotCaughtUp
	}
	l.Read(func(book *trust.Book) {
		if refusal := book.AdmitGateway(builder, gateway, after, issued); refusal != nil {
			err = refusal
		}
	})
	return err
}

// LastRevocation returns a builder's, as a quorum has it. Anyone may ask, so callers share their reads.
func (l *List) LastRevocation(ctx context.Context, builder auction.PublicKey) (last trust.Revoked, _ error) {
	for range 2 { // the first may have begun before this call
		if _, err, _ := l.asking.Do("", func() (any, error) { return l.readQuorum(context.WithoutCancel(ctx), commandPatience) }); err != nil {
			return last, errStale
		}
	}
	l.Read(func(book *trust.Book) { last = book.LastRevocation(builder) })
	return last, nil
}

// Revoke returns once a quorum has stored a builder's revocation.
func (l *List) Revoke(ctx context.Context, builder auction.PublicKey, r trust.Revoked) error {
	seen, err := l.readQuorum(ctx, commandPatience)
	if err != nil {
		return errStale
	}
	entry, refusal := seen.Revoke(builder, r)
	if refusal != nil {
		return refusal
	}
	if err := l.Decide(ctx, func(*trust.Book) []trust.Entry { return []trust.Entry{entry} }); err != nil {
		return auction.Refuse(auction.Unavailable, "%v", err)
	}
	return nil
}

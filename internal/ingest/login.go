package ingest

import (
	"context"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/ingest/stream"
	"github.com/tollgate-relay/tollgate/internal/web"
)

// greet runs the handshake and tells the builder how it went.
func (a *API) greet(conn *stream.Conn, sender string) (hello stream.Hello, welcome bool) {
	ctx, cancel := context.WithTimeout(a.lifetime, handshakeTimeout)
	defer cancel()
	hello, err := a.authenticate(ctx, conn, sender)
	answer := stream.Answer{Code: stream.Welcome}
	if err != nil {
		answer = stream.Answer(*a.mux.RefusalOf(err))
	}
	return hello, conn.Write(ctx, answer.Record(0)) == nil && err == nil
}

func (a *API) authenticate(ctx context.Context, conn *stream.Conn, sender string) (stream.Hello, error) {
	challenge := stream.NewChallenge(a.backend.PublicKey())
	hello, err := exchange(ctx, conn, challenge)
	if err != nil {
		return hello, web.Invalid("hello", err)
	}
	if !a.backend.AllowsBuilder(hello.Builder) {
		return hello, auction.Refuse(auction.BuilderNotAllowed, "builder %s may not bid here", hello.Builder)
	}
	return hello, a.loginChecks.Throttle(sender)(ctx, func() error {
		if !challenge.Accepts(hello) {
			return auction.Refuse(auction.BadSignature, "the signature does not answer this relay's challenge")
		}
		return nil
	})
}

func exchange(ctx context.Context, conn *stream.Conn, challenge stream.Challenge) (stream.Hello, error) {
	if err := conn.Write(ctx, challenge.Record()); err != nil {
		return stream.Hello{}, err
	}
	body, err := conn.Expect(ctx, stream.KindHello)
	if err != nil {
		return stream.Hello{}, err
	}
	return stream.ParseHello(body)
}

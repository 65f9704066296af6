package ingest

import (
	"cmp"
	"context"
	"time"
	"unique"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/ingest/stream"
	"github.com/tollgate-relay/tollgate/internal/web"
)

const handshakeTimeout = 10 * time.Second

// greet runs the handshake, finds the stream a place, and tells the builder how it went.
func (s *session) greet(ctx context.Context) (hello stream.Hello, err error) {
	ctx, cancel := context.WithTimeout(ctx, handshakeTimeout)
	defer cancel()
	if hello, err = s.api.authenticate(ctx, s.conn, s.sender); err == nil {
		err = s.seat(ctx, hello.Builder)
	}
	answer := stream.Answer{Code: stream.Welcome}
	if err != nil {
		answer = stream.Answer(*s.api.mux.RefusalOf(err))
	} else if s.listed {
		answer.Detail = stream.TakesBlobs
	}
	return hello, cmp.Or(s.conn.Write(ctx, answer.Record(0)), err)
}

// seat counts a listed builder's stream against its key, and a stranger's against its address.
func (s *session) seat(ctx context.Context, builder auction.PublicKey) (err error) {
	s.builder, s.source = unique.Make(builder), builder.String()
	s.share, s.account = s.api.strangers, s.sender
	if s.listed = s.api.backend.ListsBuilder(builder); s.listed {
		s.share, s.account = s.api.listed, s.source
	}
	evict := s.end
	if s.listed {
		evict = nil
	}
	s.place, err = s.share.streams.Take(ctx, s.account, 1, evict)
	return err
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
	return hello, a.mux.Throttle(sender)(ctx, func() error {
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

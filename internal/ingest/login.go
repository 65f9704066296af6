package ingest

import (
	"cmp"
	"context"
	"errors"
	"io"
	"time"

	"github.com/tollgate-relay/tollgate/internal/base/wait"
	"github.com/tollgate-relay/tollgate/internal/chain/eth"
	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/ingest/stream"
	"github.com/tollgate-relay/tollgate/internal/web"
)

const (
	handshakeTimeout = 10 * time.Second
	// reviewEvery is how long a stream may outlast its authorization or its terms.
	reviewEvery = 500 * time.Millisecond
)

var errNewTerms = errors.New("the stream's terms have changed")

// greet runs the handshake, finds the stream a place, and tells the builder how it went.
func (s *session) greet(ctx context.Context) (hello stream.Hello, err error) {
	greeting, cancel := context.WithTimeout(ctx, handshakeTimeout)
	defer cancel()
	if hello, err = s.api.authenticate(greeting, s.conn, web.ClientOf(s.request)); err == nil {
		err = cmp.Or(s.api.mux.WhyInDoubt(), s.seat(hello.Builder))
	}
	if err == nil && hello.WatchTop && hello.EndOnNewTerms {
		err = s.api.backend.Ready()
	}
	answer := stream.Answer{Code: stream.Welcome}
	if err != nil {
		answer = stream.AnswerOf(s.api.mux.RefusalOf(err))
	} else {
		answer.Detail = s.api.terms(hello.Builder, s.listed)
		terms := stream.ParseTerms(answer.Detail)
		if s.replacing = terms.Replacing; hello.EndOnNewTerms {
			s.consent = consent{terms.FirmBids, terms.FirmBefore}
		}
		if hello.EndOnNewTerms || hello.Authorization != nil {
			go func() { s.end(s.api.review(ctx, hello, answer.Detail)) }()
		}
	}
	return hello, cmp.Or(s.conn.Write(greeting, answer.Record(0)), err)
}

// review returns once a stream must end.
func (a *API) review(ctx context.Context, hello stream.Hello, terms string) error {
	for range wait.Every(ctx, reviewEvery) {
		if err := a.checkAuthorization(hello.Authorization); err != nil {
			return err
		}
		if hello.EndOnNewTerms && (a.mux.WhyInDoubt() != nil || terms != a.terms(hello.Builder, a.backend.ListsBuilder(hello.Builder))) {
			return errNewTerms
		}
	}
	return ctx.Err()
}

func (a *API) terms(builder auction.PublicKey, listed bool) string {
	network := a.backend.Network()
	schedule, forks := network.Current(), map[string]auction.Slot{}
	epochs := map[string]uint64{stream.UnsupportedFork: cmp.Or(schedule.UnsupportedEpoch, eth.Never)}
	for fork, at := range schedule.Forks {
		epochs[fork.String()] = at.Epoch
	}
	for name, epoch := range epochs {
		if epoch < eth.Never/network.SlotsPerEpoch {
			forks[name] = auction.Slot(epoch * network.SlotsPerEpoch)
		}
	}
	replacing := listed || a.backend.IsLeaving(builder)
	var firm consent
	if listed {
		firm = a.consentOf(builder)
	}
	return stream.Terms{
		Genesis: network.GenesisTime.Sub(time.Unix(0, 0)), SlotLength: network.SlotDuration, Retimings: network.Retimings(),
		Blobs: listed, Deltas: listed, Transactions: listed, FirmBids: firm.always, FirmBefore: firm.before, Roots: true, Replacing: replacing, Void: replacing, Pessimistic: true, Forks: forks,
	}.String()
}

// seat counts a listed builder's stream against its key, and a stranger's against its address.
func (s *session) seat(builder auction.PublicKey) (err error) {
	s.builder, s.source = builder, builder.String()
	s.share, s.account, s.evict = s.api.strangers, s.sender, s.end
	if s.listed = s.api.backend.ListsBuilder(builder); s.listed {
		s.share, s.account, s.evict = s.api.listed, s.source, nil
		s.api.mux.Know(web.ClientOf(s.request).Tag(), web.Builder)
	} else {
		s.conn.Meter = func(message io.Reader) (io.Reader, func()) {
			memory := s.api.bidMemory.Claim(s.sender, s.end)
			return memory.Meter(message), memory.Release
		}
	}
	if s.endStream, err = web.ClaimStream(s.request); err != nil {
		return err
	}
	web.Keep(s.request) // streams have a bound of their own
	s.place, err = s.share.streams.Take(s.account, 1, s.evict)
	return err
}

func (a *API) authenticate(ctx context.Context, conn *stream.Conn, client web.Client) (stream.Hello, error) {
	challenge := stream.NewChallenge(a.backend.PublicKey())
	hello, err := exchange(ctx, conn, challenge)
	if err != nil {
		return hello, web.Invalid("hello", err)
	}
	if !a.backend.AllowsBuilder(hello.Builder) {
		return hello, a.byTheList(auction.Refuse(auction.BuilderNotAllowed, "builder %s may not bid here", hello.Builder))
	}
	return hello, a.mux.Check(ctx, client, func() error {
		if !challenge.Accepts(hello) {
			return auction.Refuse(auction.BadSignature, "the signature does not answer this relay's challenge")
		}
		return a.checkAuthorization(hello.Authorization)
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

// byTheList returns a final refusal that rests on the builders' list, unless this relay's copy may be behind.
func (a *API) byTheList(refusal error) error { return cmp.Or(a.backend.Ready(), refusal) }

// byTheClock is the same for one that rests on the time, since a relay that is cut off has only its own clock.
func (a *API) byTheClock(refusal error) error { return a.byTheList(refusal) }

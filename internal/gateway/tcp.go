package gateway

import (
	"bufio"
	"context"
	"errors"
	"io"
	"net"
	"os"
	"sync"
	"time"

	"golang.org/x/net/netutil"

	"github.com/tollgate-relay/tollgate/builder"
	"github.com/tollgate-relay/tollgate/internal/base/guard"
	"github.com/tollgate-relay/tollgate/internal/base/wait"
	"github.com/tollgate-relay/tollgate/internal/chain/eth"
	"github.com/tollgate-relay/tollgate/internal/chain/hydration"
	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/gateway/tcpbids"
	"github.com/tollgate-relay/tollgate/internal/ingest/wholebody"
	"github.com/tollgate-relay/tollgate/internal/web"
)

const (
	maxTCPConnections = 256
	// lingerTime lets a builder read why it is cut off. Closing a socket that has unread bytes resets it.
	lingerTime = 500 * time.Millisecond
	// acceptPause gives a passing fault, such as a lack of file descriptors, time to end.
	acceptPause = 50 * time.Millisecond
)

var (
	errFrameLate  = auction.Refuse(auction.UploadTimedOut, "the rest of the frame did not arrive in time")
	errTCPNotFirm = auction.Refuse(wholebody.ErrNoCancellations.Code,
		"cancellations are disabled: only a listed builder can replace a bid. For bids that stand until they are beaten, start the gateway with --firm-bids")
)

// serveTCP takes bids in the TCP protocol of helix and ultra sound, until ctx ends.
func (g *Gateway) serveTCP(ctx, connected context.Context, listener net.Listener) {
	listener = netutil.LimitListener(listener, maxTCPConnections)
	context.AfterFunc(ctx, func() { _ = listener.Close() })
	var sessions sync.WaitGroup
	defer sessions.Wait()
	for {
		conn, err := listener.Accept()
		if err == nil {
			sessions.Go(func() { (&tcpSession{gateway: g, conn: conn, from: bufio.NewReader(conn)}).run(ctx, connected) })
		} else if errors.Is(err, net.ErrClosed) || !wait.For(ctx, acceptPause) {
			return
		}
	}
}

// tcpSession is one builder key's connection. Frames are read in order, so a bid may name the items of the one before.
type tcpSession struct {
	gateway *Gateway
	conn    net.Conn
	from    io.Reader
	account *account
	// network outlives the streams, so that an outage holds up no frame.
	network *eth.Network
	// waited is when it last read no frames for want of a stream.
	waited  stall
	bids    sync.WaitGroup
	writing sync.Mutex
}

// run reads until ctx ends. Bids have until connected does.
func (s *tcpSession) run(ctx, connected context.Context) {
	defer s.conn.Close()
	defer context.AfterFunc(ctx, func() { _ = s.conn.SetReadDeadline(time.Now()) })()
	var header tcpbids.Header
	err := s.register(ctx)
	for err == nil {
		header, err = s.next(ctx, connected)
	}
	if errors.Is(err, os.ErrDeadlineExceeded) && ctx.Err() == nil {
		err = errFrameLate
	}
	if _, refused := errors.AsType[*auction.Refusal](err); refused {
		s.gateway.config.Logger.Warn("closing a builder's TCP connection", "error", err)
		s.answer(header, err, time.Now())
		s.readUntil(ctx, time.Now().Add(lingerTime))
		_, _ = io.Copy(io.Discard, s.from)
	}
	s.bids.Wait()
}

func (s *tcpSession) readUntil(ctx context.Context, deadline time.Time) {
	if _ = s.conn.SetReadDeadline(deadline); ctx.Err() != nil {
		_ = s.conn.SetReadDeadline(time.Now())
	}
}

// register takes any API key, since whoever reaches the gateway is taken for the builder.
func (s *tcpSession) register(ctx context.Context) error {
	s.readUntil(ctx, time.Now().Add(readLimit))
	key, err := tcpbids.ReadRegistration(s.from)
	if err == nil {
		s.account, err = s.gateway.accountFor(key)
	}
	return err
}

// next reads one frame, and sees that it is answered. After an error it cannot tell where the next one starts.
func (s *tcpSession) next(ctx, connected context.Context) (tcpbids.Header, error) {
	header, size, err := s.readHeader(ctx)
	if err != nil {
		return header, err
	}
	start := time.Now()
	// Every bid is taken for a replaceable one, as other relays do over TCP. Its number counts as that in x-sequence does.
	w := wish{notFirm: errTCPNotFirm, numbered: true, sequence: uint64(header.Sequence), came: s.waited.earliest(s.gateway.stalls.earliest(start))}
	trustless, flaw := header.IsTrustless()
	b := s.gateway.hold(s.account, trustless, header.Flags&tcpbids.Pessimistic != 0, flaw)
	refusal := b.claim(size)
	if refusal != nil {
		if _, err = io.CopyN(io.Discard, s.from, int64(size)); err == nil {
			s.answer(header, refusal, start)
		}
		return header, err
	}
	body := make([]byte, size)
	if _, err = io.ReadFull(s.from, body); err != nil {
		b.release()
	} else if refusal = guard.Run(func() error { return s.decode(ctx, b, header, body) }); refusal != nil {
		b.release()
		s.answer(header, answerFor(flaw, refusal), start)
	} else {
		s.account.arrivals.note(b.trace.Key(), w)
		s.bids.Go(func() {
			defer b.release()
			s.answer(header, answerFor(b.flaw, guard.Run(func() error { return s.submit(connected, b, w) })), start)
		})
	}
	return header, err
}

// readHeader also returns the size of the body.
func (s *tcpSession) readHeader(ctx context.Context) (header tcpbids.Header, size int, err error) {
	s.readUntil(ctx, time.Time{})
	length, err := tcpbids.ReadLength(s.from)
	if err != nil {
		return header, 0, err
	}
	if size = length - tcpbids.HeaderSize; size < 0 {
		return header, 0, auction.Refuse(auction.Malformed, "a frame of %d bytes is too short for a submission's header", length)
	}
	s.readUntil(ctx, time.Now().Add(readLimit))
	var encoded [tcpbids.HeaderSize]byte
	_, err = io.ReadFull(s.from, encoded[:])
	if header = tcpbids.ParseHeader(encoded); err == nil && size > maxBody(header) {
		err = web.TooLarge(maxBody(header))
	}
	return header, size, err
}

func maxBody(header tcpbids.Header) int { return wholebody.MaxSSZBytes(header.Version() != 0) }

func (s *tcpSession) decode(ctx context.Context, b *heldBid, header tcpbids.Header, body []byte) (err error) {
	s.gateway.metrics.read.Inc()
	if header.Flags&tcpbids.Zstd != 0 {
		if body, err = web.InflateZstd(body, maxBody(header), b.memory); err != nil {
			return err
		}
	}
	fork, err := s.forkOf(ctx, body)
	if err != nil {
		return err
	}
	if header.Version() == 0 {
		return b.cutFrom(fork, body)
	}
	dehydrated, err := hydration.ParseSSZ(fork, header.Version(), body)
	if err != nil {
		return err
	}
	return b.hydrateFrom(dehydrated)
}

// forkOf also refuses another builder's bid.
func (s *tcpSession) forkOf(ctx context.Context, body []byte) (eth.Fork, error) {
	trace, err := eth.BareTrace(body)
	if err != nil {
		return 0, err
	}
	if trace.Builder != s.account.builder {
		return 0, auction.Refuse(auction.BuilderNotAllowed, "the bid is from %s, but the connection is registered to %s", trace.Builder, s.account.builder)
	}
	if s.network == nil || len(s.account.streams()) > 0 {
		began := time.Now()
		best, err := s.account.await(ctx)
		if s.network == nil {
			s.waited = s.waited.until(began, time.Now())
		}
		if err != nil {
			return 0, err
		}
		s.network = best.network
	}
	return s.network.ForkAt(trace.Slot)
}

func (s *tcpSession) submit(ctx context.Context, b *heldBid, w wish) error {
	if err := s.gateway.obey(ctx, &b.offer, w); err != nil {
		return err
	}
	defer s.gateway.sendAhead(s.account, b.trace.Slot, b.newBlobs)
	return b.forward(ctx)
}

// answer cuts off a builder that has stopped reading.
func (s *tcpSession) answer(to tcpbids.Header, refusal error, start time.Time) {
	answer, code := tcpbids.Answer{Sequence: to.Sequence}, builder.Saved
	if refusal != nil {
		reply := wholebody.Reword(s.gateway.mux.ReplyTo(refusal))
		answer, code = tcpbids.AnswerWith(to.Sequence, reply), reply.Reason
	}
	s.gateway.metrics.answered(code, start)
	s.writing.Lock()
	defer s.writing.Unlock()
	_ = s.conn.SetWriteDeadline(time.Now().Add(readLimit))
	if answer.Write(s.conn) != nil {
		_ = s.conn.Close()
	}
}

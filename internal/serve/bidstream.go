package serve

import (
	"bytes"
	"cmp"
	"context"
	"net/http"
	"slices"
	"time"

	"github.com/coder/websocket"

	"github.com/tollgate-relay/tollgate/internal/base/wait"
	"github.com/tollgate-relay/tollgate/internal/chain/eth"
	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/web"
)

const (
	// streamMargin is left for the last message to arrive, unless the proposer names a margin. It is below replyMargin,
	// since one that comes too late costs the proposer only what it added to the one before.
	streamMargin = 100 * time.Millisecond
	// These two keep a stream within the 1,024 messages that Lighthouse reads.
	streamStep, longestStream = 10 * time.Millisecond, 10 * time.Second
	// A proposer may have streamsPerSender from each address. All but its first keptPerProposer can be evicted, and share a line.
	streamsPerSender, keptPerProposer, maxStreams = 16, 16, 1024
	// streamOvertime is how long after its last moment a stream may wait, for proof of the winner or for a slow reader.
	streamOvertime = time.Second
	// bidMessage is a message's first byte.
	bidMessage = 0x01
)

// bidStream is a run of bid requests that the relay makes on a proposer's behalf. So each message is a served
// bid like any other. The last is as of a moment that the request alone decides, and so is the same at every relay.
type bidStream struct {
	*API
	bidRequest
	last time.Time
	line *line
	// sent is the bid that the proposer holds.
	sent *eth.SignedBuilderBid
}

// streamBids upgrades only once it has an answer. A client that is refused asks over HTTP, and one whose stream stays empty does not.
func (a *API) streamBids(w http.ResponseWriter, r *http.Request) error {
	s, err := a.readStreamRequest(r)
	if err != nil {
		return err
	}
	a.backend.ClosePaymentCap(s.key.Slot, s.proposer)
	ctx, cancel := context.WithTimeout(r.Context(), max(s.left(), 0)+streamOvertime)
	defer cancel()
	defer context.AfterFunc(a.lifetime, cancel)()
	if !a.signs.proposing.Contains(s.proposer) && !s.mayOpenInTime() { // anybody can sign auth for a key of their own
		if seen := s.look(ctx, false); seen.bid == nil {
			return cmp.Or(seen.err, error(auction.Refuse(auction.Unavailable, "this relay knows of no auction that %s proposes", s.proposer)))
		}
	}
	leave, err := s.enter(r, cancel)
	if err != nil {
		return err
	}
	defer leave()
	first := s.lookAgain(ctx, nil)
	for first.mayPass() && !first.isLast && s.pause(ctx) {
		first = s.lookAgain(ctx, &first)
	}
	if first.err != nil {
		return first.err
	}
	// Any origin will do, since no cookie or address grants anything here.
	socket, err := websocket.Accept(w, r, &websocket.AcceptOptions{OriginPatterns: []string{"*"}})
	if err != nil {
		return nil //nolint:nilerr // Accept has answered.
	}
	a.mux.Welcome(r)
	status, reason := s.run(socket.CloseRead(ctx), socket, first)
	_ = socket.Close(status, string(reason))
	return nil
}

// mayOpenInTime reports whether the duties promise an auction to the stream's proposer. Those
// of later slots are not held, or they could take the places that are kept for this one's.
func (s *bidStream) mayOpenInTime() bool {
	return s.key.Slot <= s.backend.Network().SlotAt(s.last)+1 && s.left() > 0 && s.backend.Proposes(s.key.Slot, s.proposer)
}

// enter claims a stream's room, and its place in a line.
func (s *bidStream) enter(r *http.Request, evict func()) (leave func(), _ error) {
	place, err := s.streams.Take(s.proposer.String()+web.ClientOf(r).Sender(), 1, func(error) { evict() })
	if err != nil {
		return nil, err
	}
	if kept, err := s.keptStreams.Take(s.proposer.String(), 1, nil); err == nil {
		place.Keep()
		web.Keep(r)
		s.line = new(line)
		return func() { kept.Release(); place.Release() }, nil
	}
	var leaveLine func()
	if s.line, leaveLine, err = s.lines.join(question{s.key, *s.parentRoot, s.proposer}); err != nil {
		place.Release()
		return nil, err
	}
	return func() { leaveLine(); place.Release() }, nil
}

func (a *API) readStreamRequest(r *http.Request) (*bidStream, error) {
	request, err := a.readBidRequest(r, eth.Envelopes)
	if err != nil {
		return nil, err
	}
	auth, err := a.authenticateHandshake(r, request)
	if err != nil {
		return nil, err
	}
	t, err := a.timingOf(r, request.key.Slot, auth)
	if err != nil {
		return nil, err
	}
	length := earliest(t.wanted, t.began.Add(t.timeout)).Sub(t.began)
	switch {
	case t.sent.IsZero() || !t.hasTimeout:
		return nil, auction.Refuse(auction.Malformed, "a bid stream needs Date-Milliseconds and X-Timeout-Ms")
	case length > longestStream:
		return nil, auction.Refuse(auction.Malformed, "X-Timeout-Ms may be at most %d for a bid stream", longestStream.Milliseconds())
	}
	return &bidStream{API: a, bidRequest: request, last: t.began.Add(max(length-cmp.Or(t.margin, streamMargin), 0))}, nil
}

// sight is the answer to one of a stream's requests.
type sight struct {
	bid    *eth.SignedBuilderBid
	err    error
	code   auction.Code // of err
	isLast bool
}

func (s sight) isNewsAfter(before sight) bool { return s.bid != before.bid || s.code != before.code }

func (s sight) mayPass() bool { return s.code == auction.Unavailable }

// endsSale reports whether the proposer has nothing left to sign. A winner that is refused may be
// followed by another until the last moment, and a look that is too late shows only that the relay was slow.
func (s sight) endsSale() bool {
	if slices.Contains([]auction.Code{auction.AbandonedParent, auction.UnknownParent, auction.PastSlot, auction.WrongProposer}, s.code) {
		return true
	}
	return s.isLast && s.err != nil && !s.mayPass() && s.code != auction.TooLate
}

// look names a date only for the last moment, since relays must agree on a date's winner, which can take time.
func (s *bidStream) look(ctx context.Context, isLast bool) sight {
	var asOf time.Time
	if isLast {
		asOf = s.last
	}
	bid, err := s.backend.NextHeader(ctx, s.key, s.parentRoot, s.proposer, asOf, s.sent, isLast)
	seen := sight{bid: bid, err: err, isLast: isLast}
	if err != nil {
		seen.code = s.mux.RefusalOf(err).Code
	}
	return seen
}

// lookAgain waits for a sight other than the one before, if there was one.
// It gives up on an earlier moment when the last one comes, or that would be late too.
func (s *bidStream) lookAgain(ctx context.Context, before *sight) sight {
	left := s.left()
	if left <= 0 {
		return s.look(ctx, true)
	}
	early, cancel := context.WithTimeout(ctx, left)
	defer cancel()
	if before == nil {
		return s.look(early, false)
	}
	look, pause := func() sight { return s.look(early, false) }, func() bool { return s.pause(early) && s.left() > 0 }
	if news := s.line.await(early, *before, look, pause); news != nil {
		return *news
	} else if ctx.Err() != nil {
		return sight{err: ctx.Err(), code: auction.Unavailable}
	}
	return s.look(ctx, true)
}

func (s *bidStream) left() time.Duration { return s.last.Sub(s.backend.Now()) }

func (s *bidStream) pause(ctx context.Context) bool { return wait.For(ctx, min(streamStep, s.left())) }

// run sends each new winner. It ends normally only if the proposer holds the winner as of the last moment.
func (s *bidStream) run(ctx context.Context, socket *websocket.Conn, seen sight) (websocket.StatusCode, auction.Code) {
	for ; s.send(ctx, socket, seen.bid) == nil; seen = s.lookAgain(ctx, &seen) {
		switch {
		case seen.endsSale():
			return websocket.StatusPolicyViolation, seen.code
		case seen.err == nil && seen.isLast && seen.bid == nil && s.sent != nil:
			return websocket.StatusTryAgainLater, s.whyNotWinner(ctx) // no message takes a bid back
		case seen.err == nil && seen.isLast:
			return websocket.StatusNormalClosure, ""
		}
		if seen.isLast || !s.pause(ctx) {
			break
		}
	}
	return websocket.StatusTryAgainLater, auction.Unavailable
}

// whyNotWinner is for a bid that was sent though the last moment has none. It may only have reached the other voters late.
func (s *bidStream) whyNotWinner(ctx context.Context) auction.Code {
	if onSale, err := s.backend.HasBid(ctx, s.key, s.parentRoot, s.proposer, s.sent); err == nil && !onSale {
		return auction.Replaced
	}
	return auction.Unavailable
}

func (s *bidStream) send(ctx context.Context, socket *websocket.Conn, bid *eth.SignedBuilderBid) error {
	if bid == nil || s.sent != nil && bytes.Equal(bid.SSZ(), s.sent.SSZ()) {
		return nil
	}
	s.sent = bid
	return socket.Write(ctx, websocket.MessageBinary, append([]byte{bidMessage, byte(bid.Fork)}, bid.SSZ()...))
}

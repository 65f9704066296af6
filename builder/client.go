package builder

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/ingest/stream"
)

// These bound a client's memory. A relay refuses bids long before either.
const (
	maxUnanswered  = 1 << 16
	maxQueuedBytes = 8 << 20
)

var (
	// ErrClosed is the cause that Err reports after Close.
	ErrClosed = errors.New("the client is closed")
	// ErrBacklog means that a bid was not sent because the relay has stopped
	// reading or answering those before it.
	ErrBacklog = stream.ErrBacklog
)

// Client is one connection to one relay. It is safe for concurrent use.
type Client struct {
	conn           *stream.Conn
	dialer         Dialer
	relayURL       string
	key            *SecretKey
	uploads        *uploader
	stop           context.CancelCauseFunc
	done           chan struct{}
	terms          Terms
	startMeasuring func()
	// named is the last auction that the relay named. Only the reader uses it.
	named stream.Auction

	mu         sync.Mutex
	lastID     uint64
	unanswered map[uint64]*offer
	auctions   stream.Auctions
	err        error
	// Each of these is zero until it is known.
	lead, roundTrip time.Duration
	lastBidAt       time.Time
}

func start(conn *stream.Conn, welcome stream.Answer, dialer Dialer, relayURL string, key *SecretKey) *Client {
	ctx, stop := context.WithCancelCause(context.Background())
	terms := stream.ParseTerms(welcome.Detail)
	c := &Client{
		conn: conn, dialer: dialer, relayURL: relayURL, key: key,
		uploads: newUploader(conn, terms), stop: stop, done: make(chan struct{}),
		terms:      terms,
		unanswered: make(map[uint64]*offer),
	}
	c.startMeasuring = sync.OnceFunc(func() { go c.measure(ctx) })
	go c.uploads.run(ctx)
	go func() {
		c.fail(conn.Serve(ctx, func(record stream.Record) error { return c.handle(ctx, record) }, func() {}))
	}()
	return c
}

// Submit offers a SubmitBlockRequest in SSZ and waits for the answer. The
// bytes are cut and hashed only if the relay asks for them, and must not change
// once submitted.
//
// An error means that there was no answer, and the bid may be saved all the
// same. Ending ctx stops the wait but does not withdraw the bid.
func (c *Client) Submit(ctx context.Context, submission []byte) (Answer, error) {
	bid, err := BidOf(submission)
	if err != nil {
		return Answer{}, err
	}
	return c.await(ctx, &bid, func(fork string) ([]Piece, error) { return Cut(fork, submission) })
}

// SubmitBid is Submit for a bid whose payload is produced on demand.
func (c *Client) SubmitBid(ctx context.Context, bid Bid) (Answer, error) {
	return c.await(ctx, &bid, func(string) ([]Piece, error) { return bid.Pieces() })
}

// Send offers a bid and returns at once. Unless it returns an error, answered
// is called exactly once, with what Submit would return. It runs on the
// goroutine that reads the connection, so it must not block.
func (c *Client) Send(bid Bid, answered func(Answer, error)) error {
	pieces := bid.Pieces
	return c.sendBid(&bid, func(string) ([]Piece, error) { return pieces() }, answered)
}

// Terms returns what the relay said as the stream opened. The caller must not change them.
func (c *Client) Terms() Terms { return c.terms }

// ParentRoots returns the beacon roots that the relay has named for a slot and parent hash.
// If a bid with no ParentRoot has been answered Outbid, it was compared with the bids on these.
func (c *Client) ParentRoots(slot Slot, parent Hash) []Hash {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.auctions.Roots(slot, parent)
}

// Ping waits until the relay shows that it is still reading the stream.
func (c *Client) Ping(ctx context.Context) error {
	sent := time.Now()
	if err := c.conn.Ping(ctx); err != nil {
		return err
	}
	took := max(time.Since(sent), 1)
	c.mu.Lock()
	defer c.mu.Unlock()
	c.roundTrip = min(cmp.Or(c.roundTrip, took), took)
	return nil
}

// RoundTrip returns the time of the quickest ping so far, or zero.
func (c *Client) RoundTrip() time.Duration {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.roundTrip
}

// Done is closed once the connection has ended and every bid has had its
// answer or an error.
func (c *Client) Done() <-chan struct{} { return c.done }

// Err says why the connection ended. It is nil until then.
func (c *Client) Err() error {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.err
}

// Close ends the connection without waiting. Unanswered bids get ErrClosed.
func (c *Client) Close() error {
	c.stop(ErrClosed)
	return nil
}

func (c *Client) await(ctx context.Context, bid *Bid, produce producer) (Answer, error) {
	type outcome struct {
		answer Answer
		err    error
	}
	ended := make(chan outcome, 1)
	if err := c.sendBid(bid, produce, func(answer Answer, err error) { ended <- outcome{answer, err} }); err != nil {
		return Answer{}, err
	}
	select {
	case got := <-ended:
		return got.answer, got.err
	case <-ctx.Done():
		return Answer{}, ctx.Err()
	}
}

func (c *Client) sendBid(bid *Bid, produce producer, answered func(Answer, error)) error {
	offered := stream.Bid{SignedTrace: bid.Trace[:], RootSigned: bid.RootSigned, Trustless: bid.Trustless, Sequence: bid.Sequence, Void: bid.Void, MakesDeltas: c.terms.Deltas}
	if refusal := c.whyNotSend(bid); refusal != nil {
		go answered(Answer{Code: refusal.Code, Detail: refusal.Detail}, nil)
		return nil
	}
	offered.Pessimistic = bid.Pessimistic && c.terms.Pessimistic
	offered.Standby = bid.Standby && c.way().Lead > 0 // an earlier release would refuse the flag
	if c.terms.Roots {
		offered.ParentRoot = bid.ParentRoot
	}
	return c.send(offered.Record(), bid.Trace.Slot(), produce, answered)
}

// whyNotSend refuses a bid that the relay would misread.
func (c *Client) whyNotSend(bid *Bid) *auction.Refusal {
	switch t := c.terms; {
	case bid.Sequence != 0 && !t.Replacing, bid.Void && !t.Void:
		return auction.Refuse(auction.NoCancellations, "the relay does not let this builder replace its bids")
	case bid.RootSigned && !t.Roots:
		return auction.Refuse(Unavailable, "this relay takes no trace that names its beacon root, until it is upgraded")
	case bid.Pessimistic && !t.Pessimistic && t.Replacing: // only a listed builder can have collateral
		return auction.Refuse(Unavailable, "this relay might serve a pessimistic bid before its simulation, until it is upgraded")
	}
	return nil
}

// send numbers a bid or a blob, and queues it.
func (c *Client) send(record stream.Record, slot Slot, produce producer, answered func(Answer, error)) error {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.err != nil {
		return c.err
	}
	if len(c.unanswered) >= maxUnanswered {
		return ErrBacklog
	}
	c.lastID++
	record.ID = c.lastID
	if err := c.conn.Queue(record); err != nil {
		return err
	}
	if record.Kind == stream.KindBid {
		c.lastBidAt = time.Now()
	}
	c.unanswered[c.lastID] = &offer{id: c.lastID, slot: slot, isBid: record.Kind == stream.KindBid, produce: produce, answered: answered}
	return nil
}

func (c *Client) handle(ctx context.Context, record stream.Record) error {
	switch record.Kind {
	case stream.KindAnswer:
		return c.handleAnswer(record)
	case stream.KindAsk:
		c.requestUpload(record.ID, request{fork: string(record.Body)})
		return nil
	case stream.KindMissing:
		positions, err := stream.ParseMissing(record.Body)
		if err == nil {
			c.requestUpload(record.ID, request{missing: positions})
		}
		return err
	case stream.KindShared:
		shared, err := stream.ParseShared(record.Body)
		if bid := c.waiting(record.ID); bid != nil && err == nil {
			bid.shared.Store(&shared)
		}
		return err
	case stream.KindWhichRoot:
		return c.handleWhichRoot(ctx, record)
	case stream.KindReceipt:
		c.uploads.progress.update(gotReceipt)
		return nil
	case stream.KindLead:
		return c.handleLead(record)
	case stream.KindAuction:
		return c.handleAuction(record)
	case stream.KindTop:
		top, err := stream.ParseTopBid(record.Body)
		if err == nil && c.dialer.OnTopBid != nil {
			top.Attributes = c.named.Key.Attributes
			c.dialer.OnTopBid(top)
		}
		return err
	default:
		return nil // A newer relay may say more than this client understands.
	}
}

func (c *Client) handleAuction(record stream.Record) (err error) {
	if c.named, err = stream.ParseAuction(record.Body); err != nil {
		return err
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	c.auctions = c.auctions.With(c.named)
	return nil
}

func (c *Client) handleAnswer(record stream.Record) error {
	answer, err := stream.ParseAnswer(record.Body)
	if err != nil {
		return err
	}
	if _, unread := Answer(answer).BeatenOn(); unread {
		answer.Code = NotNeeded
	}
	c.mu.Lock()
	bid := c.unanswered[record.ID]
	delete(c.unanswered, record.ID)
	c.mu.Unlock()
	if bid == nil {
		return fmt.Errorf("the relay answered bid %d, which is not waiting", record.ID)
	}
	bid.finish(Answer(answer), nil)
	return nil
}

// waiting returns nil for a bid that has had its answer.
func (c *Client) waiting(id uint64) *offer {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.unanswered[id]
}

func (c *Client) requestUpload(id uint64, wanted request) {
	if wanted.bid = c.waiting(id); wanted.bid != nil {
		c.uploads.enqueue(wanted)
	}
}

func (c *Client) fail(err error) {
	c.stop(err)
	c.mu.Lock()
	c.err = err
	orphans := c.unanswered
	c.unanswered = nil
	c.mu.Unlock()
	for _, bid := range orphans {
		bid.finish(Answer{}, err)
	}
	close(c.done)
}

package tcpbids

import (
	"bufio"
	"context"
	"errors"
	"io"
	"net"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/tollgate-relay/tollgate/internal/chain/submission"
	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/ingest/wholebody"
	"github.com/tollgate-relay/tollgate/internal/web"
)

// Client is a builder's end of a connection, for tests and the lab. It is safe for concurrent use.
type Client struct {
	conn    net.Conn
	awaited sync.Map // a channel for each sequence number
	closed  chan struct{}

	writing  sync.Mutex
	sequence atomic.Uint32
}

// Dial connects and registers. The connection lasts until ctx ends.
func Dial(ctx context.Context, address string, builder auction.PublicKey) (*Client, error) {
	conn, err := new(net.Dialer).DialContext(ctx, "tcp", address)
	if err != nil {
		return nil, err
	}
	return Open(ctx, conn, builder)
}

// Open is Dial on a connection that is already made.
func Open(ctx context.Context, conn net.Conn, builder auction.PublicKey) (*Client, error) {
	context.AfterFunc(ctx, func() { _ = conn.Close() })
	c := &Client{conn: conn, closed: make(chan struct{})}
	go c.read()
	return c, WriteFrame(conn, make([]byte, apiKeySize), builder[:])
}

func (c *Client) read() {
	defer close(c.closed)
	for from := bufio.NewReader(c.conn); ; {
		answer, err := ReadAnswer(from)
		if err != nil {
			return
		}
		awaited, _ := c.awaited.LoadAndDelete(answer.Sequence)
		if to, ok := awaited.(chan Answer); ok {
			to <- answer
		}
	}
}

// Send is SendNumbered with the connection's next number.
func (c *Client) Send(flags Flags, body ...[]byte) (await func(context.Context) (Answer, error)) {
	return c.SendNumbered(c.sequence.Add(1), flags, body...)
}

// SendNumbered returns once the bid is written.
func (c *Client) SendNumbered(sequence uint32, flags Flags, body ...[]byte) (await func(context.Context) (Answer, error)) {
	c.writing.Lock()
	defer c.writing.Unlock()
	answered := make(chan Answer, 1)
	c.awaited.Store(sequence, answered)
	if WriteFrame(c.conn, append([][]byte{Header{Sequence: sequence, Flags: flags}.Bytes()}, body...)...) != nil {
		_ = c.conn.Close()
	}
	return func(ctx context.Context) (Answer, error) {
		select {
		case answer := <-answered:
			return answer, nil
		case <-ctx.Done():
			return Answer{}, ctx.Err()
		case <-c.closed:
			if len(answered) > 0 {
				return <-answered, nil
			}
			return Answer{}, net.ErrClosed
		}
	}
}

// Refusal undoes AnswerWith. It is nil for a bid that is saved.
func (a Answer) Refusal() *auction.Refusal {
	if a.Status == Good && a.Text == "" {
		return nil
	}
	for _, code := range matched {
		if wholebody.Reword(web.ErrorReply{Reason: code}).Message == a.Text {
			return &auction.Refusal{Code: code, Detail: a.Text}
		}
	}
	if rest, unread := strings.CutPrefix(a.Text, wholebody.Unread); unread {
		detail, _, _ := strings.Cut(rest, " [")
		return &auction.Refusal{Code: auction.NotNeeded, Detail: detail}
	}
	return &auction.Refusal{Code: auction.Code(strings.TrimSuffix(a.Text[strings.LastIndex(a.Text, "[")+1:], "]")), Detail: a.Text}
}

// ReadAnswer undoes Write.
func ReadAnswer(from io.Reader) (Answer, error) {
	length, err := ReadLength(from)
	if err != nil {
		return Answer{}, err
	}
	b, err := submission.ReadBytes(from, min(length, maxAnswerSize))
	if err != nil {
		return Answer{}, err
	}
	if length < answerSize || length > maxAnswerSize || order.Uint32(b[answerSize-4:]) != answerSize {
		return Answer{}, errors.New("the frame is not an answer")
	}
	return Answer{Sequence: order.Uint32(b), Status: Status(b[20]), Text: string(b[answerSize:])}, nil
}

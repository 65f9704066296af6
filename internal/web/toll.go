package web

import (
	"context"
	"errors"
	"io"
	"time"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
)

const (
	// tollStep is how much work is done between payments.
	tollStep = time.Millisecond
	// longestStretch bounds the charge for the work between two reads, in which the relay may have been paused.
	longestStretch = 200 * time.Millisecond
	// provedAllowance lets a listed builder's usual bid through without a wait.
	provedAllowance = 50 * time.Millisecond
)

// toll charges a client for the time that decoding its body takes, as that goes on. The
// bytes say little about it, since a few kilobytes of gzip can keep a core busy for a second.
type toll struct {
	ctx    context.Context //nolint:containedctx // Read takes none.
	queue  *Queue
	client Client
	// since is when the work under way began.
	since time.Time
	owed  time.Duration
}

func (b *Body) newToll(ctx context.Context) *toll {
	t := &toll{ctx: ctx, queue: new(Queue), client: b.Client, since: time.Now()}
	switch conn := connOf(b.request); {
	case conn == nil:
	case b.Client.Standing.isProved():
		t.queue, t.owed = conn.mux.provedStreams, -provedAllowance
	default:
		t.queue = conn.mux.unprovedStreams
	}
	return t
}

// paying has the client pay before each read.
func (t *toll) paying(from io.Reader) io.Reader {
	return readerFunc(func(p []byte) (int, error) {
		if t.count(); t.owed >= tollStep {
			if t.queue.Pay(t.ctx, t.client, t.owed) != nil {
				if eviction, ok := errors.AsType[*auction.Refusal](context.Cause(t.ctx)); ok {
					return 0, eviction
				}
				return 0, errTimedOut
			}
			t.owed, t.since = 0, time.Now()
		}
		return from.Read(p)
	})
}

// onWork is for reads that may yield any amount, and so are kept short.
func (t *toll) onWork(from io.Reader) io.Reader {
	return t.paying(readerFunc(func(p []byte) (int, error) { return from.Read(p[:min(len(p), readBytes)]) }))
}

// onWire is for reads that only wait. They stay whole, since the JSON parser moves all of an unfinished string before each.
func (t *toll) onWire(from io.Reader) io.Reader {
	return t.paying(readerFunc(func(p []byte) (int, error) {
		defer func() { t.since = time.Now() }()
		return from.Read(p)
	}))
}

func (t *toll) count() {
	now := time.Now()
	t.owed, t.since = t.owed+min(now.Sub(t.since), longestStretch), now
}

func (t *toll) end() {
	if t.count(); t.owed > 0 {
		t.queue.Charge(t.client, t.owed)
	}
}

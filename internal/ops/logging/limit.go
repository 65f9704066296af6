// Package logging keeps a fault that repeats from flooding the log.
package logging

import (
	"context"
	"log/slog"
	"sync"
	"time"

	"golang.org/x/time/rate"
)

const (
	repeatBurst = 5
	repeatEvery = 30 * time.Second
	// maxMessages is more than the program has, unless a library puts details in its messages.
	maxMessages = 1024
)

// LimitRepeats passes the first few warnings and errors with the same message,
// and then one now and again, whose "suppressed" counts those left out.
func LimitRepeats(next slog.Handler) slog.Handler {
	return limiter{Handler: next, repeats: &repeats{byMessage: map[string]*repeat{}}}
}

type limiter struct {
	slog.Handler
	repeats *repeats
}

func (l limiter) Handle(ctx context.Context, record slog.Record) error {
	if record.Level >= slog.LevelWarn {
		pass, suppressed := l.repeats.admit(record.Message, record.Time)
		if !pass {
			return nil
		}
		if suppressed > 0 {
			record = record.Clone()
			record.AddAttrs(slog.Int("suppressed", suppressed))
		}
	}
	return l.Handler.Handle(ctx, record)
}

func (l limiter) WithAttrs(attrs []slog.Attr) slog.Handler {
	return limiter{l.Handler.WithAttrs(attrs), l.repeats}
}

func (l limiter) WithGroup(name string) slog.Handler {
	return limiter{l.Handler.WithGroup(name), l.repeats}
}

type repeats struct {
	mu        sync.Mutex
	byMessage map[string]*repeat
}

type repeat struct {
	allowance  *rate.Limiter
	suppressed int
}

func (rs *repeats) admit(message string, at time.Time) (pass bool, suppressed int) {
	rs.mu.Lock()
	defer rs.mu.Unlock()
	r := rs.byMessage[message]
	if r == nil {
		if len(rs.byMessage) == maxMessages {
			clear(rs.byMessage)
		}
		r = &repeat{allowance: rate.NewLimiter(rate.Every(repeatEvery), repeatBurst)}
		rs.byMessage[message] = r
	}
	if !r.allowance.AllowN(at, 1) {
		r.suppressed++
		return false, 0
	}
	suppressed, r.suppressed = r.suppressed, 0
	return true, suppressed
}

// Package pace slows background reads down.
package pace

import (
	"context"
	"io"

	"golang.org/x/time/rate"
)

const pacedRead = 64 << 10

// Pace holds any number of readers to one rate between them.
type Pace struct {
	limiter *rate.Limiter
	turn    func(context.Context)
}

// New takes a function that may hold each read back further, or nil.
func New(bytesPerSecond int64, turn func(context.Context)) Pace {
	return Pace{rate.NewLimiter(rate.Limit(bytesPerSecond), 4*pacedRead), turn}
}

// Reader reads from another at the pace, until ctx ends.
func (p Pace) Reader(ctx context.Context, from io.Reader) io.Reader {
	return readerFunc(func(into []byte) (int, error) {
		into = into[:min(len(into), pacedRead)]
		if p.turn != nil {
			p.turn(ctx)
		}
		n, err := from.Read(into)
		if stopped := p.limiter.WaitN(ctx, n); stopped != nil {
			return n, stopped
		}
		return n, err
	})
}

type readerFunc func([]byte) (int, error)

func (f readerFunc) Read(into []byte) (int, error) { return f(into) }

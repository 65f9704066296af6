package blocksim

import (
	"context"
	"errors"
	"maps"
	"sync"
	"time"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/core/roster"
	"github.com/tollgate-relay/tollgate/internal/core/turns"
	"github.com/tollgate-relay/tollgate/internal/peer/rpc"
)

const (
	reportTurn rpc.Procedure[report, turns.Progress] = "simulation/turn"
	// A desk has up to maxLines, and forgets one that is unused for lineLife.
	maxLines, lineLife = 1024, 10 * time.Minute
)

// report is a relay's word on a bid that wants a simulator.
type report struct {
	Simulator auction.Hash
	Ticket    turns.Ticket
	Progress  turns.Progress
}

// desk keeps the line for each of a region's simulators. Every relay has one, since any voter may be asked.
type desk struct {
	born  time.Time
	mu    sync.Mutex
	lines map[auction.Hash]*line
}

type line struct {
	turns.Line
	usedAt  time.Time
	changed chan struct{}
}

// newDesk answers the region's reports.
func newDesk(peers rpc.Peers) *desk {
	d := &desk{born: time.Now(), lines: map[auction.Hash]*line{}}
	reportTurn.Handle(peers, d.answer)
	return d
}

// answer holds the report of a bid that waits until it has news, or it is time for the next report.
func (d *desk) answer(ctx context.Context, _ roster.RelayID, r report) (turns.Progress, error) {
	for refresh := time.After(turns.Refresh); ; {
		progress, changed, opens, err := d.take(r)
		if err != nil || progress.Stage != turns.Waiting {
			return progress, err
		}
		select {
		case <-changed:
		case <-opens:
		case <-refresh:
			return progress, nil
		case <-ctx.Done():
			return progress, ctx.Err()
		}
	}
}

func (d *desk) take(r report) (_ turns.Progress, changed <-chan struct{}, opens <-chan time.Time, _ error) {
	d.mu.Lock()
	defer d.mu.Unlock()
	l := d.lines[r.Simulator]
	if l == nil {
		if maps.DeleteFunc(d.lines, func(_ auction.Hash, l *line) bool { return time.Since(l.usedAt) > lineLife }); len(d.lines) >= maxLines {
			return turns.Progress{}, nil, nil, errors.New("too many simulators")
		}
		l = &line{changed: make(chan struct{})}
		d.lines[r.Simulator] = l
	}
	before, now := l.Changes, time.Since(d.born)
	progress := l.Report(now, r.Ticket, r.Progress)
	if l.usedAt = time.Now(); l.Changes != before {
		close(l.changed)
		l.changed = make(chan struct{})
	}
	if l.OpensAt > now {
		opens = time.After(l.OpensAt - now)
	}
	return progress, l.changed, opens, nil
}

func (d *desk) valid(bid *auction.Bid) {
	d.mu.Lock()
	defer d.mu.Unlock()
	for _, l := range d.lines {
		l.Valid(time.Since(d.born), bid.Key, bid.Rank)
	}
}

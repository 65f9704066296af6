package logging

import (
	"context"
	"io"
	"log/slog"
	"sync"
)

// maxQueuedBytes is minutes of the usual log, and seconds of the busiest debug log.
const maxQueuedBytes = 4 << 20

// Queue is a writer of log lines that never waits for their reader. It drops the lines
// that find it full or that the reader refuses, and says how many once it can.
type Queue struct {
	out io.Writer

	mu      sync.Mutex
	lines   []string
	bytes   int
	dropped int
	// emptied is nil unless a goroutine is writing.
	emptied chan struct{}
}

// NewQueue returns a Queue that writes to out.
func NewQueue(out io.Writer) *Queue { return &Queue{out: out} }

// Write takes one whole line.
func (q *Queue) Write(line []byte) (int, error) {
	q.mu.Lock()
	defer q.mu.Unlock()
	if q.bytes+len(line) > maxQueuedBytes {
		q.dropped++
		return len(line), nil
	}
	q.lines, q.bytes = append(q.lines, string(line)), q.bytes+len(line)
	if q.emptied == nil {
		q.emptied = make(chan struct{})
		go q.drain()
	}
	return len(line), nil
}

// drain writes a line at a time, so that processes that share a pipe do not tear each other's.
func (q *Queue) drain() {
	for line, found := q.next(); found; line, found = q.next() {
		_, err := io.WriteString(q.out, line)
		if dropped := q.account(err); dropped > 0 {
			slog.New(slog.NewJSONHandler(q.out, nil)).Warn("log lines were dropped, since nothing read them", "lines", dropped)
		}
	}
}

func (q *Queue) next() (line string, found bool) {
	q.mu.Lock()
	defer q.mu.Unlock()
	if len(q.lines) == 0 {
		close(q.emptied)
		q.lines, q.emptied = nil, nil
		return "", false
	}
	line, q.lines[0] = q.lines[0], ""
	q.lines, q.bytes = q.lines[1:], q.bytes-len(line)
	return line, true
}

// account takes a write's result, and returns the count to report now.
func (q *Queue) account(err error) (dropped int) {
	q.mu.Lock()
	defer q.mu.Unlock()
	if err != nil {
		q.dropped++
		return 0
	}
	dropped, q.dropped = q.dropped, 0
	return dropped
}

// Flush waits until every line is written, or ctx ends.
func (q *Queue) Flush(ctx context.Context) {
	q.mu.Lock()
	emptied := q.emptied
	q.mu.Unlock()
	if emptied != nil {
		select {
		case <-emptied:
		case <-ctx.Done():
		}
	}
}

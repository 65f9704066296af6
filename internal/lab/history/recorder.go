package history

import (
	"bufio"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"sync"
)

// backlog is how many records may wait for the file: several bursts' worth.
// Past it, Record waits, since a history with holes would convict the innocent.
const backlog = 1 << 16

// Options says where a Recorder puts its records.
type Options struct {
	// Path is a file to create and stream to. Empty means none.
	Path string
	// Keep holds the records in memory, for History.
	Keep bool
}

// Recorder collects records from many goroutines. A nil Recorder discards them.
type Recorder struct {
	keep    bool
	written chan error

	mu      sync.Mutex
	history History
	queue   chan Line // nil with no file, or once closed
}

// NewRecorder starts a recorder. It can fail only if options.Path is set.
func NewRecorder(options Options) (*Recorder, error) {
	r := &Recorder{keep: options.Keep}
	if options.Path == "" {
		return r, nil
	}
	file, err := os.Create(options.Path)
	if err != nil {
		return nil, fmt.Errorf("create history: %w", err)
	}
	queue := make(chan Line, backlog)
	r.queue, r.written = queue, make(chan error, 1)
	go func() { r.written <- errors.Join(writeLines(file, queue), file.Close()) }()
	return r, nil
}

// InMemory returns a recorder that keeps its records and writes no file.
func InMemory() *Recorder { return &Recorder{keep: true} }

// Record adds a copy of the record. Encoding and writing happen elsewhere.
func (r *Recorder) Record(record Record) {
	if r == nil {
		return
	}
	line := record.line()
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.keep {
		r.history.add(line)
	}
	if r.queue != nil {
		r.queue <- line
	}
}

// History returns what has been kept so far, in constant time. The result is
// read-only, and later records do not change it.
func (r *Recorder) History() *History {
	r.mu.Lock()
	defer r.mu.Unlock()
	snapshot := r.history
	return &snapshot
}

// Close finishes the file and reports any error in writing it.
func (r *Recorder) Close() error {
	if r == nil {
		return nil
	}
	r.mu.Lock()
	queue := r.queue
	r.queue = nil
	r.mu.Unlock()
	if queue == nil {
		return nil
	}
	close(queue)
	return <-r.written
}

// writeLines drains the queue even after an error, so that Record never hangs.
// It flushes whenever the queue is empty, so that a killed process loses little.
func writeLines(file io.Writer, queue <-chan Line) (err error) {
	buffered := bufio.NewWriterSize(file, 1<<18)
	encoder := json.NewEncoder(buffered)
	for line := range queue {
		if err == nil {
			err = encoder.Encode(line)
		}
		if err == nil && len(queue) == 0 {
			err = buffered.Flush()
		}
	}
	return err
}

package stream

import (
	"bytes"
	"net"
	"sync"
)

// Wire is the TCP connection beneath a client's websocket. The websocket
// library masks and writes a client's message 4 KiB at a time, and those system
// calls would be half the cost of an upload. A Wire makes them one.
type Wire struct {
	net.Conn
	// writing is a channel because it must be fair: a run of chunks would keep
	// winning a mutex from a waiting bid.
	writing chan struct{}

	mu       sync.Mutex
	gathered *bytes.Buffer // nil between messages
}

// NewWire wraps a connection. Pass the result to the websocket and to Conn.Over.
func NewWire(conn net.Conn) *Wire { return &Wire{Conn: conn, writing: make(chan struct{}, 1)} }

func (w *Wire) Write(p []byte) (int, error) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.gathered != nil {
		return w.gathered.Write(p)
	}
	return w.Conn.Write(p)
}

// gather sends everything that write writes at once.
func (w *Wire) gather(write func() error) error {
	w.writing <- struct{}{}
	defer func() { <-w.writing }()
	buffer := takeBuffer()
	defer buffers.Put(buffer)
	w.mu.Lock()
	w.gathered = buffer
	w.mu.Unlock()

	err := write()

	w.mu.Lock()
	defer w.mu.Unlock()
	w.gathered = nil
	if err == nil {
		_, err = buffer.WriteTo(w.Conn)
	}
	return err
}

// Package udp reads and writes datagrams in batches. On Linux it also moves a run of equal
// packets through the kernel as one (GSO and GRO), which costs a fraction of the CPU.
package udp

import (
	"errors"
	"iter"
	"net"
	"slices"
	"time"

	"golang.org/x/net/ipv4"
)

const (
	// MaxRun is the most bytes in one Run.
	MaxRun = 65507

	receiveBuffer = 16 << 20
	sendBuffer    = 4 << 20
	ancillarySize = 128
)

// Run is one or more packets laid end to end, all of one size but the last, which may be shorter.
type Run struct {
	Data       []byte
	PacketSize int
	Addr       *net.UDPAddr // where it came from, or is going
	// Set only on a socket that was given to Observe.
	Arrived time.Time // by the kernel's wall clock
	Dropped uint32    // runs that the socket's buffer had no room for, ever
}

// Packets yields each packet of the run.
func (r Run) Packets() iter.Seq[[]byte] { return slices.Chunk(r.Data, max(r.PacketSize, 1)) }

// Listen binds a socket with the largest buffers that the system allows.
func Listen(address string) (*net.UDPConn, error) {
	addr, err := net.ResolveUDPAddr("udp", address)
	if err != nil {
		return nil, err
	}
	conn, err := net.ListenUDP("udp", addr)
	if err != nil {
		return nil, err
	}
	growBuffers(conn)
	return conn, nil
}

// growBuffers halves its request until it is granted. Linux grants any request, up to its limit.
func growBuffers(conn *net.UDPConn) {
	for size := receiveBuffer; conn.SetReadBuffer(size) != nil && size > MaxRun; {
		size /= 2
	}
	_ = conn.SetWriteBuffer(sendBuffer)
}

// Reader reads batches from a socket, on one goroutine.
type Reader struct {
	conn     *batchConn
	messages []ipv4.Message
	runs     []Run
}

// NewReader returns a reader of up to batch runs at a time, each of up to size bytes.
func NewReader(conn *net.UDPConn, batch, size int) *Reader {
	r := &Reader{conn: newBatchConn(conn), messages: make([]ipv4.Message, batch)}
	for i := range r.messages {
		r.messages[i].Buffers = [][]byte{make([]byte, size)}
		r.messages[i].OOB = make([]byte, ancillarySize)
	}
	return r
}

// Each passes batches to handle until the socket is closed. A batch is valid only during the call.
func (r *Reader) Each(handle func([]Run)) error {
	for {
		n, err := r.conn.ReadBatch(r.messages, 0)
		if errors.Is(err, net.ErrClosed) {
			return nil
		}
		if err != nil {
			return err
		}
		r.runs = r.runs[:0]
		for _, m := range r.messages[:n] {
			from, _ := m.Addr.(*net.UDPAddr)
			run := Run{Data: m.Buffers[0][:m.N], PacketSize: m.N, Addr: from}
			readAncillary(&run, m.OOB[:m.NN])
			r.runs = append(r.runs, run)
		}
		handle(r.runs)
	}
}

// Writer writes batches to a socket, on one goroutine at a time.
type Writer struct {
	conn     *batchConn
	offload  bool
	messages []ipv4.Message
}

// NewWriter returns a writer for conn.
func NewWriter(conn *net.UDPConn) *Writer {
	return &Writer{conn: newBatchConn(conn), offload: canSegment(conn)}
}

// Write sends the runs in order, and returns how many the kernel refused.
func (w *Writer) Write(runs ...Run) (refused int) {
	for len(runs) > 0 {
		runs = runs[w.writeSome(runs):]
		if len(runs) == 0 {
			break
		}
		if !w.writeApart(runs[0]) {
			refused++
		}
		runs = runs[1:]
	}
	return refused
}

// writeSome returns how many runs went out before one that could not go as it is.
func (w *Writer) writeSome(runs []Run) (sent int) {
	count := 0
	for _, run := range runs {
		several := len(run.Data) > run.PacketSize
		if several && !w.offload {
			break
		}
		if count == len(w.messages) {
			w.messages = append(w.messages, ipv4.Message{Buffers: make([][]byte, 1)})
		}
		m := &w.messages[count]
		m.Buffers[0], m.Addr, m.OOB = run.Data, run.Addr, m.OOB[:0]
		if several {
			m.OOB = appendSegmentSize(m.OOB, run.PacketSize)
		}
		count++
	}
	for sent < count {
		n, err := w.conn.WriteBatch(w.messages[sent:count], 0)
		if err != nil {
			break
		}
		sent += n
	}
	return sent
}

// writeApart sends a run packet by packet, for a kernel, device or route that cannot segment it.
func (w *Writer) writeApart(run Run) bool {
	var singles []Run
	for packet := range run.Packets() {
		singles = append(singles, Run{Data: packet, PacketSize: len(packet), Addr: run.Addr})
	}
	return w.writeSome(singles) == len(singles)
}

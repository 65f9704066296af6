package bubble

import (
	"bytes"
	"errors"
	"net"
	"os"
	"sync"
	"syscall"
	"time"
)

// bufferBytes is about what Linux lets a connection hold. net.Pipe holds nothing, so two ends that both write would deadlock.
const bufferBytes = 4 << 20

// pipe is one direction of a connection.
type pipe struct {
	mu             sync.Mutex
	changed        sync.Cond
	buffer         bytes.Buffer
	reader, writer end
}

type end struct {
	closed   bool
	deadline time.Time
}

func newPipe() *pipe {
	p := new(pipe)
	p.changed.L = &p.mu
	return p
}

func (p *pipe) update(change func()) {
	p.mu.Lock()
	defer p.mu.Unlock()
	change()
	p.changed.Broadcast()
}

// await is called with the lock held.
func (p *pipe) await(e *end, ready func() bool) error {
	for {
		switch {
		case e.closed:
			return net.ErrClosed
		case !e.deadline.IsZero() && time.Until(e.deadline) <= 0:
			return os.ErrDeadlineExceeded
		case ready():
			return nil
		case e.deadline.IsZero():
			p.changed.Wait()
		default:
			alarm := time.AfterFunc(time.Until(e.deadline), func() { p.update(func() {}) })
			p.changed.Wait()
			alarm.Stop()
		}
	}
}

type conn struct {
	in, out       *pipe
	local, remote net.Addr
}

func (c *conn) Read(data []byte) (n int, err error) {
	p := c.in
	p.update(func() {
		if err = p.await(&p.reader, func() bool { return p.buffer.Len() > 0 || p.writer.closed }); err == nil {
			n, err = p.buffer.Read(data) // which gives io.EOF if empty
		}
	})
	return n, err
}

func (c *conn) Write(data []byte) (n int, err error) {
	p := c.out
	for n < len(data) && err == nil {
		p.update(func() {
			err = p.await(&p.writer, func() bool { return p.buffer.Len() < bufferBytes || p.reader.closed })
			if err == nil && p.reader.closed {
				err = syscall.EPIPE
			} else if err == nil {
				written, _ := p.buffer.Write(data[n:min(len(data), n+bufferBytes-p.buffer.Len())])
				n += written
			}
		})
	}
	return n, err
}

func (c *conn) CloseWrite() error {
	c.out.update(func() { c.out.writer.closed = true })
	return nil
}

func (c *conn) Close() error {
	c.in.update(func() { c.in.reader.closed = true })
	return c.CloseWrite()
}

func (c *conn) SetReadDeadline(deadline time.Time) error {
	c.in.update(func() { c.in.reader.deadline = deadline })
	return nil
}

func (c *conn) SetWriteDeadline(deadline time.Time) error {
	c.out.update(func() { c.out.writer.deadline = deadline })
	return nil
}

func (c *conn) SetDeadline(deadline time.Time) error {
	return errors.Join(c.SetReadDeadline(deadline), c.SetWriteDeadline(deadline))
}

func (c *conn) LocalAddr() net.Addr  { return c.local }
func (c *conn) RemoteAddr() net.Addr { return c.remote }

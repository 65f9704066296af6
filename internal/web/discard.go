package web

import (
	"errors"
	"io"
	"net/http"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
)

const (
	// discardBytes is large because the cost of discarding is mostly per read.
	discardBytes = 512 << 10
	// maxDiscardBytes covers the largest body that any endpoint takes.
	maxDiscardBytes = 48 << 20
	// maxLargeDiscards keeps slow senders from each holding a buffer that large.
	maxLargeDiscards = 64
)

var (
	discardBuffers = sync.Pool{New: func() any { return new([discardBytes]byte) }}
	largeDiscards  = semaphore.NewWeighted(maxLargeDiscards)
)

// ReplyEarly sends a reply at once, then throws away what is left of the
// request. Otherwise net/http would close the connection on a large unread
// body, and a sender that is still writing might never see the reply.
func ReplyEarly(w http.ResponseWriter, r *http.Request, reply ErrorReply) {
	controller := http.NewResponseController(w)
	_ = controller.EnableFullDuplex()
	if reply.Reason == auction.TooLarge {
		w.Header().Set("Connection", "close")
	}
	reply.Write(w)
	_ = controller.Flush()
	_ = controller.SetReadDeadline(time.Now().Add(BodyTimeout))
	if !discard(connOf(r), http.MaxBytesReader(w, r.Body, maxDiscardBytes)) {
		// Hang up, or the rest of the body would be taken for a new request.
		panic(http.ErrAbortHandler)
	}
}

func discard(conn *countedConn, body io.Reader) (reachedEnd bool) {
	if !largeDiscards.TryAcquire(1) {
		_, err := io.Copy(io.Discard, body)
		return err == nil
	}
	defer largeDiscards.Release(1)
	buffer, _ := discardBuffers.Get().(*[discardBytes]byte)
	defer discardBuffers.Put(buffer)
	if conn != nil {
		conn.bin.Store(&buffer[0])
		defer conn.bin.Store(nil)
	}
	for {
		if _, err := body.Read(buffer[:]); err != nil {
			return errors.Is(err, io.EOF)
		}
	}
}

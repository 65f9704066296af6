package validation

import (
	"sync"
	"time"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/payload"
)

const (
	// inboxLife outlasts the moment in which a public blob reaches every relay of a region.
	inboxLife = time.Second
	// senderPatience is how long a blob that one neighbour is sending is waited for, before another sends it too.
	senderPatience = 50 * time.Millisecond
)

// inbox has the blobs that this relay was lately asked to check. Every relay of a region gets a public
// blob at once and asks the same voter, whose link their copies would fill for longer than the check takes.
type inbox struct {
	mu    sync.Mutex
	blobs map[auction.Hash]*expected
}

type expected struct {
	once    sync.Once
	arrived chan struct{}
	blob    payload.Piece
}

func (in *inbox) expect(name auction.Hash) (e *expected, first bool) {
	in.mu.Lock()
	defer in.mu.Unlock()
	if e = in.blobs[name]; e != nil {
		return e, false
	}
	e = &expected{arrived: make(chan struct{})}
	in.blobs[name] = e
	time.AfterFunc(inboxLife, func() {
		in.mu.Lock()
		defer in.mu.Unlock()
		delete(in.blobs, name)
	})
	return e, true
}

func (in *inbox) put(blob payload.Piece) {
	e, _ := in.expect(blob.Name)
	e.once.Do(func() {
		e.blob = blob
		close(e.arrived)
	})
}

// await returns a blob if it is here or on its way. If not, the caller is to have it sent.
func (in *inbox) await(name auction.Hash) (blob payload.Piece, found bool) {
	e, first := in.expect(name)
	if first {
		return blob, false
	}
	select {
	case <-e.arrived:
		return e.blob, true
	case <-time.After(senderPatience):
		return blob, false
	}
}

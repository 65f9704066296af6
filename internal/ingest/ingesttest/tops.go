package ingesttest

import (
	"sync"
	"sync/atomic"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
)

// Tops is an ingest.Tops that serves every auction until it is told otherwise.
type Tops struct {
	CutOff atomic.Bool
	// Gone has the keys of the auctions that are not served.
	Gone sync.Map
}

// Ready implements ingest.Tops.
func (t *Tops) Ready() error {
	if t.CutOff.Load() {
		return auction.NoMajority
	}
	return nil
}

// Serves implements ingest.Tops.
func (t *Tops) Serves(key auction.Key) bool {
	_, gone := t.Gone.Load(key)
	return !gone && !t.CutOff.Load()
}

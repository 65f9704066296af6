// Package ingesttest has parts for tests' stand-ins for a relay.
package ingesttest

import (
	"sync"

	"github.com/tollgate-relay/tollgate/internal/payload/courier"
)

// Pieces gives a backend its UsePieces. The zero value is ready, and keeps up to 160 MiB.
type Pieces struct {
	mu    sync.Mutex
	table *courier.Table
}

// UsePieces implements part of ingest.Backend.
func (p *Pieces) UsePieces(use func(*courier.Table)) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.table == nil {
		p.table = courier.NewTable(160 << 20)
	}
	use(p.table)
}

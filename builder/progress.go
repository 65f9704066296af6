package builder

import (
	"sync"
	"time"
)

// Progress is how a client's uploads are going. It tells a slow link from a slow relay.
type Progress struct {
	// Uploading is the total time for which some upload has been on its way.
	// Without Dialer.Receipts, an upload ends once the socket has taken it.
	Uploading time.Duration
	// LastReceipt is when the relay last said that it had read a chunk.
	LastReceipt time.Time
	// Unread counts the chunks that have had no receipt.
	Unread int
	// ChunkTime is about the longest that a full chunk has lately taken, or zero before the first.
	ChunkTime time.Duration
}

// Progress returns that of the client's uploads so far.
func (c *Client) Progress() Progress { return c.uploads.progress.update(func(*progress) {}) }

type progress struct {
	mu sync.Mutex
	Progress
	asOf    time.Time
	writing bool
	// chunkSince is when the oldest unread chunk became the oldest.
	chunkSince time.Time
}

func (p *progress) update(change func(*progress)) Progress {
	p.mu.Lock()
	defer p.mu.Unlock()
	now := time.Now()
	if getsReceipts := !p.LastReceipt.IsZero(); p.writing || getsReceipts && p.Unread > 0 {
		p.Uploading += now.Sub(p.asOf)
	}
	p.asOf = now
	change(p)
	return p.Progress
}

func beganUpload(p *progress) { p.writing = true }
func wroteUpload(p *progress) { p.writing = false }

func sentChunk(p *progress) {
	if p.Unread++; p.Unread == 1 {
		p.chunkSince = p.asOf
	}
}

func gotReceipt(p *progress) {
	if p.Unread--; p.Unread > 0 { // an upload's last chunk may be short
		p.ChunkTime = max(p.asOf.Sub(p.chunkSince), p.ChunkTime*3/4)
	}
	p.LastReceipt, p.chunkSince = p.asOf, p.asOf
}

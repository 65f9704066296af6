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
}

// Progress returns that of the client's uploads so far.
func (c *Client) Progress() Progress { return c.uploads.progress.update(func(*progress) {}) }

type progress struct {
	mu sync.Mutex
	Progress
	asOf    time.Time
	writing bool
	// unread counts the chunks that have had no receipt.
	unread int
}

func (p *progress) update(change func(*progress)) Progress {
	p.mu.Lock()
	defer p.mu.Unlock()
	now := time.Now()
	if getsReceipts := !p.LastReceipt.IsZero(); p.writing || getsReceipts && p.unread > 0 {
		p.Uploading += now.Sub(p.asOf)
	}
	p.asOf = now
	change(p)
	return p.Progress
}

func beganUpload(p *progress) { p.writing = true }
func wroteUpload(p *progress) { p.writing = false }
func sentChunk(p *progress)   { p.unread++ }
func gotReceipt(p *progress)  { p.unread, p.LastReceipt = p.unread-1, p.asOf }

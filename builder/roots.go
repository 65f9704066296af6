package builder

import (
	"context"

	"github.com/tollgate-relay/tollgate/internal/ingest/stream"
)

func (c *Client) handleWhichRoot(ctx context.Context, record stream.Record) error {
	asked, err := stream.ParseWhichRoot(record.Body)
	if bid := c.waiting(record.ID); bid != nil && err == nil {
		go c.sayRoot(ctx, bid, asked)
	}
	return err
}

// sayRoot does not wait for the uploader, and holds up none of its work.
func (c *Client) sayRoot(ctx context.Context, bid *offer, asked stream.WhichRoot) {
	if c.dialer.FindRoot != nil {
		pieces := func() ([]Piece, error) { return bid.payload(asked.Fork) }
		if root, err := c.dialer.FindRoot(asked.Fork, pieces, asked.Roots); err == nil {
			_ = stream.WriteUpload(chunkWriter{ctx, c.uploads, bid}, []Piece{{Data: root[:]}}, func(Hash) bool { return false }) // see upload
			return
		}
	}
	_ = c.conn.Queue(stream.Record{Kind: stream.KindAbort, ID: bid.id})
}

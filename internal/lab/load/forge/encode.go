package forge

import (
	"bytes"
	"net"
	"sync/atomic"

	"github.com/klauspost/compress/gzip"

	"github.com/tollgate-relay/tollgate/internal/chain/eth"
	"github.com/tollgate-relay/tollgate/internal/lab/load/traffic"
)

// Encode returns a body for the standard endpoint, as slices to be read in order.
func (b *Bid) Encode(encoding traffic.Encoding) (parts [][]byte, err error) {
	if b.encoding == encoding {
		return [][]byte{b.encoded}, nil
	}
	if encoding.IsSSZ() {
		parts = b.Parts()
	} else {
		parts = make([][]byte, 1)
		parts[0], err = eth.JoinJSON(b.Fork(), b.UnnamedPieces())
	}
	if err != nil || !encoding.IsGzip() {
		return parts, err
	}
	var zipped bytes.Buffer
	zipper, err := gzip.NewWriterLevel(&zipped, gzip.BestSpeed)
	if err != nil {
		return nil, err
	}
	if _, err := (*net.Buffers)(&parts).WriteTo(zipper); err != nil {
		return nil, err
	}
	err = zipper.Close()
	return [][]byte{zipped.Bytes()}, err
}

// EncodeAhead keeps a body that is slow to encode, and takes its size from the
// budget. Once that has run out, bodies are left for Encode to make.
func (b *Bid) EncodeAhead(encoding traffic.Encoding, budget *atomic.Int64) error {
	if encoding == "" || encoding == traffic.SSZ || budget.Load() <= 0 {
		return nil
	}
	parts, err := b.Encode(encoding)
	if err == nil {
		b.encoded, b.encoding = parts[0], encoding
		budget.Add(-int64(cap(b.encoded)))
	}
	return err
}

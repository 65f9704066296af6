package load

import (
	"context"
	"errors"
	"io"
	"net"
	"net/http"
	"strconv"
	"time"

	"github.com/tollgate-relay/tollgate/internal/base/wait"
	"github.com/tollgate-relay/tollgate/internal/chain/eth"
	"github.com/tollgate-relay/tollgate/internal/ingest/wholebody"
	"github.com/tollgate-relay/tollgate/internal/lab/load/traffic"
)

const (
	// stallTime is how long a hostile builder keeps a relay waiting.
	stallTime = 2 * time.Second
	dripPause = 20 * time.Millisecond
)

var errStalled = errors.New("the builder stalled on purpose")

// upload sends a whole-body bid to the standard endpoint.
func (b *bidding) upload(ctx context.Context, a *attempt, sent *dehydrator) error {
	var parts [][]byte
	if err := a.offer.encode(sent, func(encoded [][]byte) { parts = encoded }); err != nil {
		return err
	}
	r := request{
		relay:  b.endpointFor(a),
		path:   wholebody.Path,
		header: a.offer.header(),
		body:   new(net.Buffers(parts)),
	}
	if sequence := a.offer.Sequence; sequence != 0 {
		r.path += "?cancellations=1"
		r.header.Set(wholebody.SequenceHeader, strconv.FormatUint(sequence, 10))
	}
	for _, part := range parts {
		r.size += len(part)
	}
	if conduct := a.offer.Conduct; conduct == traffic.Stall || conduct == traffic.Drip {
		rest := &slowReader{ctx: ctx, source: r.body, drip: conduct == traffic.Drip, until: time.Now().Add(stallTime)}
		r.body = io.MultiReader(io.LimitReader(r.body, hostilePrefix), rest)
	}
	answer, err := r.do(ctx, b.poster(a))
	if err != nil {
		return err
	}
	return answer.refusalUnless([]int{http.StatusOK})
}

// hostilePrefix is the signed trace, and enough besides to flush the client's buffer.
const hostilePrefix = int64(eth.PrefixSize + 4096)

// slowReader gives a byte at a time or none at all, and then fails.
type slowReader struct {
	ctx    context.Context //nolint:containedctx // Read takes none
	source io.Reader
	drip   bool
	until  time.Time
}

func (s *slowReader) Read(p []byte) (int, error) {
	for wait.For(s.ctx, dripPause) && time.Now().Before(s.until) {
		if s.drip {
			return s.source.Read(p[:min(len(p), 1)])
		}
	}
	return 0, errStalled
}

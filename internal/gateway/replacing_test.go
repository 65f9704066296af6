package gateway_test

import (
	"context"
	"fmt"
	"net/http"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tollgate-relay/tollgate/internal/base/knownbug"
	"github.com/tollgate-relay/tollgate/internal/chain/eth"
	"github.com/tollgate-relay/tollgate/internal/chain/eth/ethtest"
	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/gateway"
	"github.com/tollgate-relay/tollgate/internal/ingest"
	"github.com/tollgate-relay/tollgate/internal/ingest/wholebody"
	"github.com/tollgate-relay/tollgate/internal/web/webtest"
)

// noteSequence has a relay refuse each bid with its sequence.
func (r *relay) noteSequence() (last *atomic.Uint64) {
	last = new(atomic.Uint64)
	r.judgeWith(func(_ context.Context, offer *ingest.Offer) error {
		last.Store(offer.Sequence)
		return outbid
	})
	return last
}

func TestBidsKeepTheirOrderAcrossGatewaysAndReplays(t *testing.T) {
	t.Parallel()
	r := startRelay(t, networkIn(eth.Electra))
	last, first, second := r.noteSequence(), startGateway(t, gateway.Config{}, r), startGateway(t, gateway.Config{}, r)
	body := ethtest.NewBody(eth.Electra, 1, 2000, 0)
	low, high := newBid(r.network, 1, body).SSZ(), newBid(r.network, 2, body).SSZ()
	const path = wholebody.Path + "?cancellations=1"
	numbered := func(header string) webtest.Headers {
		return webtest.Headers{"Content-Type": webtest.SSZType, "x-sequence": header}
	}
	sequence := func(f *front, header string, bid []byte) uint64 {
		f.Post(t, path, numbered(header), bid).RequireRefusal(t, http.StatusAccepted, auction.Outbid)
		return last.Load()
	}
	require.EqualValues(t, 1, sequence(first, "0", low))
	require.EqualValues(t, uint64(1_800_000_000_000_000_001), sequence(second, "1800000000000000000", low))
	for _, bad := range []string{"-1", "soon", "18446744073709551615"} {
		first.Post(t, path, numbered(bad), low).RequireRefusal(t, http.StatusBadRequest, auction.Malformed)
	}

	require.EqualValues(t, 1, sequence(first, "", low), "a replay that has lost its header is no newer")

	low = newBid(r.network, 3, body).SSZ()
	earliest := sequence(first, "", low)
	require.Greater(t, sequence(second, "", high), earliest)
	require.Greater(t, sequence(first, "", high), earliest)
	require.Equal(t, earliest, sequence(first, "", low), "a replay is no newer")
}

func TestAReplayWithNoSequenceIsNoNewerAtAnotherGateway(t *testing.T) {
	t.Parallel()
	r := startRelay(t, networkIn(eth.Electra))
	last, first, second := r.noteSequence(), startGateway(t, gateway.Config{}, r), startGateway(t, gateway.Config{}, r)
	body := ethtest.NewBody(eth.Electra, 1, 2000, 0)
	low, high := newBid(r.network, 1, body).SSZ(), newBid(r.network, 2, body).SSZ()
	sequence := func(f *front, bid []byte) uint64 {
		f.Post(t, wholebody.Path+"?cancellations=1", webtest.Headers{"Content-Type": webtest.SSZType}, bid).RequireRefusal(t, http.StatusAccepted, auction.Outbid)
		return last.Load()
	}
	sequence(first, low)
	var breach error
	if latest, replayed := sequence(first, high), sequence(second, low); replayed > latest {
		breach = fmt.Errorf("the replay got sequence %d, and so replaces the bid with %d", replayed, latest)
	}
	knownbug.Expect(t, "N40", breach)
}

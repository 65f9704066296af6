package ingest_test

import (
	"context"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tollgate-relay/tollgate/builder"
	"github.com/tollgate-relay/tollgate/internal/base/bubble"
	"github.com/tollgate-relay/tollgate/internal/chain/eth/ethtest"
	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/ingest"
	"github.com/tollgate-relay/tollgate/internal/payload"
)

const archivedSlot = 1

func (*fakeBackend) IsArchived(slot auction.Slot) bool { return slot == archivedSlot }

func TestAHungArchiveTakesNoPlaceFromOtherReadBacks(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		bid := smallBid(0, 100)
		hung, mend := context.WithCancel(t.Context())
		relay := serve(t, &fakeBackend{savedBid: func(slot auction.Slot, _ auction.Hash, _ auction.PublicKey) (payload.Payload, error) {
			if slot == archivedSlot {
				<-hung.Done()
			}
			return bid.Payload, nil
		}}, ingest.Limits{})
		read := func(slot auction.Slot) error {
			_, err := builder.Dialer{DialContext: bubble.Dial}.SavedBid(t.Context(), relay.URL, ethtest.Builder(0), slot, bid.Trace.BlockHash)
			return err
		}
		var readers sync.WaitGroup
		defer readers.Wait()
		defer mend()
		for range 32 {
			readers.Go(func() { _ = read(archivedSlot) })
			time.Sleep(100 * time.Millisecond)
		}
		require.NoError(t, read(bid.Trace.Slot))
	})
}

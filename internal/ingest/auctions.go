package ingest

import (
	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/ingest/stream"
)

// Opened is told of each auction, one at a time. It does not block, so it may be called under a lock.
func (a *API) Opened(key auction.Key, parentRoot auction.Hash) {
	a.opened.Store(new(a.auctions().With(stream.Auction{Key: key, ParentRoot: parentRoot})))
}

func (a *API) auctions() stream.Auctions {
	if all := a.opened.Load(); all != nil {
		return *all
	}
	return nil
}

// tellAuctions comes before outbid for a bid that named no root, so that its sender can tell which roots that holds for.
func (s *session) tellAuctions() {
	if all := s.api.opened.Load(); s.told.Swap(all) != all {
		for _, named := range *all {
			s.send(named.Record())
		}
	}
}

package relay

import (
	"sync"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
)

// watchers are those who want to hear of each new top bid.
type watchers struct {
	all sync.Map
}

// WatchTop implements ingest.Backend.
func (r *Relay) WatchTop(changed func(*auction.Bid)) (stop func()) {
	r.watchers.all.Store(&changed, changed)
	return func() { r.watchers.all.Delete(&changed) }
}

func (w *watchers) tell(bid *auction.Bid) {
	for _, watcher := range w.all.Range {
		if changed, ok := watcher.(func(*auction.Bid)); ok {
			changed(bid)
		}
	}
}

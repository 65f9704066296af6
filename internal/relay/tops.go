package relay

import "github.com/tollgate-relay/tollgate/internal/core/auction"

// Serves implements ingest.Tops.
func (r *Relay) Serves(key auction.Key) bool {
	return r.headers.snapshot.Load().Serves(key, sinceBoot())
}

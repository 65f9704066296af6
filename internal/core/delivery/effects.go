package delivery

import (
	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/core/host"
	"github.com/tollgate-relay/tollgate/internal/core/message"
	"github.com/tollgate-relay/tollgate/internal/core/roster"
)

// Lookup asks which bids for a block are on disk. LookedUp follows, unless the disk fails.
type Lookup struct {
	message.Locate
	// Roster is for the caller to note which node asked.
	Roster roster.Fingerprint
	asker  host.Route
}

// Publish asks for a signed block, with the payload in memory, to be sent to
// this relay's beacon nodes. Published follows.
type Publish struct {
	Bid   *auction.Bid
	Root  auction.Hash
	Block []byte
	// Roster is for the caller to note which node asked.
	Roster roster.Fingerprint
}

// Delivered asks for a published block's bid to be recorded. If the block was bid several
// times, relays may name different bids, and the lowest is the truest: see record.go.
type Delivered struct{ Bid *auction.Bid }

// InvalidPayload is news that the execution engines of a quorum have refused a bid's payload.
type InvalidPayload struct {
	Bid    *auction.Bid
	Detail string
}

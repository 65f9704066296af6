// Package locate finds which relays hold the bids for a block (search.go, lookup.go), and fetches a payload from one (fetch.go).
//
// Invariant: a block is called unknown only when every voter has denied it. An acknowledged bid has a copy in every
// quorum, but lost disks can leave its last copy anywhere. So if 34 voters of 35 say "no", the answer is still "unavailable".
package locate

import (
	"time"

	"github.com/tollgate-relay/tollgate/internal/core/delivery/env"
)

// Locator asks and answers questions about a block's bids. Each Search and Fetch belongs to its caller.
type Locator struct {
	*env.Env
	// sendingUntil is when the payloads that were fetched for signed blocks should all have left.
	sendingUntil time.Duration
}

package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tollgate-relay/tollgate/internal/base/knownbug"
)

// The signed block is the same at either value, and the relay that died may have served either.
func TestTheRecordIsTheSignedValueThoughAnotherRelayIsDown(t *testing.T) {
	var breach error
	tell(t, func(s story) {
		first := s.bidEarly()
		s.runFor(staleLimit)
		s.offersProposer(s.follower(euNorth), first)
		s.raise(first, 3000, usWest)
		s.follower(euWest).process.killed = true
		s.runUntil(s.slotStart(first.Key.Slot))
		s.delivers(s.follower(tokyo), first, deliveryLimit)
		s.runFor(2 * time.Second)
		require.NotEmpty(t, s.ledger.recorded)
		if recorded := s.ledger.recorded[0]; recorded != first {
			breach = fmt.Errorf("the proposer signed %v, and the record is %v", first, recorded)
		}
	})
	knownbug.Expect(t, "T11", breach)
}

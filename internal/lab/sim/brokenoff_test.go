package sim

import (
	"testing"
	"time"

	"github.com/tollgate-relay/tollgate/internal/lab/load/traffic"
)

func TestAnUploadThatBreaksOffKeepsNoBetterBidOut(t *testing.T) {
	tellOfABrokenUpload(t, 0)
}

// Its bytes come too often for it to count as stalled.
func TestAnUploadThatTricklesKeepsNoBetterBidOut(t *testing.T) {
	tellOfABrokenUpload(t, 25*ms)
}

func tellOfABrokenUpload(t *testing.T, chunkEvery time.Duration) {
	t.Helper()
	tell(t, func(s story) {
		key, entry := s.open(1), s.follower(usEast)
		s.save(key, 1, usEast)
		claim := s.newBid(key, 900, honestBuilders)
		claim.flaw, claim.chunkEvery = brokenOff, chunkEvery
		for part := range uint32(130) {
			claim.transactions = append(claim.transactions, traffic.Tx{ID: 1000 + part, Size: 65_000})
		}
		s.offer(claim, entry)
		s.runFor(200 * ms)

		honest := s.newBid(key, 50, 2)
		s.offer(honest, entry)
		if s.runFor(fairLimit / 2); !honest.acked() {
			s.violate(Fair, "%v was not saved in %v", honest, fairLimit/2)
		}
	})
}

// In these seeds, blocks that hang or have bad blobs crowd the line for a simulator.
func TestNoFloodKeepsAnHonestBidFromTheSimulator(t *testing.T) {
	t.Parallel()
	for _, seed := range []uint64{702, 902, 1642, 2602, 5922, 10842, 15882, 32462} {
		for _, violation := range Run(seed, Trace{}).Violations {
			t.Errorf("seed %d: %v", seed, violation)
		}
	}
}

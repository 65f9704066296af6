package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tollgate-relay/tollgate/internal/base/knownbug"
)

// leap has some clocks, and then some beacon nodes, go an hour ahead for a moment.
func (s story) leap(clocks, nodes group) {
	for _, r := range s.list(clocks) {
		s.stepClock(r, time.Hour, time.Second)
	}
	s.runFor(500 * ms)
	far := s.newKey(s.slotOnSale(s.now + time.Hour))
	for _, r := range s.list(nodes) {
		head := r.feed.head
		r.turnTo(far)
		r.feed.head = head
	}
	s.runFor(time.Second)
}

// leapt says whether any relay has left the present behind.
func (s story) leapt() error {
	for _, r := range s.relays {
		if newest := r.process.node.Status(r.clocks()).Newest; newest > s.slotOnSale(s.now)+1 {
			return fmt.Errorf("%v is in slot %d", r, newest)
		}
	}
	return nil
}

func TestNeitherMostClocksNorMostNodesTakeTheNetworkToAFarSlot(t *testing.T) {
	for name, c := range map[string]struct{ clocks, nodes group }{
		"all clocks and one region's nodes": {everyone, in(usEast)},
		"all nodes":                         {only(), everyone},
	} {
		t.Run(name, func(t *testing.T) {
			tell(t, func(s story) {
				s.save(s.open(1), 1, usEast)
				s.leap(c.clocks, c.nodes)
				require.NoError(t, s.leapt())
			})
		})
	}
}

func TestMostClocksAndMostNodesTogetherDoNotEndEveryAuction(t *testing.T) {
	tell(t, func(s story) {
		s.save(s.open(1), 1, usEast)
		s.leap(everyone, everyone)
		knownbug.Expect(t, "N1", s.leapt())
	})
}

func TestARelayThatStartsWhileAllNodesAreFarAheadDoesNotFollowThem(t *testing.T) {
	tell(t, func(s story) {
		for _, r := range s.relays {
			s.stop(r, crash, ms)
		}
		s.runFor(time.Second)
		s.leap(only(), everyone)
		require.NoError(t, s.leapt())
	})
}

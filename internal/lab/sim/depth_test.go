package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/core/gossip"
	"github.com/tollgate-relay/tollgate/internal/core/host"
)

func TestNoHeaderIsServedUntilAReorgsDepthIsKnown(t *testing.T) {
	t.Parallel()
	for name, heard := range map[string]bool{"from its events": true, "after a gap in the stream": false} {
		t.Run(name, func(t *testing.T) {
			tell(t, func(s story) {
				r := s.follower(tokyo)
				old, otherFork, _ := s.forkTwoDeep(r)

				if !heard {
					s.breakStream(r, 40*ms)
				}
				s.announce(otherFork, func(*relay) bool { return false })
				r.turnTo(otherFork)
				if !heard {
					s.runFor(40 * ms)
					require.Same(t, gossip.Unreplaced, s.header(r, old).Refusal)
					r.turnTo(otherFork) // announced again, and now heard
				}
				s.refuses(r, old, auction.AbandonedParent)
			})
		})
	}
}

// Its node answers within half a millisecond, so it is asked more often than that.
func TestARelayThatMissedAReorgServesNothingUntilItsNodeHasAnswered(t *testing.T) {
	tell(t, func(s story) {
		old := s.open(1)
		s.save(old, 9, usEast)
		r := s.follower(tokyo)
		s.runFor(300 * ms)
		r.kill()
		replacement := s.newKey(1)
		s.announce(replacement, only(r))
		s.runFor(50 * ms)
		r.start()
		for range 2000 {
			s.askHeader(r, old, nil, func(host.Answer) {})
			s.runFor(ms / 20)
		}
		require.Empty(t, s.violations)
		require.Same(t, gossip.Unreplaced, s.header(r, old).Refusal)
		r.turnTo(replacement) // announced again, and now heard
		s.refuses(r, old, auction.AbandonedParent)
	})
}

func TestANodeThatGivesNoHeadersIsBelievedOnHowDeepItsReorgWent(t *testing.T) {
	t.Parallel()
	for name, fail := range map[string]func(*world, *relay, time.Duration){
		"it denies its blocks": (*world).denyBlocks, "it drops the stream": (*world).breakStream,
	} {
		t.Run(name, func(t *testing.T) {
			tell(t, func(s story) {
				deep, shallow := s.follower(tokyo), s.follower(usEast)
				old, otherFork, b := s.forkTwoDeep(deep)

				reorgAt := func(r *relay, to auction.Key) {
					s.announce(to, only())
					r.turnTo(to)
					fail(s.world, r, time.Second)
				}
				reorgAt(shallow, s.newKey(2))
				reorgAt(deep, otherFork)
				s.runFor(50 * ms)
				s.serves(shallow, b)
				s.refuses(deep, old, auction.Unavailable)
			})
		})
	}
}

func TestARelayThatMissedAnAnnouncementStillBelievesItsReorgsDepth(t *testing.T) {
	tell(t, func(s story) {
		r := s.follower(tokyo)
		old, otherFork, b := s.forkTwoDeep(r)
		s.stop(r, crash, ms)
		s.runFor(2 * staleLimit)
		s.serves(r, b)
		s.announce(otherFork, only())
		r.turnTo(otherFork)
		s.denyBlocks(r, time.Second)
		s.runFor(50 * ms)
		s.refuses(r, old, auction.Unavailable)
	})
}

// The reorg is undone before the node is asked how deep it went.
func (s story) askAfterAFleetingReorg(afterAGap bool) (breach error) {
	full, _ := s.openInGloas()
	s.reorg(full)
	s.save(full, 9, usEast)
	s.runUntil(s.slotStart(2))
	r := s.voters(tokyo)[0]
	if afterAGap {
		s.breakStream(r, 50*ms)
	}
	s.runFor(100 * ms)
	next := s.open(3)
	s.runFor(100 * ms)
	rival := s.newBlock(3, s.chain.on[full].parent)
	r.turnTo(s.keyOn(3, rival.hash, parent{chainBlock: rival, named: rival.root}))
	r.turnTo(next)
	s.runFor(staleLimit)
	if refusal := s.header(r, full).Refusal; refusal != nil {
		return refusal
	}
	return nil
}

func TestAGloasParentOutlastsAGapAndAFleetingReorg(t *testing.T) {
	tell(t, func(s story) { require.NoError(t, s.askAfterAFleetingReorg(true)) })
}

func TestAGloasParentOutlastsAFleetingReorg(t *testing.T) {
	tell(t, func(s story) { require.NoError(t, s.askAfterAFleetingReorg(false)) })
}

// forkTwoDeep has every relay serve a bid on old, which is two blocks deep in a reorg to otherFork.
// One relay's node has not heard of that fork.
func (s story) forkTwoDeep(unaware *relay) (old, otherFork auction.Key, b *bid) {
	s.announce(s.newKey(1), only(unaware).others)
	s.runUntil(s.slotStart(1))
	otherFork = s.newKey(2)
	old = s.newKey(1)
	s.reorg(old)
	b = s.save(old, 9, usEast)
	s.open(2)
	s.allServe(b)
	return old, otherFork, b
}

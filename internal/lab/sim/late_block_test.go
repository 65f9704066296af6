package sim

import (
	"runtime"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/core/host"
)

// lateBlock has the three parents of a slot that follows a late block.
type lateBlock struct {
	story
	before, empty, full auction.Key
}

// threeVoters is three regions of a voter and a follower, with slots of mainnet's length.
func threeVoters(gloasFrom auction.Slot) shape {
	shape := storyShape()
	shape.slotDuration, shape.gloasFrom = 12*time.Second, gloasFrom
	shape.regions = shape.regions[:3]
	for i := range shape.regions {
		shape.regions[i].voters = 1
	}
	return shape
}

func tellOfALateBlock(t *testing.T, script func(lateBlock)) {
	t.Helper()
	tellOn(t, threeVoters(1), func(s story) {
		s.open(1)
		s.runUntil(s.slotStart(1) + time.Second)
		s.open(2)
		s.runUntil(s.slotStart(2) + 3*time.Second)
		l := lateBlock{story: s, full: s.newKey(3)}
		l.before, l.empty = s.openLate(l.full)
		s.runFor(3 * settleTime)
		script(l)
	})
}

func (l lateBlock) askOn(r *relay, key auction.Key) host.Answer {
	var answer *host.Answer
	l.query(r, l.queryOn(key, true), func(a host.Answer) { answer = &a })
	l.runWhile(func() bool { return answer == nil })
	return *answer
}

func (l lateBlock) eachProposerGets(bids ...*bid) {
	l.runFor(staleLimit)
	for _, r := range l.relays {
		for _, b := range bids {
			answer := l.askOn(r, b.Key)
			if answer.Refusal != nil {
				l.violate(Available, "%v refused the proposer that builds on %s: %v", r, describeKey(b.Key), answer.Refusal)
				return
			}
			require.Same(l.t, b, l.ledger.find(answer.Bid))
		}
	}
}

func TestFixedSeedsWithLateBlocks(t *testing.T) {
	t.Parallel()
	const first = turmoilFrom + lateBlocksFrom
	counts := map[string]int{}
	Sweep(t.Context(), first, first+40, 1, runtime.GOMAXPROCS(0), func(result Result) {
		assert.Empty(t, result.Violations, "go run ./internal/lab/sim/cmd/simulate replay %d", result.Seed)
		for what, n := range result.Counts {
			counts[what] += n
		}
	})
	require.Positive(t, counts["chain: a late block"])
	require.Positive(t, counts["checked: a root that shares its hash"])
}

func TestEachProposerAfterALateBlockGetsABidOnItsOwnRoot(t *testing.T) {
	tellOfALateBlock(t, func(l lateBlock) {
		named := l.newBid(l.before, 1, 1)
		named.namesRoot = true
		l.offer(named, l.follower(usEast))
		onEmpty := l.save(l.empty, 9, usEast)
		l.runFor(staleLimit)
		onBefore := l.save(l.before, 5, usWest) // it names no root, and is lower
		l.eachProposerGets(onBefore, onEmpty)
		l.allServe(onEmpty)

		l.reorg(l.full)
		l.runFor(settleTime)
		onBefore = l.save(l.before, 20, usEast)
		l.eachProposerGets(onBefore, onEmpty, l.save(l.full, 1, usEast))
		l.runUntil(l.slotStart(3))
		l.delivers(l.follower(usWest), onBefore, deliveryLimit)
	})
}

func TestALateBlocksParentIsServedThoughEveryRelayHasRestarted(t *testing.T) {
	tellOfALateBlock(t, func(l lateBlock) {
		onBefore, onEmpty := l.save(l.before, 5, usEast), l.save(l.empty, 9, usEast)
		l.runFor(staleLimit)
		stopping(crash).strike(l.world, everyone, 50*ms)
		l.runFor(rejoinLimit)
		l.eachProposerGets(onBefore, onEmpty)
	})
}

func TestNeitherRootOfALateBlockIsServedOnceAReorgTakesIt(t *testing.T) {
	tellOfALateBlock(t, func(l lateBlock) {
		onBefore, _ := l.save(l.before, 5, usEast), l.save(l.empty, 9, usEast)
		l.reorg(l.withPayload(l.newKey(3), false))
		l.eachProposerGets(onBefore)
		require.NotNil(t, l.askOn(l.follower(usEast), l.empty).Refusal, "the late block has been replaced")

		l.reorgDeeply(3)
		l.runFor(staleLimit)
		for _, r := range l.relays {
			require.NotNil(t, l.askOn(r, l.before).Refusal)
		}
	})
}

func TestOneNodesWrongAttributesWinNothingOnALateBlocksParent(t *testing.T) {
	tellOfALateBlock(t, func(l lateBlock) {
		right, on := l.save(l.before, 5, usEast), l.chain.on[l.before]
		wrong := l.keyOn(3, l.before.Parent, parent{chainBlock: on.chainBlock, named: on.root, wrong: true})
		for _, r := range l.list(in(usWest)) {
			r.tell(news{opened: wrong})
			r.tell(news{opened: l.empty})
		}
		l.runFor(2 * settleTime)
		high := l.newBid(wrong, 9, 1)
		l.offer(high, l.follower(usWest))
		l.runFor(2 * settleTime)
		require.NotNil(t, high.refusal)
		require.Equal(t, auction.WrongAttributes, high.refusal.Code)
		l.eachProposerGets(right)
	})
}

// One region has the block late, and its nodes alone announce the block before, with wrong attributes.
func TestALateBlocksParentIsNotSoldOnOneNodesWrongAttributes(t *testing.T) {
	tellOn(t, threeVoters(1), func(s story) {
		s.open(1)
		s.runUntil(s.slotStart(1) + time.Second)
		s.open(2)
		s.runUntil(s.slotStart(2) + 3*time.Second)
		full := s.newKey(3)
		late := s.chain.on[full]
		wrong := s.keyOn(3, late.builtOn, parent{chainBlock: late.parent, named: late.parent.root, wrong: true})
		for _, r := range s.list(in(usWest)) {
			r.tell(news{opened: wrong})
		}
		s.reorg(s.withPayload(full, false))
		s.runFor(3 * settleTime)
		s.offer(s.newBid(wrong, 9, 1), s.follower(usEast))
		s.runFor(2 * settleTime)
		if (lateBlock{story: s}).askOn(s.follower(usEast), wrong).Bid != nil {
			s.violate(Attributes, "a proposer got a bid on attributes that one region had wrong")
		}
	})
}

package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tollgate-relay/tollgate/internal/base/knownbug"
	"github.com/tollgate-relay/tollgate/internal/core/auction"
)

// refusalAt returns one relay's refusal of a bid's header, which another relay must serve.
// The world's check reports the same refusal, and is left to the caller to expect.
func (s story) refusalAt(r *relay, b *bid) error {
	s.serves(s.follower(usEast), b)
	require.Empty(s.t, s.violations)
	if refusal := s.header(r, b.Key).Refusal; refusal != nil {
		s.violations = slices.DeleteFunc(s.violations, func(v Violation) bool { return v.Property == Available })
		return refusal
	}
	return nil
}

// Only the block says which of two hashes is its payload, and a relay that has restarted has no older announcement to go by.
func (s story) askAfterADeniedBlock(streamBreaks bool) (breach error) {
	r := s.follower(tokyo)
	full, empty := s.openInGloas()
	s.stop(r, crash, 10*ms)
	s.runFor(100 * ms)
	s.denyBlocks(r, 500*ms)
	s.reorg(empty)
	b := s.save(empty, 9, usEast)
	s.reorg(full)
	if s.runFor(50 * ms); streamBreaks {
		s.breakStream(r, longestFault)
	}
	s.runFor(time.Second)
	return s.refusalAt(r, b)
}

func TestAParentWithoutItsPayloadIsServedOnceItsBlockIsGiven(t *testing.T) {
	tell(t, func(s story) { require.NoError(t, s.askAfterADeniedBlock(false)) })
}

func TestAParentWithoutItsPayloadOutlastsADeniedBlockAndABrokenStream(t *testing.T) {
	tell(t, func(s story) { require.NoError(t, s.askAfterADeniedBlock(true)) })
}

// Most regions announce a parent under a root that no block has. One node then announces the slot on the block before.
func (s story) askAfterTwoWrongRoots(second auction.Hash) (breach error) {
	r, first := s.follower(tokyo), auction.Hash{0xff}
	full, _ := s.openInGloas()
	on := s.chain.on[full].chainBlock
	wrong := s.keyOn(2, full.Parent, parent{chainBlock: on, named: first, wrong: true})
	s.reorg(wrong)
	b := s.save(wrong, 9, usEast)
	r.turnTo(s.keyOn(2, on.parent.hash, parent{chainBlock: on.parent, named: second, wrong: true}))
	s.runFor(staleLimit)
	return s.refusalAt(r, b)
}

func TestAGloasParentIsServedThoughItsNodeGivesAnotherWrongRootForAnotherHash(t *testing.T) {
	tell(t, func(s story) { require.NoError(t, s.askAfterTwoWrongRoots(auction.Hash{0xfd})) })
}

func TestAGloasParentIsServedThoughItsNodeGivesItsWrongRootForAnotherHash(t *testing.T) {
	var breach error
	tell(t, func(s story) { breach = s.askAfterTwoWrongRoots(auction.Hash{0xff}) })
	knownbug.Expect(t, "C13", breach)
}

// After a gap only the headers between the head and an older parent show that it is still on the chain.
func (s story) askAfterAGap(denies bool) (breach error) {
	r, key := s.follower(tokyo), s.open(1)
	b := s.save(key, 9, usEast)
	s.runUntil(s.slotStart(1) - 100*ms)
	s.breakStream(r, s.slotDuration+300*ms)
	s.runUntil(s.slotStart(1))
	s.open(2)
	if s.runUntil(s.slotStart(2)); denies {
		s.denyBlocks(r, longestFault)
	}
	s.open(3)
	s.runFor(800 * ms)
	return s.refusalAt(r, b)
}

func TestAnOlderParentIsServedAfterAGap(t *testing.T) {
	tell(t, func(s story) { require.NoError(t, s.askAfterAGap(false)) })
}

func TestAnOlderParentIsServedAfterAGapThoughItsNodeDeniesItsBlocks(t *testing.T) {
	tell(t, func(s story) { require.NoError(t, s.askAfterAGap(true)) })
}

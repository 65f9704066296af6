package sim

import "testing"

// The slot opens on a block, whose late child withholds its payload and is then replaced.
func TestAnAncestorIsNotAbandonedWithALateChildThatHadItsHash(t *testing.T) {
	tell(t, func(s story) {
		s.gloasFrom = 1
		s.open(1)
		s.runUntil(s.slotStart(1))
		block := s.chain.on[s.open(2)]
		s.runUntil(s.slotStart(2))
		ancestor := s.keyOn(3, block.hash, block)
		s.reorg(ancestor)
		b := s.save(ancestor, 9, usEast)
		s.reorg(s.withPayload(s.newKey(3), false))
		s.runFor(staleLimit)
		s.reorg(s.newKey(3))
		s.runFor(staleLimit + 20*ms)
		s.allServe(b)
	})
}

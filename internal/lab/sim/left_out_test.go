package sim

import (
	"testing"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
)

func TestNoBidIsServedOnAPayloadThatTheNextBlockLeftOut(t *testing.T) {
	tell(t, func(s story) {
		full, _ := s.openInGloas()
		s.reorg(full)
		s.runUntil(s.slotStart(2))
		late := s.chain.on[full]
		early := s.keyOn(3, late.hash, late)
		s.reorg(early)
		s.allServe(s.save(early, 9, usEast))

		next := s.newBlock(3, late.chainBlock)
		next.builtOn = late.builtOn
		onNext := s.keyOn(3, next.hash, parent{chainBlock: next, named: next.root})
		s.ledger.withheld[early] = true
		s.reorg(onNext)
		s.runFor(500 * ms)
		for _, r := range s.relays {
			s.refuses(r, early, auction.AbandonedParent)
		}
		s.allServe(s.save(onNext, 5, usEast))
	})
}

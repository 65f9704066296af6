package sim

import (
	"testing"

	"github.com/tollgate-relay/tollgate/internal/core/delivery"
	"github.com/tollgate-relay/tollgate/internal/core/message"
	"github.com/tollgate-relay/tollgate/internal/core/trust"
)

func TestAPledgeThatMayNoLongerBeSoldGivesWayToTheNextBest(t *testing.T) {
	for name, spoil := range map[string]func(story, *bid){
		"the collateral is lowered": func(s story, _ *bid) { s.lodge(secured, 99) },
		"it failed under another sequence": func(s story, b *bid) {
			for _, r := range s.relays {
				r.book.Merge(trust.ForfeitFor(b.Pledge(), "", reverts.Detail))
			}
		},
		"its builder turns suspect": func(s story, b *bid) {
			for _, r := range s.relays {
				r.process.suspect(delivery.Suspicion{Slot: b.Key.Slot - 1, Suspects: []message.Suspect{{Builder: b.Rank.Builder}}})
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			tellOfCollateral(t, func(s story) {
				key := s.open(1)
				floor, b := s.save(key, 50, euWest), s.pledge(key, 100, hangs, s.follower(usEast))
				s.settleOn(key, b)
				spoil(s, b)
				s.settleOn(key, floor)
			})
		})
	}
}

// The voter is told of the bid, but cannot ask for the decisions that it has missed.
func TestAVoterThatHasMissedAReinstatementCutsNothing(t *testing.T) {
	tellOfThree(t, func(s story) {
		key, behind := s.open(1), s.relays[4]
		s.runFor(staleLimit)
		behind.book.Merge(trust.Suspend(builderKey(1), 0))
		s.cut(only(behind), only(behind).others, 900*ms)
		s.runFor(200 * ms)
		s.writeNotices(0, 1, only(behind).others)
		b := s.store(key, 100, 1, s.relays[0])
		s.runWhile(func() bool { return len(behind.process.obeys) == 0 })
		behind.book.Merge(behind.book.Reinstate(builderKey(1))...)
		s.runFor(2 * staleLimit)
		s.serves(s.relays[0], b)
	})
}

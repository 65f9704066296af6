package sim

import (
	"flag"
	"fmt"
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/tollgate-relay/tollgate/internal/core/stake"
)

var stakeSeeds = flag.Uint64("stake-seeds", 100, "runs of the stake's book, and a fifth of those of its policy")

// playWithoutRelays plays many seeds of a script that needs no network, and adds up their counts.
func playWithoutRelays(t *testing.T, seeds uint64, script func(*world)) map[string]int {
	t.Helper()
	counts := map[string]int{}
	for seed := range seeds {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			w := &world{dice: newDice(seed), counts: counts}
			w.play(func() { script(w) })
			w.reportViolations(t)
		})
	}
	return counts
}

func TestTheStakeLosesOneBidAtMost(t *testing.T) {
	t.Parallel()
	counts := playWithoutRelays(t, *stakeSeeds, (*world).runStake)
	for _, what := range []string{"checked: stake bid", "checked: gossiped bids", "checked: stake bid after a resume", "checked: a stray that the book has passed", "stake: reorg", "stake: every relay stops as a payload is missed"} {
		assert.Positive(t, counts[what], what)
	}
}

// Rivals' missed payloads fill the chain's queue of payments, so the network's own leave its balance late.
func TestStakeThatWaitsBehindOtherPaymentsIsNotBidAgain(t *testing.T) {
	tell(t, func(w story) {
		const drought = 45
		s := &stakeWorld{world: w.world, head: &beaconBlock{balance: stake.Reserve + 2*maxStakeBid, revealed: true, root: hashOf(0)}}
		s.blocks = append(s.blocks, s.head)
		k, bids := new(bookKeeper), 0
		for s.slot = 1; s.slot < drought+2*stakeEpoch; s.slot++ {
			b, account := s.childOf(s.head, s.head.revealed), s.audit(k, s.head)
			k.book = account.Book
			b.Builder, b.Value, b.revealed, b.voted = rivalIndex, 1, s.slot > drought, true
			if b.revealed && account.Admit(k.book, b.BuiltOn, maxStakeBid, maxStakeBid) == nil {
				b.Builder, b.Value = ourIndex, maxStakeBid
				s.checkStakeBid(b, account)
				bids++
			}
			b.pending = append(b.pending, b)
			s.blocks, s.head = append(s.blocks, b), b
		}
		assert.Equal(t, 2, bids, "the balance covers two bids")
	})
}

func TestAMoveToAnotherBuilderLosesNoMissAndNoTakings(t *testing.T) {
	tell(t, func(w story) {
		for range 40 {
			w.runStakeMoving(23)
		}
	})
}

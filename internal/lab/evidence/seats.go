package evidence

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/tollgate-relay/tollgate/internal/lab/history"
)

// seating is who voted during a span. Spans overlap, as each begins when its first
// slot goes on sale, and ends when its last slot has been forgotten.
type seating struct {
	voters []int
	during span
}

// findSeatings starts from the run's voters, and follows each move that a quorum of
// the voters before it reported, or was lost while it agreed to. So a minority cannot talk its way out of being cut off.
func (n *Network) findSeatings(h *history.History) {
	first := &seating{during: span{-forever, forever}}
	for i, relay := range n.relays {
		if relay.Voter {
			first.voters = append(first.voters, i)
		}
	}
	n.seatings = []*seating{first}
	moved := InOrder(Filter(h.Samples, func(s *history.Sample) bool { return len(s.Voters) > 0 }), func(s *history.Sample) history.Time { return h.Run.SlotStart(s.VotersFrom) })
	for _, reports := range GroupBy(moved, func(s *history.Sample) string { return fmt.Sprint(s.VotersFrom, s.Voters) }) {
		if last, move := n.seatings[len(n.seatings)-1], reports[0]; n.quorumOf(last, n.backers(h, reports)) {
			last.during.to = h.Run.SlotStart(move.VotersFrom + 1)
			n.seatings = append(n.seatings, &seating{n.resolve(move.Voters), span{h.Run.SlotStart(move.VotersFrom).Add(-2 * h.Run.SlotDuration), forever}})
		}
	}
}

// backers says who stands behind a move. A voter that is killed between its vote and the next sample never reports.
// So one that keeps its seat also counts, if the relays that report lost it only after their last samples without the move.
func (n *Network) backers(h *history.History, reports []*history.Sample) func(relay int) bool {
	reporters := map[string]bool{}
	for _, s := range reports {
		reporters[s.Relay] = true
	}
	first := InOrder(reports, func(s *history.Sample) history.Time { return s.At })[0]
	agreed := span{first.At, first.At}
	if earlier := Filter(h.Samples, func(s *history.Sample) bool { return reporters[s.Relay] && s.At < first.At.Add(-Grace) }); len(earlier) > 0 {
		agreed.from = slices.MaxFunc(earlier, func(a, b *history.Sample) int { return cmp.Compare(a.At, b.At) }).At.Add(-Grace)
	}
	peers := func(during span) map[int]bool {
		faults := Filter(n.faults, func(f *fault) bool { return f.certain.covers(during) })
		return newConditions(n, faults).inTouch(n.numbers[first.Relay], Filter(faults, func(f *fault) bool { return f.Kind == history.Partition }))
	}
	had, has := peers(agreed), peers(span{first.At, first.At.Add(Grace)})
	return func(relay int) bool {
		name := n.relays[relay].Name
		return reporters[name] || had[relay] && !has[relay] && slices.Contains(first.Voters, name)
	}
}

// quorumOf reports whether the test holds for most of a seating's voters in most regions.
func (n *Network) quorumOf(s *seating, test func(relay int) bool) bool {
	return n.most(func(region string) bool {
		voters := Filter(n.regions[region], func(relay int) bool { return slices.Contains(s.voters, relay) })
		return 2*len(Filter(voters, test)) > len(voters)
	})
}

// quorum reports whether the test holds for a quorum. Around a move, the
// worst case needs one of each seating, and the best case one of either. With no excuses, any relay stands for its region.
func (c *Conditions) quorum(test func(relay int) bool) bool {
	if c.network.noExcuses && !c.best {
		return c.network.hasInMost(test)
	}
	held := Filter(c.seatings, func(s *seating) bool { return c.network.quorumOf(s, test) })
	return len(held) == len(c.seatings) || c.best && len(held) > 0
}

// votes reports whether a relay may have been a voter.
func (c *Conditions) votes(relay int) bool {
	return slices.ContainsFunc(c.seatings, func(s *seating) bool { return slices.Contains(s.voters, relay) })
}

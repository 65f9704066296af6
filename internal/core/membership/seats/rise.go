package seats

import (
	"math"
	"slices"

	"github.com/tollgate-relay/tollgate/internal/core/level"
	"github.com/tollgate-relay/tollgate/internal/core/roster"
)

// A rise of the level is a seating with the same voters. A relay that lacks the new level must stop, so a
// rise needs more than a move does: every voter must want it, and each has then seen every relay offer it.

// rise returns the seating that raises the level, or the zero value if some relay holds that back.
func (r *Roll) rise() roster.Seating {
	to, awaited := r.Offered()
	if len(awaited) > 0 {
		return roster.Seating{}
	}
	t := r.term
	return roster.Seating{Turn: t.Seating.Turn + 1, Voters: roster.SetOf(t.Seated.AllVoters()), Silent: t.Seating.Silent, Rises: t.Seating.Rises + 1, RisesTo: to}
}

// Offered returns, at a voter, the highest level that all relays offer, and those that it has not heard offer a higher
// one than the term's. A follower is waited for as long as a silent voter keeps its seat.
func (r *Roll) Offered() (common level.Level, awaited []roster.RelayID) {
	common = math.MaxUint8
	for id := range r.called {
		if r.term.Seated.Votes(id) || !r.standing(id).gone {
			if common = min(common, r.offerOf(id)); !r.offersMore(id) {
				awaited = append(awaited, id)
			}
		}
	}
	slices.Sort(awaited)
	return common, awaited
}

func (r *Roll) offerOf(id roster.RelayID) level.Level {
	if a := r.called[id]; a != nil && r.isRecent(a.replyAt) {
		return a.reply.Offers
	}
	return 0
}

func (r *Roll) offersMore(id roster.RelayID) bool { return r.offerOf(id) > r.term.Level }

func (r *Roll) everyVoter(does func(roster.RelayID) bool) bool {
	return len(without(r.term.Seated.AllVoters(), does)) == 0
}

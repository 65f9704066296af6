// Package agreement makes every relay name the same winner for a moment.
//
// Each voter gives its word: for each moment in turn, it echoes one bid of each auction, or none. It never takes
// that back. A moment's winner is the best bid that a quorum has echoed or beaten for that moment, or a better one if voters doubt each other (doubt.go).
//
// So the winner is a function of the words, and those do not change. A relay has only some of them, and answers
// only if the rest cannot matter: the winner must be the same whether they all echo nothing, or all echo a bid that
// beats every other. Neither a higher echo nor a doubt ever lowers the winner, so it is then the same whatever they echo. Two relays that answer
// have therefore worked out one value, however messages were lost or delayed, and whoever has crashed or paused.
// Each moment stands alone in that argument, so it holds too while bids are replaced and echoes fall.
//
// What a voter echoes, and when, affects only how soon relays can answer. That is for package visibility, which
// also keeps a voter that has restarted from speaking for a moment twice. Only that needs network time to be right.
package agreement

import (
	"math"
	"math/bits"
	"slices"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/core/message"
	"github.com/tollgate-relay/tollgate/internal/core/register"
	"github.com/tollgate-relay/tollgate/internal/core/roster"
)

// Voters is a set with a bit for each voter, in roster order.
type Voters = uint64

// Everyone has every voter of any roster.
const Everyone Voters = 1<<(roster.MaxRegions*roster.MaxVotersPerRegion) - 1

// Words has the latest word that a relay has heard of each voter. It is never modified once made.
type Words struct {
	*seating
	spans    []span
	auctions []echoes
}

// span says what one voter's word is about: the slots from oldest on, and the moments before until.
// For a moment before since, the lack of an echo means nothing. The zero value is no word.
type span struct {
	given        bool
	since, until message.Milli
	oldest       auction.Slot
	doubts       []message.Doubt
}

// echoes are those of one auction, earliest first.
type echoes struct {
	key  auction.Key
	list []echo
}

// echo says that some voters name a bid from a moment until their next echo. The bid is nil while it is unknown here.
type echo struct {
	from   message.Milli
	name   message.BidName
	bid    *auction.Bid
	voters Voters
}

// nothing is what a voter echoes once an auction's last bid has been cut. Its name is zero.
var nothing = &auction.Bid{}

// seating is a roster's quorums, as sets of bits.
type seating struct {
	roster  *roster.Roster
	regions []Voters
}

// New returns no word of any voter.
func New(r *roster.Roster) *Words {
	s := &seating{roster: r, regions: make([]Voters, r.Regions())}
	for seat, voter := range r.AllVoters() {
		s.regions[r.RegionOf(voter)] |= 1 << seat
	}
	return &Words{seating: s, spans: make([]span, len(r.AllVoters()))}
}

// Region returns a region's voters.
func (s *seating) Region(region roster.Region) Voters { return s.regions[region] }

func (s *seating) isQuorum(voters Voters) bool {
	return s.roster.MostRegions(func(region roster.Region) bool {
		return bits.OnesCount64(voters&s.regions[region]) >= s.roster.Copies(region)
	})
}

func (w *Words) whose(holds func(span) bool) (voters Voters) {
	for seat, s := range w.spans {
		if s.given && holds(s) {
			voters |= 1 << seat
		}
	}
	return voters
}

// Reach reports whether a quorum's words have come as far as a moment.
func (w *Words) Reach(moment message.Milli) bool {
	return w.isQuorum(w.reaching(moment))
}

func (w *Words) reaching(moment message.Milli) Voters {
	return w.whose(func(s span) bool { return moment < s.until })
}

// Winner returns an auction's winner at a moment, or nil for none, if the words that are missing cannot change it.
func (w *Words) Winner(key auction.Key, moment message.Milli) (winner *auction.Bid, proved bool) {
	if w.of(key) == nil && slices.ContainsFunc(w.auctions, func(a echoes) bool { return a.key.Bare() == key }) {
		return nil, false // the asker knows of no auction on this parent, and some voter does
	}
	var room [8]echo
	standing, known := w.standing(room[:0], key, moment)
	best := func(atLeast, doubted Voters) *auction.Bid { return w.best(standing, moment, atLeast, doubted) }
	if winner = best(0, 0); !w.veto(known, moment, Everyone) || register.Compare(winner, best(^known, Everyone)) != 0 {
		return nil, false
	}
	return winner, true
}

// AtLeast returns the lowest that an auction's winner at a moment can be, whatever the missing words say.
func (w *Words) AtLeast(key auction.Key, moment message.Milli) *auction.Bid {
	var room [8]echo
	standing, _ := w.standing(room[:0], key, moment)
	return w.best(standing, moment, 0, 0)
}

// standing appends the echoes of known bids that hold at a moment, best first. It also returns the voters whose echo, or lack of one, is known.
func (w *Words) standing(standing []echo, key auction.Key, moment message.Milli) (_ []echo, known Voters) {
	spoken, echoed := w.whose(func(s span) bool { return moment < s.until && s.oldest <= key.Slot }), Voters(0)
	for _, e := range slices.Backward(w.of(key)) {
		if e.voters &= spoken &^ echoed; e.from <= moment && e.voters != 0 {
			if echoed |= e.voters; e.bid == nothing {
				known |= e.voters
			} else if e.bid != nil {
				standing, known = append(standing, e), known|e.voters
			}
		}
	}
	known |= spoken &^ echoed & w.whose(func(s span) bool { return s.since <= moment })

	slices.SortFunc(standing, func(a, b echo) int { return register.Compare(b.bid, a.bid) })
	return standing, known
}

// best returns the winner if some further voters echo a bid that beats all others.
func (w *Words) best(standing []echo, moment message.Milli, atLeast, doubted Voters) *auction.Bid {
	for _, e := range standing {
		if atLeast |= e.voters; !w.veto(^atLeast, moment, doubted) {
			return e.bid
		}
	}
	return nil
}

// InEveryQuorum reports whether every quorum has a voter that echoes a bid at a moment.
func (w *Words) InEveryQuorum(bid *auction.Bid, moment message.Milli) bool {
	name, unread, echoing := message.NameBid(bid.StepID()), w.reaching(moment), Voters(0)
	for _, e := range slices.Backward(w.of(bid.Key)) {
		if e.from > moment {
			continue
		} else if e.name == name {
			echoing |= e.voters & unread
		}
		unread &^= e.voters
	}
	return !w.isQuorum(^echoing)
}

// KnownToEveryQuorum reports whether every quorum has a voter that has echoed some bid of a kind.
func (w *Words) KnownToEveryQuorum(key auction.Key, kind func(*auction.Bid) bool) bool {
	var voters Voters
	for _, e := range w.of(key) {
		if e.bid != nil && e.voters&^voters != 0 && kind(e.bid) {
			voters |= e.voters
		}
	}
	return w.blocks(voters)
}

// Latest returns the last moment, up to a limit, that a quorum's words reach.
func (w *Words) Latest(limit message.Milli) message.Milli {
	if w.Reach(limit) {
		return limit
	}
	latest := message.Milli(math.MinInt64)
	for _, s := range w.spans {
		if last := s.until - 1; s.given && latest < last && last < limit && w.Reach(last) {
			latest = last
		}
	}
	return latest
}

// ChangedSince reports whether a voter has begun any echo at a moment or later.
func (w *Words) ChangedSince(voter roster.RelayID, moment message.Milli) bool {
	seat := slices.Index(w.roster.AllVoters(), voter)
	return slices.ContainsFunc(w.auctions, func(a echoes) bool {
		return slices.ContainsFunc(a.list, func(e echo) bool { return e.from >= moment && e.voters&(1<<seat) != 0 })
	})
}

func (w *Words) of(key auction.Key) []echo {
	if at := slices.IndexFunc(w.auctions, func(a echoes) bool { return a.key == key }); at >= 0 {
		return w.auctions[at].list
	}
	return nil
}

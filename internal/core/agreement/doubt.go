package agreement

import (
	"math"
	"slices"

	"github.com/tollgate-relay/tollgate/internal/core/message"
	"github.com/tollgate-relay/tollgate/internal/core/roster"
)

// A bid loses a moment if the voters that echo less veto it, which takes enough of them to deny it a quorum.
// A region that is lost as it stamps can leave the rest split evenly, and its own word would then decide.
// So a word also names the voters that it doubts, and joins no veto that needs them. The winner then does not depend on their words.

// blocks reports whether every quorum has one of some voters.
func (s *seating) blocks(voters Voters) bool { return !s.isQuorum(^voters) }

// veto reports whether some voters keep any bid that beats their echoes from winning a moment. Doubts that are forgotten count as assumed.
func (w *Words) veto(voters Voters, moment message.Milli, assumed Voters) bool {
	joining := voters
	for seat, s := range w.spans {
		if doubted := s.doubted(moment, assumed); doubted&voters != 0 && !w.blocks(voters&^doubted) {
			joining &^= 1 << seat
		}
	}
	return w.blocks(joining)
}

func (s span) doubted(moment message.Milli, assumed Voters) Voters {
	if len(s.doubts) == 0 {
		return 0
	}
	if at := s.doubtAt(moment); at >= 0 && moment < s.until {
		return s.doubts[at].Of
	}
	return assumed
}

func (s span) doubtAt(moment message.Milli) int {
	at := len(s.doubts) - 1
	for at >= 0 && s.doubts[at].From > moment {
		at--
	}
	return at
}

// doubt names the voters that are doubted from the end of the span on.
func (s *span) doubt(of Voters) {
	if of == s.doubted(s.until-1, 0) {
		return
	}
	if len(s.doubts) == 0 {
		s.doubts = []message.Doubt{{From: s.since}}
	}
	s.doubts = append(slices.Clip(s.doubts), message.Doubt{From: s.until, Of: of})
}

// dropIdleDoubts empties the lists that doubt nobody at any moment for which a word says what it echoes. They would lengthen every reply for ever.
func (w *Words) dropIdleDoubts() {
	firstEcho := message.Milli(math.MaxInt64)
	for _, a := range w.auctions {
		if len(a.list) > 0 {
			firstEcho = min(firstEcho, a.list[0].from)
		}
	}
	for seat, s := range w.spans {
		if len(s.doubts) == 1 && s.doubts[0].Of == 0 && s.doubts[0].From <= min(s.since, firstEcho) {
			w.spans[seat].doubts = nil
		}
	}
}

// shifter gives the doubts of many words one allocation.
type shifter struct{ room []message.Doubt }

func (s *shifter) shifted(doubts []message.Doubt, by message.Milli) []message.Doubt {
	if len(doubts) == 0 {
		return nil
	}
	if len(s.room) < len(doubts) {
		s.room = make([]message.Doubt, 16*min(len(doubts), 2)+len(doubts))
	}
	doubts, s.room = slices.Clip(append(s.room[:0], doubts...)), s.room[len(doubts):]
	for i := range doubts {
		doubts[i].From += by
	}
	return doubts
}

// OrTrailing adds to some voters those whose words do not reach a moment, if that leaves a quorum.
func (w *Words) OrTrailing(spare Voters, moment message.Milli) Voters {
	if more := spare | (1<<len(w.spans)-1)&^w.reaching(moment); !w.blocks(more) {
		return more
	}
	return spare
}

// OrLagging adds those whose words are further than a span behind a neighbour's, region by region, as far as that leaves a quorum.
func (w *Words) OrLagging(spare Voters, by message.Milli) Voters {
	for _, region := range w.regions {
		foremost := message.Milli(math.MinInt32)
		for seat, s := range w.spans {
			if s.given && region&(1<<seat) != 0 {
				foremost = max(foremost, s.until)
			}
		}
		if more := spare | region&w.whose(func(s span) bool { return s.until < foremost-by }); !w.blocks(more) {
			spare = more
		}
	}
	return spare
}

// Spare returns the voters that have no word, and as many of some regions, in order, as leave a quorum.
func (w *Words) Spare(regions []roster.Region) (spare Voters) {
	if spare = w.whose(func(span) bool { return true }) ^ (1<<len(w.spans) - 1); w.blocks(spare) {
		return 0
	}
	for _, region := range regions {
		if !w.blocks(spare | w.Region(region)) {
			spare |= w.Region(region)
		}
	}
	return spare
}

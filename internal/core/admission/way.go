package admission

import (
	"cmp"
	"time"

	"github.com/tollgate-relay/tollgate/internal/core/message"
	"github.com/tollgate-relay/tollgate/internal/core/roster"
)

// Any two launches share a holder. So if one fills its holders for longer than news takes to cross the network, a second only
// makes both late. Such a bid is heavy (weight.go), and leaves only with the right of way: no other is granted anywhere until it is stored.
// Each region asks for the way with its best bid, and after a round trip all know whose is the best. See journal/right-of-way.md.
const (
	// Every grant needs the way for heavyMemory after a heavy bid, since a bid's size shows only once it is uploaded.
	heavyMemory = 2 * heavyAfter
	// An ask stands for a little over the way to the farthest region and back.
	askPercent = 210
	// A region repeats itself each wantRefresh. One that has been silent for wayLife has given way.
	wayLife = 5 * wantRefresh
)

// way is what the regions' schedulers have last told each other.
type way struct {
	// said has this region's own word too. Only a rival's has a heardAt.
	said    [roster.MaxRegions]message.Way
	heardAt [roster.MaxRegions]time.Duration
	// This region began its ask at askedAt, and last spoke at sentAt.
	askedAt, sentAt time.Duration
	// heavyUntil is heavyMemory after its latest heavy bid.
	heavyUntil time.Duration
}

// hearsFrom reports whether another region's word still stands.
func (s *scheduler) hearsFrom(rival roster.Region) bool {
	return rival != s.Self.Region && s.way.said[rival] != (message.Way{}) && !s.Due(s.way.heardAt[rival]+wayLife)
}

// scarce reports whether grants need the way.
func (s *scheduler) scarce() bool {
	for rival := range s.Roster.Regions() {
		if s.hearsFrom(rival) && s.way.said[rival].Heavy {
			return true
		}
	}
	return !s.Due(s.way.heavyUntil)
}

// holds reports whether one of some launches has the way.
func (s *scheduler) holds(among []*flight) (holds bool) {
	for _, f := range among {
		// Its builder must keep up half of the network's rate, or it could hold every region.
		expected := 2 * s.carrying(f.size())
		heavy := f.size() > s.light() || f.hadWay && f.size() > fixedBytes && !s.scales.known(s.Now)
		switch {
		case !heavy && !f.hadWay:
		case f.uploading && !s.Due(max(f.overdueAt, min(f.launchedAt+expected, f.stallsAt+uploadHold))),
			s.awaited(f) && heavy && !s.Due(f.shippedAt+min(max(expected, s.untried(s.Now, f.bytes))+s.Peers.MajorityRoundTrip(s.Now), longestGap)):
			if holds = true; heavy {
				s.noteHeavy()
			}
		}
	}
	return holds
}

func (s *scheduler) noteHeavy() {
	s.way.heavyUntil = s.Now + heavyMemory
	s.room.fill(s.Now)
}

func (s *scheduler) onWay(from roster.RelayID, m *message.Way) {
	rival := s.Roster.RegionOf(from)
	if rival == s.Self.Region {
		return
	}
	if m.Heavy {
		s.room.fill(s.Now)
	}
	if m.Light != 0 && m.Light != s.way.said[rival].Light {
		s.scales.set(s.Now, m.Light)
	}
	s.way.said[rival], s.way.heardAt[rival] = *m, s.Now
	s.grant()
}

// ask returns this region's ask for a bid that only the way holds back, and reports whether the bid may go. An ask
// keeps its rank until that is beaten, or each region would always seem to have a better bid than it had heard of.
func (s *scheduler) ask(w *want) (ask message.Ask, granted bool) {
	if !s.scarce() {
		return ask, true
	}
	if ask = s.way.said[s.Self.Region].Ask; ask.Key != w.Key || ask.Rank.Beats(&w.Rank) || s.bar(w.Key).Beats(&ask.Rank) {
		ask, s.way.askedAt = message.Ask{Key: w.Key, Rank: w.Rank, Urgent: w.Urgent}, s.Now
	}
	first := true
	for rival := range s.Roster.Regions() {
		switch said := &s.way.said[rival]; {
		case !s.hearsFrom(rival):
		case said.Holds:
			return message.Ask{}, false
		case cmp.Or(compareAsks(&said.Ask, &ask), cmp.Compare(s.Self.Region, rival)) > 0:
			first = false
		}
	}
	return ask, s.Due(s.way.askedAt+s.Peers.Reach(s.Now)*askPercent/100) && first
}

// compareAsks is the same order at every scheduler. No ask at all comes last.
func compareAsks(a, b *message.Ask) int {
	return cmp.Or(cmp.Compare(a.Key.Slot, b.Key.Slot), oneIf(a.Urgent)-oneIf(b.Urgent), a.Rank.Compare(&b.Rank))
}

// say tells the other regions' schedulers of this one's word, unless they know it.
func (s *scheduler) say(word message.Way) {
	if word.Heavy = s.Now < s.way.heavyUntil; word.Heavy {
		word.Light = s.scales.timedHere(s.Now)
	}
	said, silent := &s.way.said[s.Self.Region], word == message.Way{}
	if word == *said && (silent || !s.Due(s.way.sentAt+wantRefresh)) {
		return
	}
	var to []roster.RelayID
	for rival := range s.Roster.Regions() {
		if rival != s.Self.Region {
			first := s.Peers.QuickVoters(rival, s.Now)
			to = append(to, first[:min(len(first), 2)]...) // the second, in case its region has passed the first over
		}
	}
	s.Broadcast(to, &word)
	if *said, s.way.sentAt = word, s.Now; !silent {
		s.WakeAt(s.Now + wantRefresh)
	}
}

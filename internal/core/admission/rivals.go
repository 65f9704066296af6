package admission

import (
	"cmp"
	"time"

	"github.com/tollgate-relay/tollgate/internal/core/level"
	"github.com/tollgate-relay/tollgate/internal/core/message"
	"github.com/tollgate-relay/tollgate/internal/core/roster"
)

// A scheduler tells those of other regions of each launch at its grant, and repeats itself each wantRefresh while it has anything to say.
// One that has been silent for wordLife counts for nothing.
const wordLife = 5 * wantRefresh

// Liveness is the earliest news that other regions are lost.
type Liveness interface {
	Silent() roster.Regions
	AliveUntil(roster.Region) time.Duration
}

// word is the last that a region's scheduler has said, and when that was sent or heard here.
type word struct {
	message.Launches
	at time.Duration
}

func (s *scheduler) onLaunches(from roster.RelayID, m *message.Launches) {
	if rival := s.Roster.RegionOf(from); rival != s.Self.Region {
		if m.Floor != s.words[rival].Floor {
			s.nextOrder = 0
		}
		s.words[rival] = word{*m, s.Now}
		if m.Waiting.Urgent {
			s.extendRound()
		}
		if s.betterPlaced(rival) && (m.Delay > s.heard || s.Now > s.heardAt+wantRefresh*3/2) {
			s.heard, s.heardAt = m.Delay, s.Now
		}
		s.grant()
	}
}

// launchesOf returns what a Way says.
func launchesOf(way *message.Way) message.Launches {
	return message.Launches{Waiting: way.Ask, Unstored: slack * time.Duration(oneIf(way.Holds)), Heavy: way.Heavy}
}

// rivals yields the other regions' words that still stand.
func (s *scheduler) rivals(yield func(roster.Region, *message.Launches) bool) {
	for rival := range s.Roster.Regions() {
		if w := &s.words[rival]; rival != s.Self.Region && !w.IsIdle() && !s.Due(w.at+wordLife) && !yield(rival, &w.Launches) {
			return
		}
	}
}

// theirs returns the cost that other regions have yet to store, and how much of that counts against a light launch.
// Worse-placed regions cannot fill the window, or a stall there would stop the one that launches for all.
func (s *scheduler) theirs() (all, counted time.Duration) {
	for rival, said := range s.rivals {
		if all += said.Unstored; s.betterPlaced(rival) {
			counted += said.Unstored
		}
	}
	return all, counted + min(all-counted, slack/3)
}

// sharers counts the other regions that launch replaceable bids. None of those stands in for another, so no region yields them.
func (s *scheduler) sharers() (n int) {
	for _, said := range s.rivals {
		n += oneIf(said.Replaceable)
	}
	return n
}

func (s *scheduler) reckonFloor(region roster.Region) time.Duration {
	return s.Peers.Floor(roster.Regions(0).With(region), s.Peers.Live(s.Now), s.Now)
}

// betterPlaced is a strict order, so that no two regions wait for each other. Near ties go by the regions' own words, so that all agree on it.
func (s *scheduler) betterPlaced(rival roster.Region) bool {
	if s.Now >= s.nextOrder {
		s.nextOrder = s.Now + wantSpacing
		for region := range s.Roster.Regions() {
			floor := s.reckonFloor(region)
			s.floors[region] = min(max(cmp.Or(s.words[region].Floor, floor), floor-2*leadStep), floor+2*leadStep)
		}
	}
	return cmp.Or(cmp.Compare(s.floors[rival], s.floors[s.Self.Region]), cmp.Compare(rival, s.Self.Region)) < 0
}

// say tells the other regions' schedulers of a launch, or of a change in who may go, at once. The rest can wait.
func (s *scheduler) say(m message.Launches) {
	said, sent := &s.words[s.Self.Region], message.Message(&m)
	if s.Level < level.Facts {
		way := &message.Way{Ask: m.Waiting, Holds: m.Unstored > nearlyEmpty && s.isHeavy(), Heavy: m.Heavy}
		m, sent = launchesOf(way), way
	}
	if m.IsIdle() && said.IsIdle() {
		return
	}
	urgent := m.Launched.Rank.Beats(&said.Launched.Rank) || m.Heavy != said.Heavy || (m.Unstored == 0) != (said.Unstored == 0) || (m.Waiting == message.Ask{}) != (said.Waiting == message.Ask{})
	if !urgent && !s.Due(said.at+wantRefresh) {
		return
	}
	if m.Floor, m.Delay = s.reckonFloor(s.Self.Region), s.timed(s.Now); (m.Floor - said.Floor).Abs() < leadStep {
		m.Floor = said.Floor
	}
	var to []roster.RelayID
	for rival := range s.Roster.Regions() {
		if rival != s.Self.Region {
			first := s.Peers.QuickVoters(rival, s.Now)
			to = append(to, first[:min(len(first), 2)]...) // the second, in case its region has passed the first over
		}
	}
	s.Broadcast(to, sent)
	*said = word{m, s.Now}
	s.WakeAt(s.Now + wantRefresh)
}

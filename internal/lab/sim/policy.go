package sim

import (
	"slices"

	"github.com/tollgate-relay/tollgate/internal/core/roster"
	"github.com/tollgate-relay/tollgate/internal/core/stake"
)

// What must hold of the settings that decide money.
const (
	OnePolicy     Property = "policy-one"
	FilesMatch    Property = "policy-files-match"
	PolicyAdopted Property = "policy-adopted"
)

const (
	policySeconds = 200
	// restartTime is the longest that a relay takes to follow the others into a new release.
	restartTime = 20
)

// policyWorld upgrades a network whose roster covers no policy, a second at a time. It takes two things as
// given, which other worlds check: that a table chooses one of rival values, and that a slot has one roster.
type policyWorld struct {
	*world
	second  int
	members *roster.Roster
	relays  []*policyRelay
	// chosen is what the table has, and approved the policy of a roster that takes over at approvedFrom.
	chosen, approved *string
	approvedFrom     int
}

type policyRelay struct {
	roster.Member
	file    string
	adopted *string
	poll    stake.Poll
	// It is down until upAt, and cut off until healedAt.
	upAt, healedAt int
	// noted has the files that `tollgate change-over` found, and saw the one that this run last knew each relay to have.
	noted, saw map[roster.RelayID]string
}

func (r *policyRelay) start() {
	r.poll, r.saw = stake.Poll{}, map[roster.RelayID]string{}
	for id, file := range r.noted {
		r.poll.See(id, file)
		r.saw[id] = file
	}
}

func (w *world) runPolicy() {
	s := &policyWorld{world: w, approvedFrom: pick(w.dice, 100, 150, policySeconds), approved: new("approved")}
	var members []roster.Member
	for region := range pick[roster.Region](w.dice, 3, 5) {
		voters := pick(w.dice, 1, 1, 3)
		for i := range voters + pick(w.dice, 0, 1) {
			m := roster.Member{ID: roster.RelayID(len(members)), Region: region, Voter: i < voters} //nolint:gosec // a few
			members = append(members, m)
			s.relays = append(s.relays, &policyRelay{Member: m, file: "a", upAt: w.random.IntN(restartTime), noted: map[roster.RelayID]string{}})
		}
	}
	var err error
	if s.members, err = roster.New(members); err != nil {
		panic(err)
	}
	odd, calm := pick(s.dice, s.relays...), s.chance(0.4)
	odd.file, odd.upAt = pick(s.dice, "a", "b"), pick(s.dice, odd.upAt, odd.upAt, policySeconds)
	// A relay that never follows is late, or has died since. If the command finds files that differ, its operator skips it.
	var noted bool
	for _, r := range s.relays {
		if r.Voter && odd.file == "a" && s.chance(0.2) {
			for _, peer := range s.relays {
				r.noted[peer.ID] = peer.file
			}
			noted = noted || r.upAt < policySeconds
		}
		r.start()
	}
	for s.second = 1; s.second < policySeconds; s.second++ {
		if !calm {
			s.disturb()
		}
		for _, r := range s.relays {
			s.tend(r)
		}
		s.checkPolicies()
		if deadline := restartTime + 40; calm && s.second == deadline && odd.file == "a" && (noted || odd.upAt < deadline) {
			s.count("checked: files that match are adopted")
			if s.chosen == nil {
				s.violate(PolicyAdopted, "every file has been seen to match for %d s, and no stake is bid", deadline)
			}
		}
	}
}

func (s *policyWorld) disturb() {
	switch r := pick(s.dice, s.relays...); s.random.IntN(12) {
	case 0:
		r.file = pick(s.dice, "a", "a", "b")
	case 1:
		r.healedAt = s.second + pick(s.dice, 5, 50)
	case 2:
		if r.upAt = s.second + pick(s.dice, 1, 50); s.chance(0.3) {
			r.adopted, r.noted = nil, nil // its disk is lost
		}
		r.start()
	}
}

func (s *policyWorld) reaches(from, to *policyRelay) bool {
	return max(from.upAt, to.upAt) <= s.second && (from == to || max(from.healedAt, to.healedAt) <= s.second)
}

// tend is a round of ops/policy's Adopter.
func (s *policyWorld) tend(r *policyRelay) {
	quorum := s.members.IsQuorum(func(id roster.RelayID) bool { return s.reaches(r, s.relays[id]) })
	if quorum && s.chance(0.7) {
		r.adopted = s.chosen
	}
	if r.adopted != nil || !r.Voter || r.upAt > s.second {
		return
	}
	answers := map[roster.RelayID]string{}
	for _, peer := range s.relays {
		if s.reaches(r, peer) {
			shown, _ := stake.InForce(nil, peer.adopted, &peer.file)
			answers[peer.ID], r.saw[peer.ID] = *shown, *shown
		}
	}
	// An offer outlives a cut, so one that is made with no quorum may be chosen later.
	if r.poll.Count(s.members, r.file, answers).Adopt && s.chosen == nil {
		s.checkAdoption(r, quorum)
		s.chosen = new(r.file)
	}
}

func (s *policyWorld) checkAdoption(r *policyRelay, quorum bool) {
	s.count("checked: policy adopted")
	s.logf("second %d: relay %d adopts policy %s", s.second, r.ID, r.file)
	differs := slices.IndexFunc(s.relays, func(peer *policyRelay) bool { file, seen := r.saw[peer.ID]; return seen && file != r.file })
	switch {
	case !quorum:
		s.violate(FilesMatch, "relay %d adopted its file with no quorum", r.ID)
	case differs >= 0:
		s.violate(FilesMatch, "relay %d adopted its file, though relay %d last showed it another", r.ID, differs)
	case len(r.saw) < len(s.relays):
		s.violate(FilesMatch, "relay %d adopted its file though it had not seen every other", r.ID)
	}
}

// checkPolicies has every relay say by which policy it would bid stake.
func (s *policyWorld) checkPolicies() {
	var approved *string
	want := s.chosen
	if s.second >= s.approvedFrom {
		approved, want = s.approved, s.approved
	}
	for _, r := range s.relays {
		policy, agreed := stake.InForce(approved, r.adopted, &r.file)
		switch {
		case !agreed:
		case want == nil || *policy != *want:
			s.violate(OnePolicy, "second %d: relay %d would bid stake by policy %s, which is not the network's", s.second, r.ID, *policy)
		case *policy != r.file:
			s.count("checked: an edit is ignored")
		}
	}
}

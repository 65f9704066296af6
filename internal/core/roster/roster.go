// Package roster says who is in the network and which sets of relays are quorums.
package roster

import (
	"errors"
	"fmt"
	"slices"
)

// Limits that keep every message to a bounded size.
const (
	MaxRegions         = 9
	MaxVotersPerRegion = 7
)

// RelayID names a relay for as long as it is in the network.
type RelayID uint16

// Region is the index of a region in its roster.
type Region uint8

// Member is one relay's place in the network.
type Member struct {
	ID     RelayID
	Region Region
	Voter  bool
}

// Roster is a validated membership. It is never modified once made.
type Roster struct {
	// members is by id, with gaps. Every message asks for dozens, which a map is too slow for.
	members   []entry
	size      int
	voters    [][]RelayID
	followers [][]RelayID
	allVoters []RelayID
	unseated  []RelayID
}

type entry struct {
	Member
	listed bool
	// seat is its place among its region's voters, counted from one.
	seat uint8
}

// New checks that members fill regions 0 to n-1, each with an odd number of voters.
func New(members []Member) (*Roster, error) {
	regions := 0
	for _, m := range members {
		regions = max(regions, int(m.Region)+1)
	}
	if regions < 3 || regions > MaxRegions {
		return nil, fmt.Errorf("a network needs 3 to %d regions, not %d", MaxRegions, regions)
	}
	r := &Roster{
		size:      len(members),
		voters:    make([][]RelayID, regions),
		followers: make([][]RelayID, regions),
	}
	for _, m := range slices.SortedFunc(slices.Values(members), func(a, b Member) int { return int(a.ID) - int(b.ID) }) {
		if _, taken := r.Member(m.ID); taken {
			return nil, fmt.Errorf("two relays have the id %d", m.ID)
		}
		r.members = append(append(r.members, make([]entry, int(m.ID)-len(r.members))...), entry{Member: m, listed: true})
		if m.Voter {
			r.voters[m.Region] = append(r.voters[m.Region], m.ID)
			r.allVoters = append(r.allVoters, m.ID)
			r.members[m.ID].seat = uint8(len(r.voters[m.Region])) //nolint:gosec // too many are refused below
		} else {
			r.followers[m.Region] = append(r.followers[m.Region], m.ID)
		}
	}
	var problems []error
	for region, voters := range r.voters {
		if len(voters)%2 == 0 || len(voters) > MaxVotersPerRegion {
			problems = append(problems, fmt.Errorf("region %d has %d voters, but needs 1, 3, 5 or 7", region, len(voters)))
		}
	}
	if err := errors.Join(problems...); err != nil {
		return nil, err
	}
	return r, nil
}

// Member looks a relay up.
func (r *Roster) Member(id RelayID) (Member, bool) {
	if int(id) >= len(r.members) {
		return Member{}, false
	}
	return r.members[id].Member, r.members[id].listed
}

// RegionOf returns the region of a member.
func (r *Roster) RegionOf(id RelayID) Region {
	m, _ := r.Member(id)
	return m.Region
}

// Seat returns a member's region, and its index in that region's Voters or else -1.
func (r *Roster) Seat(id RelayID) (Region, int) {
	if int(id) >= len(r.members) {
		return 0, -1
	}
	return r.members[id].Region, int(r.members[id].seat) - 1
}

// Size counts the voters and followers.
func (r *Roster) Size() int { return r.size }

// Regions returns the number of regions.
func (r *Roster) Regions() Region { return Region(len(r.voters)) }

// Majority returns how many regions make a majority.
func (r *Roster) Majority() int { return len(r.voters)/2 + 1 }

// Voters returns a region's voters in order of id.
func (r *Roster) Voters(region Region) []RelayID { return r.voters[region] }

// Followers returns a region's other relays in order of id.
func (r *Roster) Followers(region Region) []RelayID { return r.followers[region] }

// AllVoters returns the voters of every region in order of id.
func (r *Roster) AllVoters() []RelayID { return r.allVoters }

// Copies returns how many of a region's voters must hold a payload before the
// region counts as holding it. It is most of them, so that the holders of a
// stored bid are a quorum, and any quorum that outlives a fault has one of them.
func (r *Roster) Copies(region Region) int { return len(r.voters[region])/2 + 1 }

// Count returns how many of a region's voters are in the set.
func (r *Roster) Count(region Region, in func(RelayID) bool) (n int) {
	for _, id := range r.voters[region] {
		if in(id) {
			n++
		}
	}
	return n
}

// MostVoters reports whether the set has a majority of a region's voters.
func (r *Roster) MostVoters(region Region, in func(RelayID) bool) bool {
	return r.Count(region, in) > len(r.voters[region])/2
}

// MostRegions reports whether the set has a majority of the regions.
func (r *Roster) MostRegions(in func(Region) bool) bool {
	n := 0
	for region := range r.Regions() {
		if in(region) {
			n++
		}
	}
	return n >= r.Majority()
}

// IsQuorum reports whether the set has most voters in most regions. Any two
// quorums share a relay, which one relay from each of most regions would not.
func (r *Roster) IsQuorum(in func(RelayID) bool) bool {
	return r.MostRegions(func(region Region) bool { return r.MostVoters(region, in) })
}

// SameQuorums reports whether another roster has the same voters in the same regions.
func (r *Roster) SameQuorums(other *Roster) bool {
	return slices.EqualFunc(r.voters, other.voters, slices.Equal)
}

// KeepsACopy reports whether whatever is stored under this roster is sure to be
// on the disk of at least one of the voters that stay.
func (r *Roster) KeepsACopy(stays func(RelayID) bool) bool {
	return !r.IsQuorum(func(voter RelayID) bool { return !stays(voter) })
}

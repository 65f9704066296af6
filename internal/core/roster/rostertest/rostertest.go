// Package rostertest builds rosters for tests.
package rostertest

import "github.com/tollgate-relay/tollgate/internal/core/roster"

// Voters returns a roster with so many voters in each region, numbered from zero.
func Voters(perRegion ...int) *roster.Roster {
	var members []roster.Member
	for region, count := range perRegion {
		for range count {
			members = append(members, roster.Member{ID: roster.RelayID(len(members)), Region: roster.Region(region), Voter: true})
		}
	}
	return must(members)
}

func must(members []roster.Member) *roster.Roster {
	r, err := roster.New(members)
	if err != nil {
		panic(err)
	}
	return r
}

// Crowded returns a roster with 7 voters and 193 followers in each of three regions.
func Crowded() *roster.Roster {
	var members []roster.Member
	for id := range roster.RelayID(600) {
		members = append(members, roster.Member{ID: id, Region: roster.Region(id / 200), Voter: id%200 < 7})
	}
	return must(members)
}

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
	r, err := roster.New(members)
	if err != nil {
		panic(err)
	}
	return r
}

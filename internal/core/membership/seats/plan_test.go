package seats

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tollgate-relay/tollgate/internal/core/roster"
)

var standings = map[rune]standing{
	'.': {steady: true, repaired: true},
	'u': {steady: true},                // has yet to finish its audit
	'n': {repaired: true},              // has only just come back
	'q': {quiet: true, repaired: true}, // has only just gone
	'x': {quiet: true, gone: true},
}

// rosterOf reads a word for each region, with V for a voter and - for a follower.
func rosterOf(t *testing.T, picture string) *roster.Roster {
	t.Helper()
	var members []roster.Member
	for region, word := range strings.Fields(picture) {
		for _, seat := range word {
			members = append(members, roster.Member{ID: roster.RelayID(len(members)), Region: roster.Region(region), Voter: seat == 'V'})
		}
	}
	r, err := roster.New(members)
	require.NoError(t, err)
	return r
}

func TestPlan(t *testing.T) {
	for name, c := range map[string]struct{ listed, seated, relays, want string }{
		"a follower stands in":                   {"VVV-- V V", "VVV-- V V", "x..n. . .", "-VV-V V V"},
		"or else the region shrinks":             {"VVVVV V V", "VVVVV V V", "x.... . .", "-VVV- V V"},
		"to a voter that is steady":              {"VVV V V", "VVV V V", "xq. . .", "--V V V"},
		"a spare takes the last seat":            {"VVV V V", "-V- V V", "xx. . .", "--V V V"},
		"the dead are replaced all at once":      {"V- V- V V V", "V- V- V V V", "x. x. . . .", "-V -V V V V"},
		"the living stand down region by region": {"VVV VVV VVV", "VVV VVV VVV", "x.. x.. x..", "-V- VVV VVV"},
		"a loss comes before a return":           {"V- VVV V", "-V VVV V", ".. x.. .", "-V -V- V"},
		"a voter gets its seat back":             {"V- V V", "-V V V", ".. . .", "V- V V"},
		"the dead make way during a refill":      {"V- V V", "V- V V", "x. u .", "-V V V"},
		"and the region its size":                {"VVV V V", "-V- V V", "... . .", "VVV V V"},

		"not while it is new":                       {"V- V V", "-V V V", "n. . .", ""},
		"nor if that would only swap two":           {"VVV V V", "--V V V", "x.. . .", ""},
		"a stand-in may restart":                    {"V-- V V", "--V V V", "x.n . .", ""},
		"a region is never dropped":                 {"VVV V V", "VVV V V", "xxx . .", ""},
		"nor changed as it comes back":              {"VVV V V", "VVV V V", "xxn . .", ""},
		"nobody stands down before its audit":       {"VVV V V", "VVV V V", "x.u . .", ""},
		"nor while another holder refills":          {"V- V V", "-V V V", ".. u .", ""},
		"nor if it may hold the last copy in reach": {"VVV VVV V", "VVV VVV V", "x.. qq. .", ""},
	} {
		t.Run(name, func(t *testing.T) {
			relays := []rune(strings.ReplaceAll(c.relays, " ", ""))
			got := plan(Term{Listed: rosterOf(t, c.listed), Seated: rosterOf(t, c.seated)}, func(id roster.RelayID) standing { return standings[relays[id]] })
			if c.want == "" {
				assert.Zero(t, got)
			} else {
				assert.Equal(t, rosterOf(t, c.want).AllVoters(), got.Voters.IDs())
			}
		})
	}
}

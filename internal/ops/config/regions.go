package config

import (
	"fmt"
	"slices"
	"strings"
	"unicode"

	"golang.org/x/text/cases"
	"golang.org/x/text/unicode/norm"
)

// AlikeRegions returns the pairs of names that differ only in case, spaces, dashes or Unicode form.
// If a pair is one site, that site has two regions' say, and can be all that holds a saved bid.
func AlikeRegions(names []string) (pairs [][2]string) {
	first := map[string]string{}
	for _, name := range names {
		plain := strings.Map(func(r rune) rune {
			if unicode.In(r, unicode.White_Space, unicode.Cf, unicode.Pd, unicode.Pc) {
				return -1
			}
			return r
		}, cases.Fold().String(norm.NFKD.String(name)))
		if other, seen := first[plain]; !seen {
			first[plain] = name
		} else if other != name {
			pairs = append(pairs, [2]string{other, name})
		}
	}
	return pairs
}

// CheckNewRegions refuses such a pair, unless the roster before had it too: a network must still be able to change.
func (r *Roster) CheckNewRegions(before []string) error {
	for _, pair := range AlikeRegions(r.Regions) {
		if !slices.Contains(before, pair[0]) || !slices.Contains(before, pair[1]) {
			return fmt.Errorf("%+q and %+q would count as two regions: if they are one site, spell it one way, and if not, rename one", pair[0], pair[1])
		}
	}
	return nil
}

package history

import (
	"slices"
	"time"
)

// The refusals of a bid that breaks its proposer's terms.
const (
	UntrustedBuilder Outcome = "untrusted_builder"
	ListedAddress    Outcome = "listed_address"
)

// Unwanted reports whether a relay said that the bid breaks its proposer's terms.
func (b *Bid) Unwanted() bool { return b.Outcome == UntrustedBuilder || b.Outcome == ListedAddress }

// Terms is one attempt by a validator to set its terms. Record each retry.
type Terms struct {
	Call
	// Auctions are all those of the run that the validator proposes.
	Auctions      []Key       `json:"auctions"`
	Trusted       []PublicKey `json:"trusted,omitempty"`
	Filtered      bool        `json:"filtered,omitempty"`
	SimulatedOnly bool        `json:"simulated_only,omitempty"`
	// Signed is set unless a token was used. A signed filter keeps the list that stood when it was set.
	Signed bool `json:"signed,omitempty"`
}

// AddressList is one attempt by an operator to replace the list. Record each retry.
type AddressList struct {
	Call
	// Builders are those whose every block involves a listed address. No other's block may.
	Builders []PublicKey `json:"builders"`
}

// MayKeep returns the lists of which the terms keep one. That is an empty one unless they are a signed filter.
func (t *Terms) MayKeep(lists []*AddressList, skew time.Duration) (kept []*AddressList) {
	if !t.Signed || !t.Filtered {
		return []*AddressList{{}}
	}
	for _, list := range lists {
		replaces := func(later *AddressList) bool {
			return later.Outcome == OK && later.Sent > list.Answered.Add(skew) && later.Answered.Add(skew) < t.Sent
		}
		if (t.Outcome == NoAnswer || list.Sent <= t.Answered.Add(skew)) && (list.Outcome == NoAnswer || !slices.ContainsFunc(lists, replaces)) {
			kept = append(kept, list)
		}
	}
	return kept
}

// With returns a list that has another's builders too.
func (l *AddressList) With(other *AddressList) *AddressList {
	return &AddressList{Call: l.Call, Builders: slices.Concat(l.Builders, other.Builders)}
}

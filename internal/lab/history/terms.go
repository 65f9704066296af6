package history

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
}

// AddressList is one attempt by an operator to replace the list. Record each retry.
type AddressList struct {
	Call
	// Builders are those whose every block involves a listed address. No other's block may.
	Builders []PublicKey `json:"builders"`
}

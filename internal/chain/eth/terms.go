package eth

// Terms are what a proposer asks of one slot's bids, besides their payment. A nil one asks nothing. It is never modified.
type Terms struct {
	// SimulatedOnly refuses a bid that would be served before its simulation has ended.
	SimulatedOnly bool
}

// AllowsUnsimulated reports whether a bid may be served before its simulation has ended.
func (t *Terms) AllowsUnsimulated() bool { return t == nil || !t.SimulatedOnly }

package sim

var deliveryMutants = []mutant{
	{
		"a denial needs word from every voter", Denied, "node/search.go",
		"len(s.denials) < len(n.Roster.AllVoters())",
		"!n.Roster.IsQuorum(func(voter roster.RelayID) bool { _, denied := s.denials[voter]; return denied })",
	},
	{
		"a release needs a claim", OneBlock, "node/deliver.go",
		"case !d.claimed:", "case !d.claimed && d.late:",
	},
	{
		"a claim needs a quorum", OneBlock, "node/deliver.go",
		"d.claimed = n.Roster.IsQuorum(d.votes.Unexpired(n.Now))", "d.claimed = len(d.votes) > 1",
	},
	{
		"a recovering voter grants no claim", OneBlock, "node/claim.go",
		"if !n.mayVote(m.Slot) {", "if m.Slot < n.window.oldest {",
	},
}

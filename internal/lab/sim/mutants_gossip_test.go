package sim

var gossipMutants = []mutant{
	{
		"a poll hears most voters of the region", Fresh, "freshness/freshness.go",
		"most := len(t.roster.Voters(region))/2 + 1", "most := 1",
	},
	{
		"forwarding ignores tips", Fresh, "node/gossip.go",
		"state.Steps = append(state.Steps, n.describeStep(step))",
		"if n.standing(l.key) != 2 { state.Steps = append(state.Steps, n.describeStep(step)) }",
	},
	{
		"forwarding ignores clocks", Fresh, "node/gossip.go",
		"state.Steps = append(state.Steps, n.describeStep(step))",
		"if step.Reveal <= n.NetworkTime { state.Steps = append(state.Steps, n.describeStep(step)) }",
	},
	{
		"a poll counts from when it left", Fresh, "node/gossip.go",
		"n.recoverFrom(from.Peer, state)",
		"if at := slices.Index(n.gossip.neighbours, from.Peer); at >= 0 { n.gossip.replies[at].At = n.Now }\nn.recoverFrom(from.Peer, state)",
	},
	{
		"a pull counts from when it left", Fresh, "node/gossip.go",
		"n.freshness.Adopt(state.Freshness, state.Asked.At)", "n.freshness.Adopt(state.Freshness, n.Now)",
	},
	{
		"a reply carries every register", Fresh, "node/gossip.go",
		"state.Steps = append(state.Steps, n.describeStep(step))",
		"if l == n.window.lots[len(n.window.lots)-1] { state.Steps = append(state.Steps, n.describeStep(step)) }",
	},
	{
		"freshness moves only after the merge", Fresh, "node/gossip.go",
		"for _, opening := range state.Openings {", "n.freshness.Adopt(state.Freshness, state.Asked.At)\nfor _, opening := range state.Openings {",
	},
	{
		"recovery restores claims", OneBlock, "node/gossip.go",
		"n.mergeClaim(claimed)", "_ = claimed",
	},
	{
		"gossip carries the pact", Fresh, "node/gossip.go",
		"n.mergePact(state.Pact)", "",
	},
	{
		"a parent that may be abandoned is not served", Abandoned, "tips/tips.go",
		"return Disputed", "return Live",
	},
}

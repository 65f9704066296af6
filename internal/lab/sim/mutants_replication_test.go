package sim

var replicationMutants = []mutant{
	{
		"a quorum has most voters of each region", Fresh, "roster/roster.go",
		"return r.Count(region, in) > len(r.voters[region])/2", "return r.Count(region, in) > 0",
	},
	{
		"an acknowledgement needs a quorum of votes", Fresh, "node/launch.go",
		"la.record.stored && n.Roster.IsQuorum(la.votes.Unexpired(n.Now))", "la.record.stored",
	},
	{
		"an acknowledgement needs most regions to hold the bid", Durable, "node/launch.go",
		"la.record.stored && n.Roster.IsQuorum(la.votes.Unexpired(n.Now))", "n.Roster.IsQuorum(la.votes.Unexpired(n.Now))",
	},
	{
		"a vote expires", Fresh, "host/votes.go",
		"return voted && now-at < VoteLifetime", "return voted && at <= now",
	},
	{
		"a deadline outranks the time of becoming visible", Fresh, "gossip/gossip.go",
		"Deadline: g.FreshAt(a.Key.Slot) + MaxStaleness", "Deadline: host.Forever / 2",
	},
	{
		"a step inherits the deadlines of those it replaces", Fresh, "register/register.go",
		"step.Deadline = min(step.Deadline, held.Deadline)", "",
	},
	{
		"a region has more than one holder", Delivered, "roster/roster.go",
		"int { return len(r.voters[region])/2 + 1 }", "int { return 1 }",
	},
	{
		"a region has more than two holders, if it has the voters", Delivered, "roster/roster.go",
		"int { return len(r.voters[region])/2 + 1 }", "int { return min(2, len(r.voters[region])) }",
	},
}

package sim

var replicationMutants = []mutant{
	{"a backlog that yields no receipt is not believed", Progress, "replication/further.go", "r.receiptAt)+longestLull", "r.receiptAt)+time.Hour"},
	{"holders are the quickest voters", Progress, "peers/lag.go", "v.usualGrade(voters) < message.Strained", "false"},
	{"a region whose disks fail is replaced", Progress, "replication/entry.go", "&& !r.canHold(r.Roster.RegionOf(id))", "&& false"},
	{"no queue explains a failure", Available, "replication/further.go", "if n.lost {", "if false {"},
	{"a stalled forwarder is passed", Progress, "../payload/courier/receive.go", "c.passStalled(now)", "c.stripes.handed = nil"},
	{"quick syncs end a disk's strain", Progress, "peers/strain.go", "v.strain.diskUntil = 0", ""},
	{
		"a quorum has most voters of each region", Fresh, "roster/roster.go",
		"return r.Count(region, in) > len(r.voters[region])/2", "return r.Count(region, in) > 0",
	},
	{
		"an acknowledgement needs a quorum of votes", Fresh, "replication/entry.go",
		" && r.Roster.IsQuorum(x.votes.Unexpired(r.Now))", "",
	},
	{
		"an acknowledgement needs most regions to hold the bid", Durable, "replication/entry.go",
		"!x.saved && r.durable(x)", "!x.saved",
	},
	{
		"a staged copy counts for nothing", Recorded, "replication/voter.go",
		"!w.Staged || r.PayloadDue(w.Slot) > 0", "true",
	},
	{"a staged copy acknowledges nothing", Durable, "replication/voter.go", "; !m.Write.Staged {", "; true {"},
	{"a row from staged copies names no payload", Recorded, "delivery/record/recording.go", "worth.Least, true, row.Sure", "worth.Least, false, row.Sure"},
	{"a row from staged copies guesses no builder", Recorded, "delivery/record/recording.go", "!wasAccepted(s, bid) }", "wasAccepted(s, bid) }"},
	{"a Gloas block names its unmarked copy", Recorded, "delivery/record/recording.go", "return d.HasEnvelope(bid.Key.Slot) || ", "return "},
	{
		"a bid is served only once most regions hold it", Durable, "replication/voter.go",
		"len(f.receipts) >= r.Roster.Majority()", "len(f.receipts) >= 1",
	},
	{
		"a staged bid is not yet valid", Truthful, "replication/entry.go",
		"r.copyTo(upload, holders, nil)", "r.launch(upload, holders)",
	},
	{
		"a vote waits for the voter's own node", Attributes, "node/replication.go",
		"!v.n.gossip.Backs(key) || ", "",
	},
	{
		"a bid on a minority's attributes is not undercut", Fresh, "node/replication.go",
		"v.n.gossip.Back(key)", "",
	},
	{
		"a vote expires", Fresh, "host/votes.go",
		"return voted && now-at < lifetime", "return voted && at <= now",
	},
	{
		"a deadline outranks the time of becoming visible", Fresh, "gossip/gossip.go",
		"Deadline: g.FreshAt(bid.Key.Slot) + MaxStaleness", "Deadline: host.Forever / 2",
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

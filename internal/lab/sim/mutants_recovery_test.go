package sim

var recoveryMutants = []mutant{
	{"a stuck disk stops only the slots that it lacks", Sold, "recovery/recovery.go", "max(r.saved.Slot+1, r.record.Slot-1)", "r.record.Slot - 1"},
	{
		"every start is a recovery", Fresh, "recovery/recovery.go",
		"floor: NoFloor,", "floor: 0,",
	},
	{
		"recovery waits out old votes", Fresh, "host/votes.go",
		"= VoteLifetime + VoteLifetime/20", "= 0",
	},
	{
		"a voter that is no witness hears every voter", Fresh, "recovery/probe.go",
		"return !r.replied(voter) && !slices.Contains(p.gone, voter)", "return false",
	},
	{
		"a witness gives up the slot that clocks have on sale", Fresh, "recovery/probe.go",
		"p.over = true\n", "if p.over = true; r.record.Witness {\nr.lowerFloor(r.newest() + 1)\n}\n",
	},
	{
		"a vote outdates the checkpoint", Fresh, "node/recovery.go",
		"n.handover.Voted(slot)\n\tn.outdateCheckpoint()", "n.handover.Voted(slot)",
	},
	{
		"a voter that resumes merges its checkpoint", OneBlock, "node/events.go",
		"n.gossip.Resume(e.Checkpoint)", "",
	},
	{
		"a roster refuses the slots that it may have handed over", Fresh, "membership/handover/handover.go",
		"return h.Earlier(slot) || h.Fenced(slot)", "return h.Earlier(slot)",
	},
	{
		"no change is agreed long before its first slot", Progress, "membership/change.go",
		" || l.distant(c.File) {", " {",
	},
	{
		"a wiped folder has no heir", TrueWitness, "membership/heir.go",
		"if !l.founded || t == nil || t.node == nil || t.Paxos.Accepted.To != 0 || t.Paxos.Chosen.To != 0 || t.node.HeardQuorumAt(l.now) < l.wholeSince {", "if t == nil {",
	},
	{
		"a handover needs a quorum of promises", OneRoster, "membership/handover/handover.go",
		"return p.Paxos.AcceptedIn == h.state.Promised && p.Untouched <= slot", "return true",
	},
}

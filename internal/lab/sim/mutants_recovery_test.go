package sim

var recoveryMutants = []mutant{
	{
		"every start is a recovery", Fresh, "node/recovery.go",
		"startedAt: now, floor: noSlot,", "startedAt: now, floor: 0,",
	},
	{
		"recovery waits out old votes", Fresh, "node/recovery.go",
		"= host.VoteLifetime + host.VoteLifetime/20", "= 0",
	},
	{
		"a cold start waits for every voter in reach", Fresh, "node/rollcall.go",
		"rollCallPatience = 500 * time.Millisecond", "rollCallPatience = 0",
	},
	{
		"a roster refuses the slots that it may have handed over", Fresh, "node/handover.go",
		"return slot < n.handover.first || n.fenced(slot)", "return slot < n.handover.first",
	},
	{
		"a handover needs a quorum of pledges", OneRoster, "node/handover.go",
		"return p.Pact.ProposedIn == h.pact.Round && p.Untouched <= slot", "return true",
	},
}

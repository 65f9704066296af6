package sim

var rostersMutants = []mutant{
	{
		"empty disks found a network only for a while", OneRoster, "recovery/probe.go",
		"r.firstUnsold() > r.FoundBy || ", "",
	},
	{
		"a roster keeps the slots that it has served", OneRoster, "membership/change.go",
		"l.extendTenure()", "",
	},
	{
		"a successor waits for a peer's chain", OneRoster, "membership/tenure.go",
		" && !l.vets(t)", "",
	},
	{
		"a relay that starts hears its quorum first", OneRoster, "membership/tenure.go",
		"!l.mayYetHearOtherwise(peer, told) && ", "",
	},
	{
		"only peers that can vote are followed", OneRoster, "membership/tenure.go",
		"; answer.CannotVote {", "; false {",
	},
	{
		"only a command approves a file", OneRoster, "membership/change.go",
		" || !l.approves(c.File)", "",
	},
	{
		"an approval lapses", OneRoster, "membership/approval.go",
		" && l.present() <= l.lastSlotOf(l.approval)", "",
	},
	{
		"another file ends an approval", OneRoster, "membership/change.go",
		"l.setApproval(l.approval)", "",
	},
	{
		"an approval outlasts a restart", Progress, "membership/disk.go",
		"l.approval = record.Approval", "",
	},
	{
		"an approval counts from the file's first slot", Progress, "membership/approval.go",
		"max(l.present(), l.installed.NotBefore)", "l.present()",
	},
	{
		"a chain travels whole", Kept, "membership/inquiry.go",
		"writeLinks(l.chain.links)", "writeLinks(l.chain.links[max(len(l.chain.links)-len(held), 0):])",
	},
	{
		"a roster with other quorums stays a source", Kept, "membership/chain.go",
		" || !link.Members.SameQuorums(c.links[i+1].Members)", " && i >= 0",
	},
	{
		"a proposal that is set aside stays on disk", Progress, "membership/disk.go",
		"slices.Concat(l.list, l.aside)", "l.list",
	},
	{
		"a proposal goes on from what was done under it", Progress, "membership/proposals.go",
		"done = l.aside[at].Durable", "",
	},
	{
		"a review from before a change counts for nothing", Kept, "membership/epochs.go",
		"l.review.move(reviewAsked, reviewOutdated)", "",
	},
	{
		"repair starts again under another roster", Kept, "repair/term.go",
		"term.Home == m.home && term.Oldest == m.oldest", "true",
	},
	{
		"a former roster is kept until repair is whole", Kept, "membership/review.go",
		"if news.Repair.Whole &&", "if t.awaitsLeaver = false; true &&",
	},
	{
		"repair hears that a leaver is given up", Progress, "membership/review.go",
		"Gone: gone,", "Gone: gone[:0],",
	},
	{
		"a rise waits for the followers", OneLevel, "membership/seats/seats.go",
		"rising || t.Seated.Count", "rising && false || t.Seated.Count",
	},
	{
		"the level rises to the lowest offer", OneLevel, "membership/seats/rise.go",
		"RisesTo: to}", "RisesTo: to + 1}",
	},
	{
		"a roster keeps the level of the one before", OneLevel, "membership/epochs.go",
		"l.passLevelsOn()", "",
	},
	{
		"word of a roster has its level", OneLevel, "membership/inquiry.go",
		"After: t.after, Level: t.Level}", "After: t.after}",
	},
	{
		"nodes talk only at one level", OneLevel, "membership/events.go",
		"m.Level != t.Level", "m.Level == 0",
	},
	{
		"a relay runs no roster above its levels", OneLevel, "membership/epochs.go",
		" && t.Level <= l.config.Offers.Newest", "",
	},
	{
		"a level is on disk before its formats", OneLevel, "membership/levels.go",
		" && t.Level <= l.levelOnDisk", "",
	},
}

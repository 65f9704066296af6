package sim

var rostersMutants = []mutant{
	{
		"empty disks found a network only for a while", OneRoster, "recovery/probe.go",
		"r.firstUnsold() > r.FoundBy || ", "",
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
}

package sim

var repairMutants = []mutant{
	{"stake with one opinion enters no register", Available, "replication/seconded.go", "return seconded", "return true"},
	{"stake with one opinion is not echoed", Available, "visibility/expected.go", "e.unseconded && entry != h.Self.Region", "false"},
	{"an entry relay seeks a late opinion", Available, "replication/entry.go", "r.node.SeekSecond(x.Bid, x.count > 0)", ""},
	{
		"a proof names each relay's digest", Kept, "repair/proof.go",
		"d := held[id]", "d := Digest{Bids: held[id].Bids}",
	},
	{
		"a range that matches no proof is listed", Kept, "repair/proof.go",
		"range unproved {", "range unproved[:0] {",
	},
	{
		"a proof names the voters", Kept, "repair/proof.go",
		"add(uint64(id), uint64(m.roster.RegionOf(id)))", "add(uint64(m.roster.RegionOf(id)))",
	},
	{
		"a proof needs every bid of its range safe", Kept, "repair/proof.go",
		"unsafe[first] = unsafe[first] || !c.isSafe(ref)", "",
	},
	{
		"a page waits for one that may be riskier", Kept, "repair/risk.go",
		"worst = c.worstRisk()", "",
	},
	{
		"a lost disk puts bids at risk", Kept, "repair/census.go",
		"c.lost++", "",
	},
	{
		"a restart keeps a voter's say in moves", Progress, "repair/progress.go",
		"Resumed: m.resumed,", "",
	},
}

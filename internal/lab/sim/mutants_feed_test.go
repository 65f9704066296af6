package sim

var feedMutants = []mutant{
	{"silence does not mend a clock", RightTime, "netclock/netclock.go", "if c.held == nil || (own", "if len(c.samples) == 0 || c.held == nil || (own"},
	{"a detour shows a wrong clock", RightTime, "netclock/netclock.go", "if indexOf(c.direct, s.peer) < 0 {", "if indexOf(c.direct, s.peer) < -1 {"},
	{"a minority's clocks set no time", RightTime, "netclock/netclock.go", "c.voter && c.hasHeardQuorum", "false && c.hasHeardQuorum"},
	{"a payload that the next block leaves out is abandoned", Abandoned, "feeds/stance.go", "case f.forks.leavesOut(key, root):", "case false && f.forks.leavesOut(key, root):"},
	{"a node is asked for an auction that nobody heard", Available, "feeds/recall.go", "f.spokeAt}, true", "f.spokeAt}, false"},
	{"only a root that is seen gone frees lower bids", Fresh, "gossip/backing.go", "!g.tips.IsSeenGone(rival.Key, fresh)", "g.tips.Judge(rival.Key, fresh) != tips.Abandoned"},
	{
		"a late block's parent keeps its attributes", Truthful, "feeds/set.go",
		"word.Placed = a.inGloas() &&", "word.Placed = false &&",
	},
	{
		"a proposer is served on the root that it names", Available, "gossip/chain.go",
		"held := g.tips.OnRoot(key, parentRoot); len(held) > 0 {", "held := g.tips.OnRoot(key, parentRoot); len(held) < 0 {",
	},
	{
		"a root is a parent of its own only on a quorum's word", Attributes, "tips/roots.go",
		"t.quorum(func(tip *Tip) bool { return tip.sharesHash", "t.any(func(tip *Tip) bool { return tip.sharesHash",
	},
	{
		"a restart keeps both roots of a parent hash", Available, "tips/roots.go",
		"w.Placed || old.Placed && (", "w.Placed || false && (",
	},
	{
		"a root that shares its hash goes with a reorg", Abandoned, "gossip/chain.go",
		"if c.Auction = g.window.Find(c.Key);", "if a := g.window.Find(key); parentRoot != (auction.Hash{}) && a == nil {\nfor _, on := range g.window.Rivals(key) {\nif on.ParentRoot == parentRoot {\nc.Key, c.Standing = on.Key, tips.Live\n}\n}\n}\nif c.Auction = g.window.Find(c.Key);",
	},
	{
		"a quorum's attributes are served on each root", Available, "tips/roots.go",
		"slices.IndexFunc(held, t.QuorumAnnounces); at >= 0", "slices.IndexFunc(held, t.QuorumAnnounces); false",
	},
	{
		"a quorum overrules a bid on each root", Attributes, "tips/roots.go",
		"return func(tip *Tip) bool { return tip.holds(key) }", "return func(*Tip) bool { return t.any(func(tip *Tip) bool { return tip.holds(key) }) }",
	},
	{
		"a quorum that corrects itself has backed no minority", Available, "tips/backed.go",
		" || slices.Contains(tip.Corrected, key)", "",
	},
	{
		"a restart takes no announcement back", Attributes, "tips/tip.go",
		"w.Announced || old.Announced && !replaced", "w.Announced || old.Announced && !replaced && old.Stance.IsAbandoned()",
	},
	{
		"a reorg takes the wrong attributes with the right", Abandoned, "tips/tip.go",
		"w.Stance.IsOnChain() || key == key.Bare()", "true",
	},
	{
		"a reorg takes a node's own wrong root", Abandoned, "feeds/stance.go",
		"(b.standing == neverOnChain || f.isMisnamed", "(false && f.isMisnamed",
	},
	{
		"a doubt under one root covers a parent's other roots", Abandoned, "tips/tip.go",
		"w.Announced = t.announcedParent(key)", "",
	},
	{
		"a withheld payload takes a node's own wrong root", Abandoned, "feeds/stance.go",
		"a.Number == 0 && f.mayLeaveOutOfAny", "false && f.mayLeaveOutOfAny",
	},
	{
		"a reorg's depth is believed until the node gives headers", Abandoned, "feeds/fork_choice.go",
		"old.slot-at < depth", "old.slot-at < 0*depth",
	},
	{
		"a doubt of a block needs no announcement", Abandoned, "tips/tip.go",
		" || w.Shaken || ", " || ",
	},
	{
		"a voter that was down may have missed a withheld payload", Abandoned, "tips/tip.go",
		"return key.Slot <= t.Missed &&", "return false &&",
	},
	{
		"a late payload abandons nothing", Truthful, "feeds/stance.go",
		"b.resolved && b.payload == a.key().Parent && ", "",
	},
	{
		"a relay that starts waits for its beacon node's word", Abandoned, "gossip/chain.go",
		"return word == auction.Word{}", "return false",
	},
	{
		"a parent is served only while some node vouches for it", Abandoned, "tips/age.go",
		"if t.own.vouches(key) {", "if true {",
	},
	{
		"only a connected node calls a parent abandoned", Truthful, "feeds/stance.go",
		"if !f.knowsHead() || f.Hung {", "if false {",
	},
	{
		"a word from before a restart calls no parent abandoned", Truthful, "tips/tip.go",
		"t.abandons(key) && t.on(key).Elsewhere", "t.abandons(key)",
	},
	{
		"an event from before a gap calls no payload abandoned", Truthful, "feeds/stance.go",
		" && last.stream == f.stream", "",
	},
	{
		"a silent voter calls no parent abandoned", Truthful, "tips/age.go",
		"return fresh.Since(t.HeardAt(tip.Voter))", "return true",
	},
	{
		"a silent voter vouches for nothing", Abandoned, "tips/age.go",
		"at = max(at, t.asOf[i])", "at = always",
	},
	{
		"a voter that was not listening vouches for no payload", Abandoned, "tips/tip.go",
		" && !t.mayHaveMissed(key, true)", "",
	},
	{
		"an answer about a payload ends with its node's next word", Abandoned, "feeds/payloads.go",
		"key.Parent, f.spokeAt}", "key.Parent, 0}",
	},
	{
		"only a quorum moves the window", Progress, "tips/reach.go",
		"return t.quorum(func(tip *Tip) bool { return tip.reaches(slot) })",
		"return t.own.reaches(slot) && slices.ContainsFunc(t.tips, func(tip Tip) bool { return tip.Voter != t.self && tip.reaches(slot) })",
	},
	{
		"no slot opens far ahead of the pace", Progress, "gossip/leap.go",
		"slot <= g.pace.expected(g.host)+leapSlots", "true",
	},
	{
		"nodes alone take no new relay to a far slot", Progress, "gossip/leap.go",
		"g.tips.QuorumIsIn(slot)", "g.tips.QuorumReaches(slot)",
	},
	{
		"an older root must be shown to hold its parent hash", Abandoned, "feeds/stance.go",
		"if b.slot+1 >= key.Slot ||", "if true ||",
	},
	{
		"a restarted voter heeds a reorg back that it missed", Available, "tips/tip.go",
		"isBack := w.Stance == auction.OnChain || old.Stance == auction.Orphaned && w.Stance != auction.Unknown", "isBack := isLive(auction.WordOn(feed, old.Key))",
	},
}

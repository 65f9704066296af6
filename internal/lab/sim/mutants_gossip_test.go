package sim

var gossipMutants = []mutant{
	{
		"a poll hears most voters of the region", Fresh, "freshness/freshness.go",
		"most := len(t.roster.Voters(region))/2 + 1", "most := 1",
	},
	{
		"forwarding ignores tips", Fresh, "gossip/exchange.go",
		"state.Steps = append(state.Steps, g.describeStep(step))",
		"if g.Standing(a.Key) != 3 { state.Steps = append(state.Steps, g.describeStep(step)) }",
	},
	{
		"forwarding ignores clocks", Fresh, "gossip/exchange.go",
		"state.Steps = append(state.Steps, g.describeStep(step))",
		"if step.VisibleAt <= h.NetworkTime { state.Steps = append(state.Steps, g.describeStep(step)) }",
	},
	{
		"a poll counts from when it left", Fresh, "gossip/exchange.go",
		"state.Notices.From), At: state.WrittenAfter(),", "state.Notices.From), At: h.Now,",
	},
	{
		"a pull counts from when it left", Fresh, "gossip/exchange.go",
		"g.freshness.Adopt(state.Freshness, state.WrittenAfter())", "g.freshness.Adopt(state.Freshness, h.Now)",
	},
	{
		"a reply carries every register", Fresh, "gossip/exchange.go",
		"state.Steps = append(state.Steps, g.describeStep(step))",
		"if a == g.window.Auctions()[len(g.window.Auctions())-1] { state.Steps = append(state.Steps, g.describeStep(step)) }",
	},
	{
		"freshness moves only after the merge", Fresh, "gossip/exchange.go",
		"for _, tip := range state.Tips {", "g.freshness.Adopt(state.Freshness, state.WrittenAfter())\nfor _, tip := range state.Tips {",
	},
	{
		"recovery restores claims", OneBlock, "node/gossip.go",
		"n.delivery.MergeClaim(claimed)", "_ = claimed",
	},
	{
		"gossip carries the handover", Fresh, "node/gossip.go",
		"n.handover.Merge(state.Paxos)", "",
	},
	{
		"a parent that may be abandoned is not served", Abandoned, "tips/tips.go",
		"return Disputed", "return Live",
	},
	{
		"the attributes that a quorum announces are served", Attributes, "tips/tips.go",
		"if t.quorumIsOn(key) {", "if t.Announces(key) {",
	},
	{
		"an unread bid is not outbid by one on other attributes", Truthful, "gossip/chain.go",
		"(a == nil || !a.Outbids(rank))", "(a == nil || a.IsOpen())",
	},
	{
		"a header leaves time to sign", InTime, "headers/headers.go",
		"Deadlines(slot).Header", "AttestationsDue(slot)*5/4",
	},
	{
		"a held reply counts from no later than it was written", Fresh, "message/gossip.go",
		"s.Held - s.Held/50", "3*s.Held",
	},
	{
		"a date's winner needs proof", Agreed, "headers/proof.go",
		"v.now), unproved", "v.now), nil",
	},
	{
		"a date is not answered with a later winner", Agreed, "headers/proof.go",
		"return nil, forgotten", "return v.register.Winner(horizon, v.now).Bid, nil",
	},
	{
		"the winner is the quorum's, and not the relay's own", Agreed, "headers/proof.go",
		"return bid, nil", "return v.register.Winner(date, -time.Hour).Bid, nil",
	},
	{
		"a quorum's winner is served only while that keeps P2", Fresh, "headers/proof.go",
		"if !v.isFresh(bid) {", "if false {",
	},
	{
		"an old date is not taken for a wrong clock", Agreed, "headers/proof.go",
		"if r.Moment != nil {", "if r.Moment != nil && *r.Moment >= h.NetworkTime-v.waited-maxBehind {",
	},
	{"an echoed winner is served only once it is stored", Durable, "headers/proof.go", "if bid = v.stored(bid); bid == nil {", "if false {"},
	{"the runner-up never stands in for a winner that is not stored", Agreed, "headers/proof.go", "return nil, unstored", "return v.lanes.Winner(v.key, v.register, date, v.now), nil"},
	{"a voter that starts is silent for longer than any lead", Agreed, "visibility/echo.go", "hush = maxLead + memory", "hush = 1"},
	{"a bid is echoed only once it has left its region", Available, "visibility/expected.go", "(e.held.Has(h.Self.Region) || e.held.Without(entry) != 0) && ", ""},
	{"a word waits for a region that has missed a beat", Available, "visibility/doubt.go", "-late, -overdue", "-0*late, -overdue"},
	{"a voter whose news comes late leads by less", Available, "visibility/doubt.go", "-t.missedBy()", ""},
	{"no word waits for a bid that a fault has delayed", Available, "visibility/echo.go", "case t.isDelayed(e):", "case false:"},
	{"no copy from a silent region is awaited", Available, "visibility/expected.go", "t.Silent().Has(entry) {", "t.Silent().Has(entry) && false {"},
	{"a pledge is echoed early only with a region to spare", Available, "visibility/wary.go", "t.Silent() != 0", "false"},
	{"no bid is backed while slow disks leave no region to spare", Available, "visibility/wary.go", "p.slow != 0 &&", "false &&"},
	{"the echo of a bid that is never stored falls", Available, "visibility/expected.go", "return t.now() < e.date.At+lapse", "return true"},
	{"no top bid is shown before it wins", Agreed, "headers/headers.go", "register.Compare(won, due) >= 0", "true"},
	{"holders finish a bid that has been echoed", Available, "replication/replication.go", "r.finishStranded()", ""},
	{"holders finish a bid that is left for as long as it could win", Truthful, "replication/replication.go", "r.finishLeft()", ""},
	{
		"proof needs a quorum's words", Agreed, "agreement/agreement.go",
		"!w.veto(known, moment, Everyone) || ", "",
	},
	{
		"a word that is missing may be higher", Agreed, "agreement/agreement.go",
		"best(^known, Everyone)", "winner",
	},
	{
		"a quorum settles no tie for the higher bid", Agreed, "agreement/agreement.go",
		"winner = best(0, 0);", "winner = best(^known, Everyone);",
	},
	{
		"a word counts only for the moments that it has reached", Agreed, "agreement/agreement.go",
		"moment < s.until && s.oldest", "s.oldest",
	},
	{
		"an echo of an unknown bid is not taken for none", Agreed, "agreement/agreement.go",
		"known |= spoken &^ echoed &", "known |= spoken &",
	},
	{
		"a date outranks a deadline only if freshness allows", Fresh, "freshness/freshness.go",
		" && m.VisibleBy <= moment", "",
	},
	{"a follower has two paths", Available, "gossip/follow.go", "fresh == paths", "fresh == 1"},
	{"a follower takes no guess at the time", RightTime, "gossip/follow.go", "f.settledAt+settling", "f.settledAt"},
	{"a follower seeks proof by both paths", Available, "gossip/hurry.go", "if !first || s.id == f.feeder().id || f.host.Roster.Votes(s.id) {", "if s.id == f.feeder().id {"},
	{"followers hear of a claim at once", Available, "delivery/claims/claim.go", "if len(c.Roots) != len(before.Roots) || c.Published != before.Published {", "if _ = before; false {"},
	{
		"words stop at a sale", Quiet, "gossip/words.go",
		" && !v.parts.Sold(a.Key)", "",
	},
	{
		"a request before a sale keeps words coming only briefly", Quiet, "gossip/words.go",
		"span = MaxStaleness", "span = askedFor",
	},
	{
		"a snapshot expires", Fresh, "headers/snapshot.go",
		"now < a.freshUntil && ", "",
	},
}

package sim

var lanesMutants = []mutant{
	{"a replacement's answer waits for a quorum", Replaced, "node/node.go", "n.lanes.Withhold(n.Finish(n.handle))", "n.Finish(n.handle)"},
	{"a cut needs a quorum's votes", Replaced, "lanes/cuts.go", "k.Roster.IsQuorum(r.votes.Unexpired(k.Now))", "true"},
	{"a replacement that is given up is refused", Replaced, "lanes/lanes.go", "effect = host.Answer{Request: r.Request, Refusal: unconfirmed}", ""},
	{"a reply has the lanes that its asker lacks", Replaced, "gossip/exchange.go", "state.Steps = append(state.Steps, g.laneSteps(pull, depth)...)", ""},
	{"a vote for a replaceable bid is for its lane", Replaced, "replication/voter.go", "return a != nil && a.Has(bid)", "return a != nil && (a.Has(bid) || bid.Replaceable())"},
	{"a reply has the steps beneath a pledge", Replaced, "gossip/lanes.go", "missing = append(missing, step)", ""},
	{"a copy has its bid's sequence", Replaced, "node/node.go", "bid = bid.Sequenced(m.Sequence)", ""},
	{"an echo falls with its lane", Replaced, "visibility/echo.go", "register.Compare(winner, last) != 0", "register.Compare(winner, last) > 0"},
	{"only a sender that has logged in may replace", Stands, "admission/replaceable.go", "offer.Listed && offer.Authenticated", "offer.Listed"},
	{"a cut leaves the bid of its own sequence", Stands, "lanes/cuts.go", "l.latest.Rank.Builder, sequence)", "l.latest.Rank.Builder, sequence+1)"},
	{"a bid that makes way leaves its replacement", Stands, "lanes/yield.go", "Sequence: bid.Sequence,", "Sequence: bid.Sequence + 1,"},
	{"a replaceable bid outbids nothing", Truthful, "admission/admission.go", "if !bid.Replaceable() {", "if true {"},
}

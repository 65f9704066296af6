package sim

var lanesMutants = []mutant{
	{"a replacement's answer waits for a quorum", Replaced, "node/node.go", "n.lanes.Withhold(n.Finish(n.handle))", "n.Finish(n.handle)"},
	{"a cut needs a quorum's votes", Replaced, "lanes/cuts.go", "k.Roster.IsQuorum(r.votes.Unexpired(k.Now))", "true"},
	{"a replacement that is given up is refused", Replaced, "lanes/lanes.go", "effect = host.Answer{Request: r.Request, Refusal: unconfirmed}", ""},
	{"a reply has the lanes that its asker lacks", Replaced, "gossip/exchange.go", "state.Steps = append(state.Steps, g.laneSteps(pull, depth)...)", ""},
	{"a vote for a replaceable bid is for its lane", Replaced, "replication/voter.go", "return a != nil && a.Has(bid)", "return a != nil && (a.Has(bid) || bid.Replaceable())"},
	{"a reply has the steps beneath a pledge", Replaced, "gossip/lanes.go", "missing = append(missing, step)", ""},
	{"a bid in doubt gives way", Stands, "lanes/cuts.go", "k.passOver()", ""},
	{"a bid in doubt is not cut", Stands, "delivery/grounds.go", "g.Builder.Serve(bid) != nil", "g.WhyNotSell(bid) != nil"},
	{"a stake that has stopped backs no bid", Stands, "delivery/grounds.go", "p.Staked && p.Stake.Stopped()", "false"},
	{"a bid must fit its branch's preferences", Stands, "delivery/grounds.go", "return p.OtherWishes", "return nil"},
	{"one relay's doubt passes nothing over", Stands, "delivery/grounds.go", "!g.Payment.Confirmed", "false"},
	{"a bid is judged again before it is stored", Stands, "admission/upload.go", "a.whyNotTake(w.upload.Bid); refusal != nil", "a.whyNotTake(w.upload.Bid); false"},
	{"a copy has its bid's sequence", Replaced, "node/node.go", "bid = bid.Sequenced(m.Sequence)", ""},
	{"an echo falls with its lane", Replaced, "visibility/echo.go", "register.Compare(winner, last) != 0", "register.Compare(winner, last) > 0"},
	{"only a sender that has logged in may replace", Stands, "admission/replaceable.go", "offer.Listed && offer.Authenticated", "offer.Listed"},
	{"a cut leaves the bid of its own sequence", Stands, "lanes/cuts.go", "l.latest.Rank.Builder, sequence)", "l.latest.Rank.Builder, sequence+1)"},
	{"a bid that makes way leaves its replacement", Stands, "lanes/yield.go", "Sequence: bid.Sequence,", "Sequence: bid.Sequence + 1,"},
	{"a replaceable bid outbids nothing", Truthful, "admission/admission.go", "if !bid.Replaceable() {", "if true {"},
}

package sim

var noticesMutants = []mutant{
	{"a reply has the notices that its asker lacks", Informed, "gossip/exchange.go", "state.Notices = g.host.Notices.PageFor(pull.Notices)", ""},
	{"a reply that leaves notices out makes nobody fresh", Informed, "gossip/notices.go", "return !page.More", "return true"},
	{"a reply that leaves notices out still counts for bids", Available, "gossip/exchange.go", "g.freshness.AdoptForBids(state.Freshness, state.WrittenAfter())", ""},
	{"a voter with a partial table is no proof of notices", Informed, "gossip/notices.go", "return ever && at < since", "return ever && at < since && false"},
	{"a place on an earlier run's board means nothing", Informed, "notices/notices.go", "if known.Read.Board == b.end.Board {", "if true {"},
}

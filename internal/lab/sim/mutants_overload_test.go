package sim

var overloadMutants = []mutant{
	{"a stale relay seeks no ceiling", NoCollapse, "lanes/refused.go", " && k.Now-k.node.FreshAt(l.key.Slot) <= CutOffLimit", ""},
	{"a stale relay checks no signature", NoCollapse, "admission/replaceable.go", "over != nil || !a.isCutOff(key.Slot)", "true"},
	{"unanswered pulls are bounded", NoCollapse, "gossip/unanswered.go", "len(sent) < maxUnanswered", "true"},
	{"a deaf peer gets few large replies", NoCollapse, "gossip/unanswered.go", "odds <= 1", "true"},
	{"late rounds are fewer", NoCollapse, "lanes/cuts.go", "return min(gap, lateBeat)", "return min(gap, 0)"},
	{"few rounds are retried", NoCollapse, "lanes/cuts.go", "older <= maxRetried", "true"},
	{"retries back off", NoCollapse, "host/route.go", "usual<<min(max(asked-1, 0), 8)", "usual"},
	{"a repeated round costs no checkpoint", NoCollapse, "lanes/cuts.go", "k.votedFor[name] = slot", ""},
	{"a sale goes ahead of a backlog", NoCollapse, "inbox/inbox.go", "e := &entry{m, traitsOf(m), arrived, arrived}", "e := &entry{m, traitsOf(m), arrived, arrived}\n\te.rank = max(e.rank, news)"},
	{"a backlog is shed", NoCollapse, "inbox/inbox.go", "e := &entry{m, traitsOf(m), arrived, arrived}", "e := &entry{m, traits{rank: traitsOf(m).rank}, arrived, arrived}"},
}

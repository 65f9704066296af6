package sim

var admissionMutants = []mutant{
	{"stake whose opinion is overdue holds no bid back", BestSold, "replication/prospects.go", "f.unseconded && r.overdueBy(r.Now, f.bid.Key, unseconded)", "f.unseconded && r.overdueBy(0, f.bid.Key, unseconded)"},
	{"a futile bid takes no kept place", BestSold, "lanes/standing.go", " && (futile == nil || !futile(f.step))", ""},
	{"a doubted builder gets every other grant", BestSold, "replication/prospects.go", "return len(all) > 0 &&", "return len(all) < 0 &&"},
	{"beaten stake needs its second opinion too", Seconded, "replication/entry.go", " && !x.facts.unseconded", ""},
	{"outbid waits for a quorum to hear of the better bid", Truthful, "admission/beaten.go", "step.MergedAt + gossip.LongestHold", "min(step.MergedAt+gossip.LongestHold, freshness.Never)"},
	{"a holder marks a stored bid by itself", Kept, "replication/replication.go", "r.markOverdue()", ""},
	{"a stored bid spares lower ones their runs", Truthful, "admission/admission.go", "a.Emit(Outbidding{bid})", ""},
	{"a block that hangs gives up its place at the simulator", Fair, "turns/next.go", "e.Stage == Running && !e.hung", "e.Stage == Running"},
	{"a sender with no credit gets turns at the simulator", Fair, "turns/next.go", "e != nil && (due ||", "e != nil && lane == Believed && (due ||"},
	{"a sender with no credit gets turns", Fair, "admission/upload.go", "for p.turns.Len() > 0 &&", "for class == classes && p.turns.Len() > 0 &&"},
	{"a sender that is alone in its network goes ahead", Fair, "admission/accounts.go", "p.alone.Len() > 0 {", "p.alone.Len() < 0 {"},
	{"a bid is placed by the root that it names", Truthful, "admission/screen.go", "offer.Key, offer.ParentRoot,", "offer.Key, auction.Hash{},"},
	{"an upload that does not end is passed over", Fair, "admission/flights.go", "fs.stallsAt(), fs.Now+hold,", "fs.stallsAt(), fs.Now+lostAfter,"},
}

// pacingMutants cost time and break no promise, so admission's own tests must catch them.
var pacingMutants = []mutant{
	{"nothing is granted while a rival has the way", Available, "admission/way.go", "case said.Holds:", "case false:"},
	{"the best ask gets the way", Available, "admission/way.go", "first = false", "first = true"},
	{"an ask keeps its rank", Available, "admission/way.go", "ask.Key != w.Key || ask.Rank.Beats(&w.Rank) ||", "ask.Key != w.Key || ask.Rank != w.Rank ||"},
	{"a silent region gives way", Available, "admission/way.go", "heardAt[rival]+wayLife", "heardAt[rival]+longestGap"},
	{"an overdue launch gives way", Available, "admission/way.go", "s.Due(f.shippedAt+min(", "s.Due(f.shippedAt+longestFlight+min("},
	{"a heavy bid waits for the way", Available, "admission/weight.go", "return pace.Light != 0 &&", "return pace.Light < 0 &&"},
	{"a slow first upload is heavy", Available, "admission/weight.go", "pace.Untimed && bytes > fixedBytes", "pace.Untimed && bytes < 0"},
	{"a straggler makes no bid heavy", Available, "admission/weight.go", "slices.Max(s.light[:])", "slices.Min(s.light[:])"},
	{"hopeless launches make bids heavy at once", Available, "admission/weight.go", "|| took > hopeless", ""},
	{"a prompt launch ends an overload", Available, "admission/weight.go", "f.delay < usualReceipt &&", "f.delay < 0 &&"},
	{"the gap goes by the median", Available, "admission/gauge.go", "g.upload() + sorted[1]", "g.upload() + sorted[2]"},
	{"the quickest upload counts", Available, "admission/gauge.go", "slices.Min(g.uploads[:])", "slices.Max(g.uploads[:])"},
	{"an overdue launch widens the gap", Available, "admission/flights.go", "*overduePercent/100", "*0"},
	{"an untried size goes alone", Available, "admission/flights.go", "max(gap, fs.untried(fs.Now, f.bytes))", "max(gap, 0)"},
	{"the backlog widens the gap", Available, "admission/flights.go", "fs.Peers.Backlog()-usualBacklog, max(", "0, max("},
	{"a third upload waits", Available, "admission/scheduler.go", "s.uploads(inFlight) >= maxUploads", "false"},
	{"a full relay takes no more uploads", Available, "admission/flights.go", "flowing > maxUploads", "flowing < 0"},
	{"a stuck relay holds no other back", Available, "admission/scheduler.go", "!found && len(stuck) > 0", "!found && len(stuck) < 0"},
	{"a region yields to a better-placed one", Available, "admission/scheduler.go", "max(next, s.yieldsUntil(&best))", "max(next, 0)"},
	{"a lull hastens the last bid", Available, "admission/scheduler.go", "next = hastened", "next = max(next, hastened)"},
}

package sim

var collateralMutants = []mutant{
	{"a pledged bid outbids nothing", Truthful, "admission/admission.go", "if !bid.Replaceable() {", "if bid.Sequence == 0 {"},
	{"only collateral lets a bid be served unproved", Secured, "collateral/collateral.go", "k.node.Covers(&bid.Rank) && ", ""},
	{"a claim names its block's pledges", Secured, "delivery/claim.go", "v.name(d.pledges(b), d.Now)", ""},
	{"a claim waits for the list of builders", Secured, "delivery/block.go", "case !d.knowsPledges(b):", "case false:"},
	{"a lien reaches a roster's successor", Secured, "collateral/liens.go", "l.stage == unwritten || l.stage == synced && k.node.MakesWay() {\n\t\t\tk.write(l, k.node.MakesWay())", "l.stage == unwritten {\nk.write(l, false)"},
	{"a lien that a refill missed goes to a quorum", Secured, "collateral/liens.go", "sinceRefill < host.VoteExpiry", "false"},
	{"a roster that makes way takes no pledge", Delivered, "collateral/collateral.go", " && !k.node.MakesWay()", ""},
	{"a partial list backs no pledge", Secured, "collateral/collateral.go", "k.node.Whole() && ", ""},
	{"a restart ends a voter's pledges for the slot", Secured, "collateral/collateral.go", " && k.node.RanSinceOpening(slot)", ""},
	{"a pledged block waits for a quorum's replies", Secured, "delivery/pledges.go", "return !bid.Pledged && (d.hasEnvelope(bid.Key.Slot) || d.lodged", "return bid.Pledged || (d.hasEnvelope(bid.Key.Slot) || d.lodged"},
	{"a new pledge needs new votes", Secured, "delivery/pledges.go", "if !includes(v.pledges, pledges) {", "if false {"},
	{"a vote names its liens", Secured, "delivery/claim.go", "includes(vote.Pledges, v.pledges)", "true"},
	{"lowered collateral answers for its pledges", Secured, "trust/collateral.go", "b.mostLodged[rank.Builder]", "b.Standing(rank.Builder).Collateral"},
	{"a holder with a lien takes no pledge", Secured, "node/node.go", "bid.Pledged && !n.collateral.Takes(bid)", "false"},
	{"collateral backs one proposer", Secured, "collateral/collateral.go", " && !k.pledgedToAnother(bid)", ""},
	{"no lien follows a later pledge", Secured, "collateral/liens.go", "k.isOver(pledge.Slot) || slices.ContainsFunc(k.window.Auctions(), later)", "later == nil"},
	{"a failure is reported once a quorum has withdrawn it", Withdrawn, "collateral/withdraw.go", "k.node.Withdraw(bid, func(won bool) {", "k.Refuse(request, refusal)\n_ = (func(won bool) {"},
	{"a pledge with no verdict is withdrawn", Withdrawn, "collateral/collateral.go", "k.withdrawOverdue()", ""},
	{"a pledge's cut spares the bid that has passed", Stands, "lanes/cuts.go", "cut.Sequence, cut.Pledged = bid.Sequence, true", ""},
}

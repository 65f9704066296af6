package sim

var collateralMutants = []mutant{
	{"a pledged bid outbids nothing", Truthful, "admission/admission.go", "if !bid.Replaceable() {", "if bid.Sequence == 0 {"},
	{"only collateral lets a bid be served unproved", Secured, "collateral/collateral.go", "k.node.Covers(&bid.Rank) && ", ""},
	{"a claim names its block's pledges", Secured, "delivery/claim.go", ", Pledges: d.pledges(b)", ""},
	{"a claim waits for the list of builders", Secured, "delivery/block.go", "case !d.knowsPledges(s):", "case false:"},
	{"a holder with a lien takes no pledge", Secured, "node/node.go", "bid.Pledged && !n.collateral.Takes(bid)", "false"},
	{"collateral backs one proposer", Secured, "collateral/collateral.go", " && !k.pledgedToAnother(bid)", ""},
	{"no lien follows a later pledge", Secured, "collateral/liens.go", "k.isOver(pledge.Slot) || slices.ContainsFunc(k.window.Auctions(), later)", "later == nil"},
	{"a failure is reported once a quorum has withdrawn it", Withdrawn, "collateral/withdraw.go", "k.node.Withdraw(bid, func(won bool) {", "k.Refuse(request, refusal)\n_ = (func(won bool) {"},
	{"a pledge with no verdict is withdrawn", Withdrawn, "collateral/collateral.go", "k.withdrawOverdue()", ""},
	{"a pledge's cut spares the bid that has passed", Stands, "lanes/cuts.go", "cut.Sequence, cut.Pledged = bid.Sequence, true", ""},
}

package sim

var deliveryMutants = []mutant{
	{"a synced vote counts for the slot", Delivered, "delivery/release/ballot.go", "v.kept.Within(d.KeptLifetime(), d.Now)", "v.kept.Unexpired(d.Now)"},
	{
		"old votes and unsynced ones do not mix", OneBlock, "delivery/release/ballot.go",
		"d.Roster.IsQuorum(v.votes.Unexpired(d.Now))", "d.Roster.IsQuorum(func(id roster.RelayID) bool { return v.kept.Cast(id) || v.votes.Unexpired(d.Now)(id) })",
	},
	{"a voter reloads its votes", OneBlock, "node/node.go", "n.delivery.Reload(config.Sales, config.Saved.Recovery.Slot)", ""},
	{"a voter that cannot read its votes sits out", OneBlock, "node/node.go", "n.recovery.LoseClaims()", ""},
	{"a restored voter sits out", OneBlock, "recovery/recovery.go", "min(r.ownFloor, max(newest, r.heardOf)+1)", "0"},
	{"an unsynced vote needs a warning on disk", OneBlock, "recovery/claims.go", "slot <= r.saved.Hasty", "slot <= r.saved.Slot"},
	{"a voter heeds that warning after a reboot", OneBlock, "recovery/claims.go", "slot > r.found.Hasty && ", ""},
	{"a sound disk lets a rebooted voter vote", Delivered, "recovery/claims.go", "r.MayVote(slot) || r.hasSyncedAll(slot)", "r.MayVote(slot)"},
	{"a disk that cannot be warned stops headers", Backed, "recovery/recovery.go", "stuck |= message.StuckIn(r.record.Hasty)", ""},
	{"voters hear of every signed block", Secret, "delivery/claims/claim.go", "slices.Concat(news.Signed, news.Roots)", "news.Roots"},
	{"a read-back waits for a holder that is sending", Available, "delivery/delivery.go", "d.OnSending(from.Peer, m.Ref)", ""},
	{"a read-back allows for the others on its link", Available, "delivery/readback/readback.go", " + time.Duration(len(d.readBacks))*payloadPatience", ""},
	{"deadlines follow the length of slots", Delivered, "node/node.go", "h.Cadence = config.Cadence", ""},
	{"a doubted block needs votes", Secret, "delivery/release/watch.go", " && (known.Supported || !known.Doubted)", ""},
	{"a doubted block's votes are looked for", Revealed, "delivery/release/watch.go", "(known.Doubted || !d.mayRelease(known.Block))", "!d.mayRelease(known.Block)"},
	{
		"a denial needs word from every voter", Denied, "delivery/locate/search.go",
		"return !silent", "return (!silent || d.Roster.IsQuorum(s.Replied))",
	},
	{
		"a release needs a claim", OneBlock, "delivery/release/block.go",
		"if claimed && settled", "if (claimed || !d.isLate(b)) && settled",
	},
	{
		"a block is late when its own slot's attestations are due", Secret, "auction/deadlines.go",
		"Block: attestationsDue - slotDuration/24", "Block: slotDuration / 3",
	},
	{
		"a short slot's payload waits for no second past attestations", Secret, "auction/deadlines.go",
		"Release: attestationsDue}", "Release: attestationsDue + time.Second}",
	},
	{
		"a late block needs votes", Secret, "delivery/release/deadline.go",
		"known != nil && known.Supported", "known != nil",
	},
	{
		"a late block with votes is revealed", Revealed, "delivery/release/ballot.go",
		" && !d.isSupported(&b.SignedBlock)", "",
	},
	{
		"a timely block has only a second", Secret, "delivery/release/deadline.go",
		"return d.UnsupportedBy(slot)\n", "return host.Forever\n",
	},
	{
		"a voter goes on until its own node has the envelope", Revealed, "delivery/release/watch.go",
		"c.Published && !d.Self.Voter", "c.Published",
	},
	{
		"a Gloas block claims nothing until a node holds it", Secret, "delivery/release/vet.go",
		"d.isHeld(b) && !d.awaitsVotes", "!d.awaitsVotes",
	},
	{
		"each proposer has its own claim", Truthful, "delivery/env/signed.go",
		"return Turn{Slot: b.Key.Slot, Proposer: b.Proposer} }", "return Turn{Slot: b.Key.Slot} }",
	},
	{
		"a Gloas bid needs a quorum that can publish", Backed, "delivery/release/able.go",
		"case d.HasEnvelope(slot) && ", "case false && ",
	},
	{
		"relays keep looking", Revealed, "delivery/release/watch.go",
		"d.nextLook = d.Now + LookEvery", "d.nextLook = d.Now + d.SlotDuration",
	},
	{
		"a claim needs a quorum", OneBlock, "delivery/release/ballot.go",
		"d.Roster.IsQuorum(v.kept.Within(d.KeptLifetime(), d.Now))", "len(v.votes) > 1",
	},
	{
		"a recovering voter grants no claim", OneBlock, "delivery/claims/claim.go",
		"if !d.Node.Vote(m.Slot) {", "if !d.Node.Vote(m.Slot) && m.Slot < d.Window.Oldest() {",
	},
	{
		"a block unlocks only the bids of its own auction", Secret, "delivery/env/signed.go",
		"b.Fits(bid.Key) && ", "",
	},
	{
		"a block unlocks its bid in a twin auction", Delivered, "delivery/env/signed.go",
		"slices.Contains(b.Twins, key)", "slices.Contains(b.Twins[:0], key)",
	},
	{
		"only a broadcast is proof", Secret, "delivery/release/submit.go",
		"\t} else if known {", "\t} else if known || verdict == auction.Unproven && !job.Alone() {",
	},
	{
		"a rejection waits for news of a publication", Rejection, "delivery/release/publish.go",
		"RejectAfter = time.Second", "RejectAfter = 0",
	},
	{
		"support lifts the deadline of a paused block", Delivered, "delivery/release/submit.go",
		"max(s.job.By, d.releaseBy(signed))", "s.job.By",
	},
	{
		"a request has a last look at the beacon nodes", Delivered, "delivery/release/submit.go",
		"r.at + lastLook", "r.at + 2*arriveBy",
	},
	{
		"blame needs a quorum", Blameless, "delivery/blame/trial.go",
		"m := s.testimony[id]\n", "m := s.testimony[d.Self.ID]\n",
	},
	{
		"blame waits for the slot's end", Blameless, "delivery/blame/trial.go",
		"start + max(d.SlotDuration, env.DeliveryLimit+ClosingTime)", "start + time.Second",
	},
	{
		"one import acquits a builder", Blameless, "delivery/claims/claim.go",
		"if !c.IsImported(root) && len(c.imported)", "if news.Published && !c.IsImported(root) && len(c.imported)",
	},
	{
		"a row needs an import", Recorded, "delivery/release/publish.go",
		"if m.Verdict.IsImported() {", "if m.Verdict.IsPublic() {",
	},
	{
		"a value that was never offered is ruled out", Recorded, "delivery/record/offered.go",
		"return wasGiven(s, bid) || !accounted", "return wasGiven(s, bid) || !accounted || len(s.Bids) > 1",
	},
	{
		"a staged copy is no bid", Recorded, "delivery/locate/search.go",
		"s.confirm(Replica{Holder: from, Bid: &reply.Staged[i]}, now)", "s.Add(&reply.Staged[i]); s.confirm(Replica{Holder: from, Bid: &reply.Staged[i]}, now)",
	},
	{
		"a silent relay may have served the best bid", Recorded, "delivery/record/offered.go",
		"accounted := d.everyRelay(s.Remembers)", "accounted := d.Roster.IsQuorum(s.Remembers)",
	},
	{
		"a copy says that its bid is a raise", Recorded, "node/node.go",
		"bid = bid.Marked(m.Raises)\n\t\tn.delivery.Vouched(bid)", "",
	},
	{
		"a quorum notes a raise before it is served", Recorded, "delivery/offers/offers.go",
		"&announcement{votes:", "&announcement{won: true, votes:",
	},
	{
		"a note says how long its bid has been beaten", Fresh, "delivery/offers/offers.go",
		"min(d.Now-step.NewAt, freshness.Limit)", "min(d.Now-step.NewAt, 0)",
	},
	{
		"a silent relay may have served its raise", Recorded, "delivery/record/offered.go",
		"slices.ContainsFunc(offerOf(s, bid).Servers, absent)", "slices.ContainsFunc(offerOf(s, bid).Servers[:0], absent)",
	},
	{
		"a checkpoint has the notes", Recorded, "gossip/checkpoint.go",
		"Recovering: true", "",
	},
	{
		"a voter that recovers learns the notes", Recorded, "gossip/exchange.go",
		"pull.Recovering = g.host.Self.Voter", "pull.Recovering = false",
	},
	{
		"a row says that its value is inferred", Recorded, "delivery/record/recording.go",
		"row.Sure = isOne(offered, valueOf) && (", "row.Sure = (",
	},
	{
		"wiped disks may have had another value", Recorded, "delivery/record/recording.go",
		"len(valid) > 0 && d.knowsEveryBid(s))", "len(valid) > 0)",
	},
	{
		"a row in doubt is made again", Recorded, "delivery/record/recording.go",
		"if inDoubt {", "if inDoubt && false {",
	},
	{
		"a staged copy's value is no guess", Recorded, "delivery/record/recording.go",
		"offered[0], worth.Least, true,", "offered[0], offered[0].Rank.Value, true,",
	},
	{
		"a payload waits for its sale to be on disk", Recorded, "delivery/release/ballot.go",
		"KeepPatience = revealBy - minHeadStart", "KeepPatience = 0",
	},
	{
		"a voter takes back its sales", Recorded, "node/events.go",
		"n.delivery.Kept(e.Sale)", "",
	},
}

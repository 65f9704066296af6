package sim

var deliveryMutants = []mutant{
	{"a read-back waits for a holder that is sending", Available, "delivery/delivery.go", "d.onSending(from.Peer, m.Ref)", ""},
	{"a read-back allows for the others on its link", Available, "delivery/readback.go", " + time.Duration(len(d.readBacks))*payloadPatience", ""},
	{"deadlines follow the length of slots", Delivered, "node/node.go", "h.Cadence = config.Cadence", ""},
	{"a doubted block needs votes", Secret, "delivery/watch.go", " && (known.Supported || !known.Doubted)", ""},
	{"a doubted block's votes are looked for", Revealed, "delivery/watch.go", "(known.Doubted || !d.mayRelease(known.Block))", "!d.mayRelease(known.Block)"},
	{
		"a denial needs word from every voter", Denied, "delivery/locate.go",
		"return !silent", "return (!silent || d.Roster.IsQuorum(s.replied))",
	},
	{
		"a release needs a claim", OneBlock, "delivery/block.go",
		"if claimed && settled", "if (claimed || !b.ballot.late) && settled",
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
		"a late block needs votes", Secret, "delivery/deadline.go",
		"known != nil && known.Supported", "known != nil",
	},
	{
		"a late block with votes is revealed", Revealed, "delivery/claim.go",
		"if v.late && d.isSupported(&b.SignedBlock) {", "if false {",
	},
	{
		"a timely block has only a second", Secret, "delivery/deadline.go",
		"return d.unsupportedBy(slot)\n", "return host.Forever\n",
	},
	{
		"a voter goes on until its own node has the envelope", Revealed, "delivery/watch.go",
		"c.published && !d.Self.Voter", "c.published",
	},
	{
		"a Gloas block claims nothing until a node holds it", Secret, "delivery/vet.go",
		"d.isHeld(b) && !d.awaitsVotes", "!d.awaitsVotes",
	},
	{
		"each proposer has its own claim", Truthful, "delivery/claim.go",
		"return turn{b.Key.Slot, b.Proposer} }", "b.Proposer = auction.PublicKey{}; return turn{b.Key.Slot, b.Proposer} }",
	},
	{
		"a Gloas bid needs a quorum that can publish", Backed, "delivery/able.go",
		"case d.hasEnvelope(slot) && ", "case false && ",
	},
	{
		"relays keep looking", Revealed, "delivery/watch.go",
		"d.nextLook = d.Now + lookEvery", "d.nextLook = d.Now + d.SlotDuration",
	},
	{
		"a claim needs a quorum", OneBlock, "delivery/claim.go",
		"d.Roster.IsQuorum(v.votes.Unexpired(d.Now)) && d.isKept(v)", "len(v.votes) > 1",
	},
	{
		"a recovering voter grants no claim", OneBlock, "delivery/claim.go",
		"if !d.node.Vote(m.Slot) {", "if !d.node.Vote(m.Slot) && m.Slot < d.window.Oldest() {",
	},
	{
		"a block unlocks only the bids of its own auction", Secret, "delivery/block.go",
		"b.fits(bid.Key) && ", "",
	},
	{
		"a block unlocks its bid in a twin auction", Delivered, "delivery/block.go",
		" || slices.Contains(b.Twins, key)", "",
	},
	{
		"only a broadcast is proof", Secret, "delivery/submit.go",
		"	} else if known {", "	} else if known || verdict == auction.Unproven && !job.alone() {",
	},
	{
		"a rejection waits for news of a publication", Rejection, "delivery/publish.go",
		"rejectAfter = time.Second", "rejectAfter = 0",
	},
	{
		"a request has a last look at the beacon nodes", Delivered, "delivery/submit.go",
		"lastLook = arriveBy - 100*time.Millisecond", "lastLook = 2 * arriveBy",
	},
	{
		"blame needs a quorum", Blameless, "delivery/trial.go",
		"m := s.testimony[id]\n", "m := s.testimony[d.Self.ID]\n",
	},
	{
		"blame waits for the slot's end", Blameless, "delivery/trial.go",
		"start + max(d.SlotDuration, deliveryLimit+closingTime)", "start + time.Second",
	},
	{
		"one import acquits a builder", Blameless, "delivery/claim.go",
		"if !c.isImported(root) && len(c.imported)", "if news.Published && !c.isImported(root) && len(c.imported)",
	},
	{
		"a row needs an import", Recorded, "delivery/publish.go",
		"if m.Verdict.IsImported() {", "if m.Verdict.IsPublic() {",
	},
	{
		"a value that was never offered is ruled out", Recorded, "delivery/offers.go",
		"return s.wasGiven(bid) || !accounted", "return s.wasGiven(bid) || !accounted || len(s.bids) > 1",
	},
	{
		"a staged copy is no bid", Recorded, "delivery/locate.go",
		"s.confirm(replica{from, &reply.Staged[i]}, now)", "s.add(&reply.Staged[i]); s.confirm(replica{from, &reply.Staged[i]}, now)",
	},
	{
		"a silent relay may have served the best bid", Recorded, "delivery/offers.go",
		"accounted := d.everyRelay(s.remembers)", "accounted := d.Roster.IsQuorum(s.remembers)",
	},
	{
		"a copy says that its bid is a raise", Recorded, "node/node.go",
		"bid = bid.Marked(m.Raises)\n\t\tn.delivery.Vouched(bid)", "",
	},
	{
		"a quorum notes a raise before it is served", Recorded, "delivery/offers.go",
		"&announcement{votes:", "&announcement{won: true, votes:",
	},
	{
		"a note says how long its bid has been beaten", Fresh, "delivery/offers.go",
		"min(d.Now-step.NewAt, freshness.Limit)", "min(d.Now-step.NewAt, 0)",
	},
	{
		"a silent relay may have served its raise", Recorded, "delivery/offers.go",
		"slices.ContainsFunc(s.offer(bid).Servers, absent)", "slices.ContainsFunc(s.offer(bid).Servers[:0], absent)",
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
		"a row says that its value is inferred", Recorded, "delivery/record.go",
		"row.Sure = isOne(offered, valueOf) && (", "row.Sure = (",
	},
	{
		"wiped disks may have had another value", Recorded, "delivery/record.go",
		"len(valid) > 0 && d.knowsEveryBid(s))", "len(valid) > 0)",
	},
	{
		"a row in doubt is made again", Recorded, "delivery/record.go",
		"if inDoubt {", "if inDoubt && false {",
	},
	{
		"a staged copy's value is no guess", Recorded, "delivery/record.go",
		"offered[0], worth.Least, true,", "offered[0], offered[0].Rank.Value, true,",
	},
	{
		"a payload waits for its sale to be on disk", Recorded, "delivery/keep.go",
		"keepPatience = revealBy - minHeadStart", "keepPatience = 0",
	},
	{
		"a voter takes back its sales", Recorded, "node/events.go",
		"n.delivery.Kept(e.Sale)", "",
	},
}

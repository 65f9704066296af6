package check

import (
	"slices"

	"github.com/tollgate-relay/tollgate/internal/lab/evidence"
	"github.com/tollgate-relay/tollgate/internal/lab/history"
)

// exposure is a block leaving the relays: to a beacon node, even one that then
// rejected it, or in a successful delivery.
type exposure struct {
	block  history.Block
	at     history.Time
	record history.Record
}

func exposures(x *evidence.Index) []exposure {
	var all []exposure
	for _, p := range x.Publications {
		all = append(all, exposure{p.Block, p.At, p})
	}
	for _, d := range x.Deliveries {
		if d.Outcome == history.OK {
			all = append(all, exposure{d.Block, d.Answered, d})
		}
	}
	return evidence.InOrder(all, func(e exposure) history.Time { return e.at })
}

func oneBlock(x *evidence.Index, c *Check) {
	for _, inSlot := range evidence.GroupBy(exposures(x), func(e exposure) uint64 { return e.block.Slot }) {
		// Compare against one with a root, if there is one, since a missing root matches any.
		rooted := slices.IndexFunc(inSlot, func(e exposure) bool { return e.block.Root != history.Hash{} })
		one := inSlot[max(rooted, 0)]
		if i := slices.IndexFunc(inSlot, func(e exposure) bool { return !evidence.SameBlock(e.block, one.block) }); i >= 0 {
			c.fail(one.block.Slot, "two different blocks were released", one.record, inSlot[i].record)
		} else {
			c.pass()
		}
	}
}

func signedFirst(x *evidence.Index, c *Check) {
	if len(x.Signings) == 0 && len(x.Deliveries) == 0 {
		return // The proposer was not recorded.
	}
	for _, e := range exposures(x) {
		if signing := x.Release(e.block.Slot).Signed(e.block); signing != nil && signing.At <= e.at.Add(x.Skew) {
			c.pass()
		} else {
			c.fail(e.block.Slot, "a block was released that the proposer had not signed", e.record)
		}
	}
}

func publishedFirst(x *evidence.Index, c *Check) {
	public := func(block history.Block, by history.Time) bool {
		release := x.Release(block.Slot)
		if x.Run.OutsideChain {
			// Publication cannot be seen, but it cannot come before the signature.
			signing := release.Signed(block)
			return signing != nil && signing.At <= by.Add(x.Skew)
		}
		published := release.Published(block)
		return published != nil && published.At <= by.Add(x.Skew)
	}
	for _, d := range x.Deliveries {
		switch {
		case x.Run.OutsideChain || d.Outcome != history.OK:
		case !d.Reveal && x.NoExcuses && x.Release(d.Slot).Published(d.Block) == nil:
			c.fail(d.Slot, d.Relay+" accepted a block that no beacon node ever did", d)
		case !d.Reveal:
		case public(d.Block, d.Answered):
			c.pass()
		default:
			c.fail(d.Slot, d.Relay+" revealed a payload that no beacon node had accepted yet", d)
		}
	}
	for _, read := range x.ReadBacks {
		switch {
		case !read.Stranger:
		case read.Outcome != history.OK || !x.NoExcuses && public(history.Block{Slot: read.Slot, BlockHash: read.BlockHash}, read.Answered):
			c.pass()
		default:
			c.fail(read.Slot, read.Relay+" gave a payload to someone other than its builder", read)
		}
	}
}

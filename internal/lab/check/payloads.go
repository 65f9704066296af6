package check

import (
	"fmt"
	"slices"

	"github.com/tollgate-relay/tollgate/internal/lab/evidence"
	"github.com/tollgate-relay/tollgate/internal/lab/history"
)

func delivered(x *evidence.Index, c *Check) {
	for _, h := range x.Handovers() {
		slot, relay := h.First.Slot, h.First.Relay
		deadline := h.From.Add(evidence.DeliveryLimit)
		published := x.Release(slot).Published(h.First.Block)
		switch {
		case h.Success == nil:
			c.miss(slot, fmt.Sprintf("%s, on the majority side, never delivered a signed block (%s)", relay, h.First.Outcome),
				h.Signing, h.First)
		case h.Success.Answered > deadline:
			c.miss(slot, fmt.Sprintf("%s took %v to deliver a signed block", relay, between(h.From, h.Success.Answered)),
				h.Signing, h.First, h.Success)
		case !x.Run.OutsideChain && (published == nil || published.At > deadline.Add(x.Skew)):
			c.miss(slot, fmt.Sprintf("%s accepted a signed block, but no beacon node had it within %v", relay, evidence.DeliveryLimit),
				h.Signing, h.Success)
		default:
			c.pass()
		}
	}
}

func exactPayload(x *evidence.Index, c *Check) {
	for _, d := range x.Deliveries {
		switch {
		case d.Outcome == history.BadAnswer:
			c.fail(d.Slot, fmt.Sprintf("%s returned a payload that the client rejected: %s", d.Relay, d.Detail), d)
		case d.Outcome != history.OK || !d.Reveal:
		case d.Returned != d.BlockHash || !contentWasBid(x, d.Block, d.Content):
			c.fail(d.Slot, d.Relay+" returned another payload than the one signed for", d)
		default:
			c.pass()
		}
	}
	for _, p := range x.Publications {
		switch {
		case p.Content == history.Hash{} && !x.NoExcuses:
		case contentWasBid(x, p.Block, p.Content):
			c.pass()
		default:
			c.fail(p.Slot, "a block was published with other contents than were bid", p)
		}
	}
}

// contentWasBid is false if both sides recorded the contents and they differ. With no excuses, it also needs a whole, valid bid.
func contentWasBid(x *evidence.Index, block history.Block, content history.Hash) bool {
	var unknown history.Hash
	matches := func(b *history.Bid) bool {
		return b.Invalid == "" && !b.Withheld && (b.Content == content || b.Content == unknown || content == unknown)
	}
	if x.NoExcuses && !slices.ContainsFunc(x.Auctions(), func(a *evidence.Auction) bool {
		return a.Key.Slot == block.Slot && slices.ContainsFunc(a.WithBlock(block.BlockHash), matches)
	}) {
		return false
	}
	signing := x.Release(block.Slot).Signed(block)
	if signing == nil || content == unknown {
		return true
	}
	bids := x.Auction(history.Key{Slot: block.Slot, Parent: signing.Parent}).WithBlock(block.BlockHash)
	bids = evidence.Filter(bids, func(b *history.Bid) bool { return b.Invalid == "" && b.Content != unknown })
	return len(bids) == 0 || slices.ContainsFunc(bids, func(b *history.Bid) bool { return b.Content == content })
}

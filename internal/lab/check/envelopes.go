package check

import (
	"fmt"
	"slices"

	"github.com/tollgate-relay/tollgate/internal/lab/evidence"
	"github.com/tollgate-relay/tollgate/internal/lab/history"
)

// revealed holds a relay that sees a block on the chain to what it would owe had the proposer sent it.
func revealed(x *evidence.Index, c *Check) {
	for _, signing := range x.Signings {
		if !envelopeOwed(x, signing, signing.OnChain) {
			continue
		}
		deadline := max(signing.OnChain, x.Run.SlotStart(signing.Slot)).Add(evidence.DeliveryLimit + x.Margin())
		if published := x.Release(signing.Slot).Published(signing.Block); published != nil && published.At <= deadline {
			c.pass()
		} else {
			c.miss(signing.Slot, fmt.Sprintf("a block was on the chain, but no beacon node had its envelope within %v", evidence.DeliveryLimit), signing)
		}
	}
}

func envelopeOwed(x *evidence.Index, signing *history.Signing, seenAt history.Time) bool {
	owes := func(relay history.Relay) bool {
		seen := &history.Delivery{Call: history.Call{Relay: relay.Name, Sent: seenAt}, Block: signing.Block}
		if x.NoExcuses { // nothing is owed before the slot
			seen.Sent = max(seenAt, x.Run.SlotStart(signing.Slot))
		}
		return x.DeliveryExcuse(seen) == evidence.NoExcuse
	}
	return seenAt != 0 && slices.ContainsFunc(x.Run.Relays, owes)
}

func withheld(x *evidence.Index, c *Check) {
	for _, signing := range x.Signings {
		flaw, release := flawOf(x, signing), x.Release(signing.Slot)
		if !x.Run.InGloas(signing.Slot) || flaw == "" {
			continue
		}
		if published := release.Published(signing.Block); published == nil {
			c.pass()
		} else {
			c.fail(signing.Slot, "an envelope was published for a block that was "+flaw, signing, published)
		}
	}
}

// inTime also counts a payload that the beacon node then rejected. A history has no votes, so a block that reached the chain may have had them.
func inTime(x *evidence.Index, c *Check) {
	for _, p := range x.Publications {
		release := x.Release(p.Slot)
		switch signing, sent := release.Signed(p.Block), release.FirstSent(p.Block); {
		case p.At.Add(x.Skew) < x.Run.SlotStart(p.Slot):
			c.fail(p.Slot, "a beacon node was sent a block before its slot", p)
		case signing == nil:
		case x.Run.InGloas(p.Slot) && signing.Invalid != "":
			c.fail(p.Slot, "a beacon node was sent the envelope of an invalid block", signing, p)
		case signing.OnChain == 0 && sent != nil && sent.Sent > x.SpreadsBy(p.Slot).Add(x.Skew):
			c.fail(p.Slot, "a beacon node was sent the payload of a late block", sent, p)
		default:
			c.pass()
		}
	}
}

// unbeatable is the percentage of votes above which P6 lets a node be asked to overlook a proposer's second block.
const unbeatable = 80

// flawOf says why a signed block must get no envelope, or returns "".
func flawOf(x *evidence.Index, signing *history.Signing) string {
	release, due := x.Release(signing.Slot), x.Run.AttestationsDue(signing.Slot)
	// No attester can have voted for it.
	late := signing.At > x.Run.SlotStart(signing.Slot).Add(due+x.Skew)
	published := release.Published(signing.Block)
	wasKnown := func(other *history.Signing) bool {
		return other.Root != signing.Root && other.OnChain != 0 && (published == nil || other.OnChain.Add(evidence.Grace) < published.At)
	}
	// The votes that one node has heard excuse no other.
	lackedVotes := func(p *history.Publication) bool {
		return p.Rejected == "" && evidence.SameBlock(p.Block, signing.Block) && p.Votes <= unbeatable
	}
	switch {
	case signing.Invalid != "" || signing.Forged:
		return "invalid"
	case late:
		return "late"
	case slices.ContainsFunc(release.Signings, wasKnown) && (published == nil || slices.ContainsFunc(release.Publications, lackedVotes)):
		return "equivocated, and that a node had not heard over 80% of a committee vote for"
	}
	return ""
}

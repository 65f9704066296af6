package audit

import (
	"fmt"
	"slices"

	"github.com/tollgate-relay/tollgate/internal/lab/history"
)

// sameBlock compares beacon roots only if both are known.
func sameBlock(x, y history.Block) bool {
	return x.Slot == y.Slot && x.BlockHash == y.BlockHash && (x.Root == y.Root || x.Root == history.Hash{} || y.Root == history.Hash{})
}

// signed returns the proposer's own signing of the block, if it had been made by the given time.
func (a *auditor) signed(block history.Block, by history.Time) *history.Signing {
	return first(a.Signings, func(s *history.Signing) bool {
		return !s.Forged && sameBlock(s.Block, block) && s.At <= by.Add(a.skew)
	})
}

// cutoff is the last moment at which a block can still reach its slot's attesters.
func (a *auditor) cutoff(slot uint64) history.Time {
	return a.Run.SlotStart(slot).Add(a.Run.AttestationsDue(slot) - a.Run.LengthOf(slot)/24)
}

func (a *auditor) firstSent(block history.Block) *history.Delivery {
	return first(a.Deliveries, func(d *history.Delivery) bool { return sameBlock(d.Block, block) })
}

// goodBlock reports whether the block is valid, the only one that the proposer signed for its slot, and was let out in time.
func (a *auditor) goodBlock(block history.Block, out history.Time) bool {
	signing := a.signed(block, out)
	return out <= a.cutoff(block.Slot) && signing != nil && signing.Invalid == "" && !slices.ContainsFunc(a.Signings, func(s *history.Signing) bool {
		return !s.Forged && s.Slot == block.Slot && !sameBlock(s.Block, block)
	})
}

// owedBlock reports whether a good block was sent to some relay.
func (a *auditor) owedBlock(block history.Block) bool {
	sent := a.firstSent(block)
	return sent != nil && a.goodBlock(block, sent.Sent)
}

// second is the time that P4 allows. It starts no earlier than the slot, before which P6 keeps the payload secret.
func (a *auditor) second(slot uint64, from history.Time) span {
	from = max(from, a.Run.SlotStart(slot))
	return span{from, from.Add(deliveryDeadline)}
}

func publishedAt(p *history.Publication) *history.Call {
	return &history.Call{Relay: p.Region + "'s beacon node", Sent: p.At, Answered: p.At}
}

// exactPayloads checks what was revealed or published against the bid, and that no refusal denies a good block.
func (a *auditor) exactPayloads() {
	exact, truthful := a.rule("P4-exact", safety), a.rule("P4-true-refusal", safety)
	wasBid := func(block history.Block, content history.Hash) bool {
		return slices.ContainsFunc(a.byBlock[blockID{block.Slot, block.BlockHash}], func(b *history.Bid) bool {
			return storable(b) && (b.Content == content || b.Content == history.Hash{} || content == history.Hash{})
		})
	}
	for _, d := range a.Deliveries {
		if d.Outcome == history.OK && d.Reveal {
			exact.Judged++
			if d.Returned != d.BlockHash || !wasBid(d.Block, d.Content) {
				a.breach(exact, &d.Call, "revealed another payload than the one signed", d)
			}
		}
		if a.owedBlock(d.Block) {
			truthful.Judged++
			if slices.Contains([]history.Outcome{"unknown_bid", "block_mismatch", "equivocation", "bad_signature", "malformed"}, d.Outcome) {
				a.breach(truthful, &d.Call, fmt.Sprintf("refused a good block as %s", d.Outcome), d)
			}
		}
	}
	for _, p := range a.Publications {
		exact.Judged++
		if !wasBid(p.Block, p.Content) {
			a.breach(exact, publishedAt(p), "was sent a payload that no bid had", p)
		}
	}
}

// timelyPayloads gives each majority-side relay one second from the first request that it got, retries included.
func (a *auditor) timelyPayloads() {
	rule := a.rule("P4-1s", liveness)
	type attempt struct {
		history.Block
		relay string
	}
	for _, tries := range inOrder(a.Deliveries, func(d *history.Delivery) attempt { return attempt{d.Block, d.Relay} }) {
		owed := first(tries, func(d *history.Delivery) bool {
			return a.owedBlock(d.Block) && a.net.majoritySide(d.Relay, span{d.Sent, a.second(d.Slot, d.Sent).to})
		})
		if owed == nil {
			continue
		}
		rule.Judged++
		switch done := first(tries, func(d *history.Delivery) bool { return d.Outcome == history.OK }); {
		case done == nil:
			a.breach(rule, &owed.Call, fmt.Sprintf("never delivered in %d tries", len(tries)), owed)
		case done.Answered > a.second(owed.Slot, owed.Sent).to:
			a.breach(rule, &owed.Call, fmt.Sprintf("delivered after %d ms", done.Answered.Sub(owed.Sent).Milliseconds()), owed, done)
		}
	}
}

// secrecy checks who got a payload, and when.
func (a *auditor) secrecy() {
	secret, published := a.rule("P6-secret", safety), a.rule("P6-published", safety)
	for _, read := range a.ReadBacks {
		if read.Stranger {
			secret.Judged++
			if read.Outcome == history.OK {
				a.breach(secret, &read.Call, "gave a bid to another builder", read)
			}
		}
	}
	for _, p := range a.Publications {
		secret.Judged++
		if a.signed(p.Block, p.At) == nil {
			a.breach(secret, publishedAt(p), "was sent a block that the proposer had not signed", p)
		} else if p.At.Add(a.skew) < a.Run.SlotStart(p.Slot) {
			a.breach(secret, publishedAt(p), "was sent a block before its slot", p)
		}
	}
	for _, d := range a.Deliveries {
		if d.Outcome != history.OK {
			continue
		}
		secret.Judged++
		if a.signed(d.Block, d.Answered) == nil {
			a.breach(secret, &d.Call, "accepted a block that the proposer had not signed", d)
		}
		if a.Run.OutsideChain {
			continue
		}
		published.Judged++
		if !slices.ContainsFunc(a.Publications, func(p *history.Publication) bool {
			return sameBlock(p.Block, d.Block) && p.Rejected == "" && (!d.Reveal || p.At <= d.Answered.Add(a.skew))
		}) {
			a.breach(published, &d.Call, "delivered a block that no beacon node had broadcast", d)
		}
	}
}

// lateBlocks checks that no payload is given away for a block that cannot stay on the chain.
// The history has no votes, so a Gloas block that reached the chain at all may have had them.
func (a *auditor) lateBlocks() {
	rule := a.rule("P6-in-time", safety)
	for _, p := range a.Publications {
		signing, sent := a.signed(p.Block, p.At), a.firstSent(p.Block)
		if signing == nil {
			continue
		}
		rule.Judged++
		if a.Run.InGloas(p.Slot) && signing.Invalid != "" {
			a.breach(rule, publishedAt(p), "was sent the envelope of an invalid block", signing, p)
		} else if signing.OnChain == 0 && sent != nil && sent.Sent > a.cutoff(p.Slot).Add(a.skew) {
			a.breach(rule, publishedAt(p), "was sent the payload of a late block", sent, p)
		}
	}
}

// oneBlock checks that a slot's releases, to beacon nodes and to the proposer, are all of one block.
func (a *auditor) oneBlock() {
	rule := a.rule("P6-one-block", safety)
	type release struct {
		history.Block
		call   *history.Call
		record history.Record
	}
	var releases []*release
	for _, p := range a.Publications {
		releases = append(releases, &release{p.Block, publishedAt(p), p})
	}
	for _, d := range a.Deliveries {
		if d.Outcome == history.OK {
			releases = append(releases, &release{d.Block, &d.Call, d})
		}
	}
	for _, slot := range inOrder(releases, func(r *release) uint64 { return r.Slot }) {
		rule.Judged++
		if rival := first(slot, func(r *release) bool { return !sameBlock(r.Block, slot[0].Block) }); rival != nil {
			a.breach(rule, rival.call, "a second block was released for the slot", slot[0].record, rival.record)
		}
	}
}

// badAnswers counts the successes that failed the client's own checks, such as of a header's signature.
func (a *auditor) badAnswers() {
	rule := a.rule("well-formed", safety)
	judge := func(call *history.Call, record history.Record) {
		rule.Judged++
		if call.Outcome == history.BadAnswer {
			a.breach(rule, call, call.Detail, record)
		}
	}
	for _, bid := range a.Bids {
		judge(&bid.Call, bid)
	}
	for _, ask := range a.Asks {
		judge(&ask.Call, ask)
	}
	for _, d := range a.Deliveries {
		judge(&d.Call, d)
	}
	for _, read := range a.ReadBacks {
		judge(&read.Call, read)
	}
}

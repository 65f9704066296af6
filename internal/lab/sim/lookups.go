package sim

import (
	"slices"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/core/feeds"
)

// confirmPayloads asks the node which payloads it builds on. Its events may overtake the answer.
func (p *process) confirmPayloads() {
	w, f := p.world, &p.following
	if f.confirming || w.idle || w.net.off {
		return
	}
	open := slices.DeleteFunc(f.set.Questions(f.feed), func(q feeds.Question) bool { return w.now >= w.slotStart(q.Slot+1) })
	if len(open) == 0 {
		return
	}
	answers := f.open && !p.feed.blockless.active()
	kept := slices.DeleteFunc(open, func(q feeds.Question) bool { return !answers || !p.keepsPayload(q.Slot, q.Root, q.Payload) })
	takes := lookupRetry
	if len(kept) > 0 {
		takes = f.dice.upTo(50 * ms)
	}
	f.confirming = true
	w.after(takes, func() {
		p.run(func() {
			for _, q := range kept {
				w.count("chain: a payload is confirmed")
				f.feed.Confirm(q)
			}
			f.confirming = false
			p.observe()
		})
	})
}

// keepsPayload reports whether a relay's node last built on a block with its payload. It waits for no committee, and so may yet change its mind.
func (r *relay) keepsPayload(slot auction.Slot, root, payload auction.Hash) bool {
	for _, key := range r.world.chain.parents[slot] {
		if withheld, judged := r.feed.withheld[key]; judged && key.Parent == payload && r.world.chain.on[key].root == root {
			return !withheld
		}
	}
	return false
}

// borrowAncestor asks the voters for a header that the node has denied.
func (p *process) borrowAncestor() {
	w, f := p.world, &p.following
	root, missing := f.feed.NextAncestor()
	if !missing || root == f.borrowed && w.now < f.borrowedAt+lookupRetry {
		return
	}
	f.borrowed, f.borrowedAt = root, w.now
	for _, voter := range w.list(func(r *relay) bool { return r.Voter && r != p.relay && p.knows(r) }) {
		w.transmit(p.relay, voter, root, 0, func(lender *process) { lender.run(func() { lender.lendHeader(root, p) }) })
	}
}

func (p *process) lendHeader(root auction.Hash, to *process) {
	h, known := p.following.set.Header(root)
	if !known {
		return
	}
	p.world.transmit(p.relay, to.relay, h, 0, func(*process) {
		to.run(func() {
			if wanted, missing := to.following.feed.NextAncestor(); missing && wanted == root {
				p.world.count("chain: a header is borrowed")
				to.following.feed.OnHeader(h)
				to.observe()
			}
		})
	})
}

package sim

import (
	"maps"
	"slices"
	"time"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
)

// feedView is what a process's beacon node has told it, by the chain's own account. The checks
// go by this, and not by what the feed's rules make of the events.
type feedView struct {
	connected bool
	head      *chainBlock
	// formerHeads has the heads before it, and when each was left.
	formerHeads map[*chainBlock]time.Duration
	// connectedAt is when the stream last opened, and saidSince has the auctions announced on it.
	connectedAt         time.Duration
	saidSince           map[auction.Key]bool
	connectionChangedAt time.Duration
	// said has the auctions that were announced to this process, and watched those that it has opened.
	said, watched map[auction.Key]bool
	// withheld are those of said whose payload the node has since left out.
	withheld map[auction.Key]bool
	// liveSince goes back to earlier processes, since a restart takes no announcement back.
	liveSince, abandonedSince map[auction.Key]time.Duration
	// heldSince is like liveSince, but an announcement on another root takes nothing back.
	heldSince map[auction.Key]time.Duration
	// rememberedSince is liveSince, but goes back only through checkpoints.
	rememberedSince map[auction.Key]time.Duration
}

// newFeedView returns the view with which a relay's next process starts.
func (r *relay) newFeedView() feedView {
	v := feedView{
		said: map[auction.Key]bool{}, watched: map[auction.Key]bool{}, withheld: map[auction.Key]bool{},
		liveSince: map[auction.Key]time.Duration{}, abandonedSince: map[auction.Key]time.Duration{}, rememberedSince: map[auction.Key]time.Duration{},
		formerHeads: map[*chainBlock]time.Duration{}, heldSince: map[auction.Key]time.Duration{},
	}
	if last := r.process; last != nil && r.Voter {
		maps.Copy(v.liveSince, last.view.liveSince)
		maps.Copy(v.heldSince, last.view.heldSince)
		for key, since := range last.view.rememberedSince {
			if r.memoryIntact && last.vouchesFrom <= key.Slot {
				v.rememberedSince[key] = since
			}
		}
	}
	return v
}

func (v *feedView) announces(key auction.Key) bool {
	_, live := v.liveSince[key]
	return live
}

// remembers returns since when a process has known that its node announces an auction, if it does.
func (v *feedView) remembers(key auction.Key) (since time.Duration, known bool) {
	_, live := v.liveSince[key]
	since, known = v.rememberedSince[key]
	return since, known && live
}

// expect is called before a process reads of a new head, and stops the checks that it may make untrue.
func (p *process) expect(head *chainBlock) {
	w, v := p.world, &p.view
	if v.head != nil {
		v.formerHeads[v.head] = w.now
	}
	v.head, p.feed.changedAt = head, w.now
	maps.DeleteFunc(v.abandonedSince, func(key auction.Key, _ time.Duration) bool { return !p.hasDropped(key) })
	maps.DeleteFunc(v.heldSince, func(key auction.Key, _ time.Duration) bool {
		return !head.descendsFrom(w.chain.on[key].chainBlock) || key.Slot+2 <= head.slot
	})
	maps.DeleteFunc(v.liveSince, func(key auction.Key, _ time.Duration) bool {
		gone := !head.descendsFrom(w.chain.on[key].chainBlock)
		if gone {
			w.ledger.announcedAt[key.Bare()] = w.now
		}
		return gone || key.Slot+2 <= head.slot
	})
}

// expectAttributes is the same for an announcement.
func (p *process) expectAttributes(opened auction.Key) {
	w, v := p.world, &p.view
	for _, key := range w.chain.parents[opened.Slot] {
		if key != opened && (key.Bare() == opened.Bare() || w.withholds(opened, key)) {
			delete(v.liveSince, key)
			w.ledger.announcedAt[key.Bare()] = w.now
		}
		if key != opened && key.Bare() == opened.Bare() && w.chain.on[key].named == w.chain.on[opened].named || w.withholds(opened, key) {
			delete(v.heldSince, key)
		}
		if w.chain.on[key].chainBlock == w.chain.on[opened].chainBlock && !w.withholds(opened, key) {
			delete(v.withheld, key)
		}
		if !p.hasDropped(key) {
			delete(v.abandonedSince, key)
		}
	}
	w.ledger.announcedAt[opened.Bare()] = w.now
	if !slices.Contains(w.ledger.announcers[opened], p.relay) {
		w.ledger.announcers[opened] = append(w.ledger.announcers[opened], p.relay)
	}
}

func (p *process) heardAttributes(opened auction.Key) {
	w, v := p.world, &p.view
	if p.following.feed.IsStray(opened.Slot) {
		return
	}
	v.said[opened], v.saidSince[opened] = true, true
	if _, known := v.heldSince[opened]; !known {
		v.heldSince[opened] = w.now
	}
	if _, known := v.liveSince[opened]; !known {
		v.liveSince[opened], v.rememberedSince[opened] = w.now, w.now
	} else if _, known := v.rememberedSince[opened]; !known {
		v.rememberedSince[opened] = w.now
	}
	for _, key := range w.chain.parents[opened.Slot] {
		if v.said[key] && !w.chain.on[opened].wrong && w.withholds(opened, key) {
			v.withheld[key] = true
		}
	}
}

// hasDropped reports whether the node has told the process that an auction's parent is off the chain, or would if asked.
func (p *process) hasDropped(key auction.Key) bool {
	w, v, on := p.world, &p.view, p.world.chain.on[key]
	switch {
	case v.withheld[key]:
		return true
	case v.head == nil || v.head.descendsFrom(on.chainBlock) || on.slot > v.head.slot:
		return false
	case v.said[key]:
		return !on.wrong || on.parent == nil || on.named != on.parent.root // nothing shows a node that its own root is an ancestor's
	case key.Slot > v.head.slot+1:
		return false // a node that has yet to reach a slot has no say on its parents
	case on.wrong:
		return slices.ContainsFunc(w.rivals(key), func(right auction.Key) bool {
			return v.said[right] && !w.chain.on[right].wrong && w.chain.on[right].chainBlock == on.chainBlock
		})
	}
	_, known := v.abandonedSince[key]
	return known || v.connected && v.watched[key] && p.feed.blocks[on.root] != nil && p.feed.blockless.absentSince(w.now-lookupRetry-ms)
}

// settle is called once a process has read its events, and starts the checks that rest on them.
func (p *process) settle() {
	if v := &p.view; v.head != nil {
		maps.DeleteFunc(v.abandonedSince, func(key auction.Key, _ time.Duration) bool { return key.Slot+2 <= v.head.slot })
		for _, key := range p.world.recent(v.head.slot + 1) {
			if _, known := v.abandonedSince[key]; !known && key.Slot+2 > v.head.slot && len(p.following.unread) == 0 && p.hasDropped(key) {
				v.abandonedSince[key] = p.world.now
			}
		}
	}
}

// isLiveAt reports whether a relay's beacon node builds on an auction's parent, and the relay can have learned so.
func (w *world) isLiveAt(r *relay, key auction.Key) bool {
	f := &r.feed
	unheard := w.ledger.withheld[key] && r.process != nil && (!r.process.view.said[key] || r.process.view.withheld[key])
	return f.head.descendsFrom(w.chain.on[key].chainBlock) && !f.withheld[key] && !unheard
}

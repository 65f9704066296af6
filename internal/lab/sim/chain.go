package sim

import (
	"maps"
	"slices"
	"time"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/core/node"
)

// chain is the true state of the tip, which each relay learns of through its feed.
type chain struct {
	// parents lists every auction opened, and head the latest one on the chain.
	parents map[auction.Slot][]auction.Key
	head    map[auction.Slot]auction.Key
}

// news is an event on the chain: an auction opens, perhaps in place of another.
type news struct {
	opened   auction.Key
	replaced *auction.Key
}

// feed is a relay's beacon node.
type feed struct {
	// A feed that lags is late with its news, and one that stalls holds it all back.
	lagging, stalled trouble
	held             []news
	// rejects is the share of valid blocks that it rejects while it lags.
	rejects float64
	// busyUntil keeps the news in order.
	busyUntil time.Duration
	// offChain says of each parent that the node has had whether it has dropped it, heard by a process or not.
	offChain map[auction.Key]bool
}

// feedView is what one process has been told. Feeds do not replay, so it starts with no openings.
type feedView struct {
	unread                    []news
	live, onChain             []auction.Key
	liveSince, abandonedSince map[auction.Key]time.Duration
}

func newFeedView() feedView {
	return feedView{liveSince: map[auction.Key]time.Duration{}, abandonedSince: map[auction.Key]time.Duration{}}
}

func (f *feed) soundSince(at time.Duration) bool {
	return f.lagging.absentSince(at) && f.stalled.absentSince(at)
}

// askSlotOnSale is what a relay's beacon node tells it as it starts. One in trouble has the wrong time too.
func (r *relay) askSlotOnSale() auction.Slot {
	if w := r.world; w.now >= 0 && r.feed.soundSince(w.now) {
		return w.slotOnSale(w.now)
	}
	return 0
}

// open starts an auction on a new parent, and leaves the slot's other parents live.
func (w *world) open(slot auction.Slot) auction.Key {
	key := w.newKey(slot)
	w.announce(news{opened: key})
	return key
}

func (w *world) newKey(slot auction.Slot) auction.Key {
	if w.chain.parents == nil {
		w.chain = chain{parents: map[auction.Slot][]auction.Key{}, head: map[auction.Slot]auction.Key{}}
	}
	return w.rivalOf(auction.Key{Slot: slot, Parent: hashOf(len(w.chain.parents[slot]) + 1)})
}

// rivalOf returns the key of an auction on the same execution parent, under another beacon root.
func (w *world) rivalOf(key auction.Key) auction.Key {
	key.Attributes = hashOf(int(key.Slot)<<8 + len(w.chain.parents[key.Slot]) + 1)
	w.chain.parents[key.Slot] = append(w.chain.parents[key.Slot], key)
	return key
}

// rivals returns every auction for a key's slot and parent.
func (w *world) rivals(key auction.Key) []auction.Key {
	return slices.DeleteFunc(slices.Clone(w.chain.parents[key.Slot]), func(other auction.Key) bool { return other.Bare() != key.Bare() })
}

// mislead has some feeds announce a wrong beacon root for a slot's head. It returns
// the auction that they open, and a function by which they correct themselves.
func (w *world) mislead(g group, slot auction.Slot) (wrong auction.Key, correct func()) {
	right := w.chain.head[slot]
	wrong = w.rivalOf(right)
	w.logf("%v announce %s in place of %s", w.list(g), describeKey(wrong), describeKey(right))
	for _, r := range w.list(g) {
		r.tell(news{opened: wrong})
	}
	return wrong, func() {
		w.logf("%v correct themselves", w.list(g))
		for _, r := range w.list(g) {
			r.tell(news{opened: w.chain.head[slot]})
		}
	}
}

// reorg moves a slot's head to another parent, new or old.
func (w *world) reorg(to auction.Key) {
	from := w.chain.head[to.Slot]
	if from != to {
		w.ledger.reorged[from] = true
		w.announce(news{opened: to, replaced: &from})
	}
}

func (w *world) announce(n news) {
	w.chain.head[n.opened.Slot] = n.opened
	if n.replaced != nil {
		w.logf("chain reorgs from %s to %s", describeKey(*n.replaced), describeKey(n.opened))
	} else {
		w.logf("chain opens %s", describeKey(n.opened))
	}
	for _, r := range w.relays {
		r.tell(n)
	}
}

func (r *relay) tell(n news) {
	w, f := r.world, &r.feed
	if f.stalled.active() {
		f.held = append(f.held, n)
		return
	}
	lag := w.upTo(20 * ms)
	if f.lagging.active() {
		lag = w.upTo(900 * ms)
	}
	f.busyUntil = max(f.busyUntil, w.now+lag)
	w.at(f.busyUntil, func() {
		maps.DeleteFunc(f.offChain, func(key auction.Key, _ bool) bool { return key.Slot+2 < n.opened.Slot })
		if f.offChain[n.opened] = false; n.replaced != nil {
			f.offChain[*n.replaced] = true
		}
		if p := r.process; p != nil {
			// A pause may shuffle a process's threads, but not the events of one stream.
			p.view.unread = append(p.view.unread, n)
			p.run(func() {
				next := p.view.unread[0]
				p.view.unread = p.view.unread[1:]
				p.hear(next)
			})
		}
	})
}

// askAboutParents is how a process that starts learns of the reorgs that it missed.
func (p *process) askAboutParents() {
	for _, key := range slices.SortedFunc(maps.Keys(p.feed.offChain), auction.Key.Compare) {
		if p.feed.offChain[key] {
			p.view.abandonedSince[key] = p.world.now
		} else {
			p.view.onChain = append(p.view.onChain, key)
		}
	}
}

func (p *process) hear(n news) {
	v := &p.view
	if n.replaced != nil {
		v.abandonedSince[*n.replaced] = p.world.now
		p.world.ledger.announcedAt[n.replaced.Bare()] = p.world.now
	}
	delete(v.abandonedSince, n.opened)
	old := func(key auction.Key) bool { return key.Slot+2 < n.opened.Slot }
	maps.DeleteFunc(v.abandonedSince, func(key auction.Key, _ time.Duration) bool { return old(key) })
	v.onChain = slices.DeleteFunc(v.onChain, func(key auction.Key) bool { return old(key) || n.replaced != nil && key == *n.replaced })
	v.live = append(slices.DeleteFunc(v.live, func(key auction.Key) bool {
		return old(key) || key.Bare() == n.opened.Bare() || n.replaced != nil && key == *n.replaced
	}), n.opened)
	maps.DeleteFunc(v.liveSince, func(key auction.Key, _ time.Duration) bool { return !slices.Contains(v.live, key) })
	if _, known := v.liveSince[n.opened]; !known {
		v.liveSince[n.opened] = p.world.now
	}
	p.world.ledger.announcedAt[n.opened.Bare()] = p.world.now
	if !slices.Contains(p.world.ledger.announcers[n.opened], p.relay) {
		p.world.ledger.announcers[n.opened] = append(p.world.ledger.announcers[n.opened], p.relay)
	}
	if n.replaced != nil {
		p.world.logf("%v hears of the reorg to %s", p, describeKey(n.opened))
	}
	p.observe()
}

func (p *process) observe() {
	p.run(func() {
		view := auction.FeedView{
			Connected: !p.feed.stalled.active(),
			Abandoned: slices.SortedFunc(maps.Keys(p.view.abandonedSince), auction.Key.Compare),
			OnChain:   slices.Clone(p.view.onChain),
		}
		for _, key := range p.view.live {
			view.Openings = append(view.Openings, auction.Opening{Key: key, Attributes: key.Parent[:4]})
		}
		p.step(node.Observed{View: view})
	})
}

// planChain schedules a slot's openings and reorgs, and returns when the first auction opens.
func (w *world) planChain(slot auction.Slot) (opensAt time.Duration) {
	opensAt = w.slotStart(slot-1) + w.between(w.slotDuration/20, w.slotDuration/3)
	w.at(opensAt, func() { w.open(slot) })
	at := opensAt
	for more := w.chance(w.reorgRate); more; more = w.chance(0.5) {
		at = w.between(at, w.slotStart(slot))
		w.at(at, func() { w.moveTip(slot) })
	}
	return opensAt
}

func (w *world) moveTip(slot auction.Slot) {
	parents := w.chain.parents[slot]
	switch {
	case len(parents) > 1 && w.chance(0.7):
		w.count("chain: reorg back")
		w.reorg(pick(w.dice, slices.DeleteFunc(slices.Clone(parents), func(k auction.Key) bool { return k == w.chain.head[slot] })...))
	case w.chance(0.2):
		w.count("chain: reorg on the same execution parent")
		w.reorg(w.rivalOf(w.chain.head[slot]))
	case w.chance(0.2): //nolint:gocritic // each is a new draw
		w.count("chain: wrong beacon root")
		region := pick(w.dice, w.relays...).Region
		_, correct := w.mislead(func(r *relay) bool { return r.Region == region }, slot)
		w.after(w.upTo(w.slotDuration), correct)
	case w.chance(0.25):
		w.count("chain: second live parent")
		w.open(slot)
	default:
		w.count("chain: reorg")
		w.reorg(w.newKey(slot))
	}
}

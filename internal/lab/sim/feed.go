package sim

import (
	"reflect"
	"time"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/core/feeds"
	"github.com/tollgate-relay/tollgate/internal/core/node"
)

// lookupRetry is how long a relay waits to ask a beacon node again.
const lookupRetry = 250 * ms

// feed is a relay's beacon node.
type feed struct {
	// A feed that lags is late with its news, and one that stalls holds it all back.
	// One whose stream is broken goes on unheard, and one that is blockless denies having any block.
	lagging, stalled, broken, blockless trouble
	held                                []news
	// unvouching is set if its holding a block proves nothing.
	unvouching bool
	// buildless is set if it builds no block when asked.
	buildless bool
	// rejects is the share of valid blocks that it rejects while it lags.
	rejects float64
	// busyUntil keeps the news in order.
	busyUntil time.Duration
	// changedAt is when it last told a process anything, or stopped.
	changedAt time.Duration

	head *chainBlock
	// buildsOn is its last announcement.
	buildsOn auction.Key
	blocks   map[auction.Hash]*chainBlock
	// withheld has the auctions whose payload it builds without, and unheardSince when it began to, if no process heard.
	withheld     map[auction.Key]bool
	unheardSince map[auction.Key]time.Duration
}

func newFeed() feed {
	return feed{rejects: 0.5, blocks: map[auction.Hash]*chainBlock{}, withheld: map[auction.Key]bool{}, unheardSince: map[auction.Key]time.Duration{}}
}

func (f *feed) soundSince(at time.Duration) bool {
	return f.lagging.absentSince(at) && f.stalled.absentSince(at) && f.broken.absentSince(at)
}

// askSlotOnSale is what a relay's beacon node tells it as it starts. One in trouble has the wrong time too,
// and one whose machine is far ahead goes by that clock.
func (r *relay) askSlotOnSale() auction.Slot {
	switch w := r.world; {
	case r.isFarAhead():
		return w.slotOnSale(r.clocks().Wall)
	case w.now >= 0 && r.feed.soundSince(w.now):
		return w.slotOnSale(w.now)
	}
	return 0
}

func (r *relay) isFarAhead() bool { return r.skew > time.Minute/2 }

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
	w.at(f.busyUntil, func() { r.turnTo(n.opened) })
}

// turnTo moves the node's head to an auction's parent, unless that is on its chain, and sends the events.
func (r *relay) turnTo(key auction.Key) {
	w, f, from := r.world, &r.feed, r.feed.head
	if b := w.chain.on[key].chainBlock; !from.descendsFrom(b) {
		f.head = b
	}
	f.buildsOn = key
	for b := f.head; b != nil && f.blocks[b.root] == nil; b = b.parent {
		f.blocks[b.root] = b
	}
	for _, other := range w.chain.parents[key.Slot] {
		if f.head.leavesOut(w.chain.on[other].chainBlock, other.Parent) {
			f.withheld[other] = true
		}
		if w.chain.on[other].chainBlock != w.chain.on[key].chainBlock {
			continue
		}
		if f.withheld[other] = w.withholds(key, other); !f.withheld[other] {
			delete(f.unheardSince, other)
		} else if _, known := f.unheardSince[other]; !known && !r.up() {
			f.unheardSince[other] = w.now
		}
	}
	if p, to := r.process, f.head; r.up() && p.following.open {
		p.stream(func() { p.readEvents(key, from, to) })
	}
}

// leavesOut reports whether a hash is an ancestor's payload, and the chain has gone on without it.
func (l *chainBlock) leavesOut(ancestor *chainBlock, hash auction.Hash) bool {
	for l != nil && l.parent != ancestor {
		l = l.parent
	}
	return l != nil && ancestor != nil && ancestor.hash == hash && l.builtOn != hash
}

// buildTime is how long a node takes to build a block.
const buildTime = 100 * ms

// following does for a process what package beacon does.
type following struct {
	set  feeds.Set
	feed *feeds.Feed
	last auction.FeedView
	// dice order the events and time the look-ups, so that those do not change the rest of a run.
	dice dice
	// open says whether the node writes to the stream, and unread is what the process has yet to take from it.
	open   bool
	unread []func()
	// asking is set while look-ups are on their way, or wait to be tried again.
	asking bool
	// confirming is the same for questions about payloads.
	confirming bool
	// recalling is the same for a block that the node builds.
	recalling bool
	// borrowed is the last header that other relays were asked for.
	borrowed   auction.Hash
	borrowedAt time.Duration
}

// stream passes on what the node has written. A pause may shuffle a process's threads, but not the events of one stream.
func (p *process) stream(read func()) {
	p.following.unread = append(p.following.unread, read)
	p.run(p.catchUp)
}

func (p *process) catchUp() {
	for f := &p.following; len(f.unread) > 0; {
		read := f.unread[0]
		f.unread = f.unread[1:]
		read()
	}
}

// follow opens or drops the event stream, according to the state of the node.
func (p *process) follow() {
	f, head := &p.following, p.feed.head
	if f.feed == nil {
		f.feed, f.dice = f.set.Add(feeds.New()), newDice(uint64(p.clocks().Mono))
	}
	open := !p.feed.stalled.active() && !p.feed.broken.active()
	if open == f.open {
		return
	}
	f.open = open
	p.stream(func() {
		p.feed.changedAt = p.world.now
		if f.feed.Connected = open; open {
			p.view.connectedAt, p.view.saidSince = p.world.now, map[auction.Key]bool{}
			p.expect(head)
			f.feed.Joined(p.world.headerOf(head), p.slotByClock())
		}
		p.observe()
		p.view.connected, p.view.connectionChangedAt = open, p.world.now
		p.settle()
	})
}

func (p *process) slotByClock() auction.Slot { return p.world.slotOnSale(p.clocks().Wall) - 1 }

func (w *world) headerOf(b *chainBlock) (h feeds.Header) {
	if b == nil {
		return feeds.Header{Root: auction.Hash{0xfe}} // genesis
	}
	h = feeds.Header{Root: b.root, Slot: b.slot, Parent: w.headerOf(nil).Root}
	if b.parent != nil {
		h.Parent = b.parent.root
	}
	if w.inGloas(b.slot) {
		h.Payload, h.BuiltOn = b.hash, b.builtOn
	}
	return h
}

// readEvents takes the events for one move of the head, which clients send in any order.
func (p *process) readEvents(key auction.Key, from, to *chainBlock) {
	w, f, on := p.world, p.following.feed, p.world.chain.on[key]
	announcement := feeds.Announcement{Opening: auction.Opening{Key: key, Proposer: proposerOf(key), Attributes: key.Parent[:4]}, Root: on.named}
	if !w.inGloas(key.Slot) {
		announcement.Number = on.number
	}
	events := []func(){func() { f.Announce(announcement) }}
	if to != from {
		events = append(events, func() { f.OnHead(to.root, to.slot) })
	}
	if from != nil && !to.descendsFrom(from) {
		w.logf("%v hears of the reorg to %s", p, describeKey(key))
		events = append(events, func() { f.OnReorg(from.root, to.root, to.slot, to.depthFrom(from)) })
	}
	p.expect(to)
	p.expectAttributes(key)
	for _, event := range shuffled(p.following.dice, events) {
		f.SetClock(p.slotByClock())
		event()
		p.observe()
	}
	p.heardAttributes(key)
	p.settle()
}

// watch hears of an auction that the node has opened, perhaps on a peer's word.
func (p *process) watch(key auction.Key) {
	p.world.after(0, func() {
		p.run(func() {
			p.following.set.Watch(key, p.world.chain.on[key].named)
			p.observe()
			p.view.watched[key] = true
			p.settle()
			p.readBody(key)
		})
	})
}

// readBody asks until the node gives the block that an auction names. One that holds another hash counts as denied, which is the harder case.
func (p *process) readBody(key auction.Key) {
	w := p.world
	switch b := p.feed.blocks[w.chain.on[key].named]; {
	case b != nil && !p.feed.blockless.active() && !p.feed.stalled.active():
		if b.hash == key.Parent {
			p.following.set.WellNamed(b.root, b.hash)
			p.observe()
		}
	case w.now < w.slotStart(key.Slot+2) && !w.idle:
		w.after(lookupRetry, func() { p.run(func() { p.readBody(key) }) })
	}
}

// observe gives the node the feed's view if it has changed, and starts the look-ups that it needs.
func (p *process) observe() {
	f := &p.following
	f.feed.Unvouching = p.feed.unvouching
	if view := f.set.View(); !reflect.DeepEqual(view, f.last) {
		f.last = view
		p.step(node.Observed{View: view})
	}
	if wanted := f.set.Wanted(f.feed); len(wanted) > 0 && f.feed.Connected {
		p.world.after(f.dice.upTo(ms/2), func() { p.run(func() { p.lookUpBlocks(wanted) }) })
	}
	p.confirmPayloads()
	p.recallAuction()
}

// recallAuction has the node build a block, which tells what its last announcement did.
func (p *process) recallAuction() {
	w, f := p.world, &p.following
	if _, unheard := f.set.Unheard(f.feed, p.feed.buildsOn.Slot); !unheard || f.recalling || p.feed.buildless || p.feed.blockless.active() {
		return
	}
	f.recalling = true
	w.after(feeds.PeersFirst, func() {
		p.run(func() {
			key, head := p.feed.buildsOn, p.feed.head
			q, unheard := f.set.Unheard(f.feed, key.Slot)
			if f.recalling = unheard && f.open; !f.recalling {
				return
			}
			w.after(buildTime, func() {
				p.run(func() {
					p.catchUp()
					if f.recalling = false; f.feed.Answers(q, w.chain.on[key].named) {
						w.count("chain: an auction is recalled")
						p.readEvents(key, head, head)
					}
				})
			})
		})
	})
}

func (p *process) lookUpBlocks(roots []auction.Hash) {
	w, f := p.world, &p.following
	p.catchUp()
	answered := false
	for _, root := range roots {
		if b := p.feed.blocks[root]; (b != nil || root == w.headerOf(nil).Root) && !p.feed.blockless.active() && f.open {
			f.feed.OnHeader(w.headerOf(b))
			answered = true
		} else {
			f.feed.Lacks(root)
			p.borrowAncestor()
		}
	}
	if view := f.set.View(); answered || !reflect.DeepEqual(view, f.last) {
		p.observe()
	} else if !f.asking && !w.net.off && !w.idle {
		f.asking = true
		w.after(lookupRetry, func() { p.run(func() { f.asking = false; p.observe() }) })
	}
}

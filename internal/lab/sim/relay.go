package sim

import (
	"math"
	"slices"
	"time"

	"github.com/tollgate-relay/tollgate/internal/core/admission"
	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/core/collateral"
	"github.com/tollgate-relay/tollgate/internal/core/delivery"
	"github.com/tollgate-relay/tollgate/internal/core/headers"
	"github.com/tollgate-relay/tollgate/internal/core/host"
	"github.com/tollgate-relay/tollgate/internal/core/lanes"
	"github.com/tollgate-relay/tollgate/internal/core/level"
	"github.com/tollgate-relay/tollgate/internal/core/membership"
	"github.com/tollgate-relay/tollgate/internal/core/message"
	"github.com/tollgate-relay/tollgate/internal/core/node"
	"github.com/tollgate-relay/tollgate/internal/core/notices"
	"github.com/tollgate-relay/tollgate/internal/core/opinions"
	"github.com/tollgate-relay/tollgate/internal/core/peers"
	"github.com/tollgate-relay/tollgate/internal/core/recovery"
	"github.com/tollgate-relay/tollgate/internal/core/replication"
	"github.com/tollgate-relay/tollgate/internal/core/roster"
	"github.com/tollgate-relay/tollgate/internal/core/trust"
	"github.com/tollgate-relay/tollgate/internal/core/window"
)

const (
	bytesPerSecond = 1_000_000_000 / 8 / 4
	// A process that ticks more often than this in a millisecond is spinning.
	maxTicksPerMs = 50
)

// relay is a machine. It outlives the processes that run on it.
type relay struct {
	roster.Member
	word  word
	world *world
	// process is the latest, which may have been killed.
	process     *process
	disk        disk
	feed        feed
	machine     machine
	noticeTable noticeTable
	// book is its list of builders, which a refill would bring back to a new disk.
	book    trust.Book
	outlook outlook
	boards  uint32
	release release
	// installed is its roster file, if it has one.
	installed *membership.File
	// checkpoint is the latest that its next run would find, and memoryIntact whether the machine has stayed up since.
	checkpoint   *message.Checkpoint
	memoryIntact bool

	// The monotonic clock reads origin + rate × true time, and the wall clock is skew ahead.
	origin, skew time.Duration
	rate         float64

	down, paused, skewed trouble
	attendance
	past
}

func newRelay(w *world, member roster.Member) *relay {
	return &relay{
		Member: member, world: w, disk: newDisk(), feed: newFeed(),
		origin: time.Hour + w.upTo(time.Hour), rate: 1 + w.drift*pick(w.dice, -1.0, -0.3, 0.3, 1),
	}
}

func (r *relay) up() bool { return r.process != nil && !r.process.killed }

func (r *relay) clocks() node.Time {
	now := r.world.now
	return node.Time{Mono: r.origin + time.Duration(float64(now)*r.rate), Wall: now + r.skew}
}

// whenMono returns a true time at which the monotonic clock has just reached a reading.
func (r *relay) whenMono(reading time.Duration) time.Duration {
	return time.Duration(math.Ceil(float64(reading-r.origin)/r.rate)) + 1
}

// process is one run of the relay program. It does for a node what package relay does.
type process struct {
	// lead is what it has told builders.
	lead time.Duration
	*relay
	node      *membership.Epochs
	terms     []membership.Epoch
	repairer  *repairer
	offers    level.Range
	startedAt time.Duration
	killed    bool
	killedAt  time.Duration
	// putBack is set once a peer has shown it that its disk is a snapshot.
	putBack bool
	// untold is what repair would have been told, had it run.
	untold []host.Effect
	// backlog is what came up during a pause.
	backlog  []func()
	workload workload
	hops     nextHops

	carrier             *carrier
	proofs              map[auction.Hash]*proof
	blobsSent           int
	leading, outbidding map[auction.Key]*auction.Bid

	requests    map[host.RequestID]*request
	lastRequest host.RequestID

	tickAt, ticksSince time.Duration
	ticks, sent        int

	// obeys has the records of the notices that it has, among them the first obeysFirst to be confirmed.
	obeys      map[string]bool
	obeysFirst int
	board      *notices.Board

	snapshot  *headers.Snapshot
	following following
	view      feedView
	// vouchesFrom and claimedSlot are what it last told a peer.
	vouchesFrom, claimedSlot   auction.Slot
	vouchingSince, silentUntil time.Duration
	// firstOnSale is what its beacon node said as it started, or the last slot of all if that was down.
	firstOnSale auction.Slot
}

// request is a client waiting at a process.
type request struct {
	what string
	// upload, for a bid, is called if the node asks for the payload.
	upload   func(admission.Validate)
	answered func(host.Answer)
}

func (r *relay) start() {
	if r.up() || r.down.active() || r.installed == nil || r.release.offers().Admit(membership.LevelOn(r.disk.rosters)) != nil {
		return
	}
	w := r.world
	p := &process{
		relay: r, offers: r.release.offers(), startedAt: w.now, tickAt: never, vouchesFrom: math.MaxUint64,
		proofs: map[auction.Hash]*proof{}, requests: map[host.RequestID]*request{}, view: r.newFeedView(),
	}
	if r.memoryIntact && r.isWitness() {
		// It must resume, so the checks of speed count on it as they did before.
		p.vouchesFrom, p.vouchingSince = r.process.vouchesFrom, w.now
	}
	r.release.highestRun = max(r.release.highestRun, p.offers.Newest)
	if p.firstOnSale = p.askSlotOnSale(); !r.feed.soundSince(w.now) {
		p.firstOnSale = math.MaxUint64
	}
	p.carrier, p.node = newCarrier(p), p.newEpochs()
	r.process, r.memoryIntact = p, true
	w.logf("%v starts, with slot %d on disk", r, r.disk.slot)
	p.follow()
	p.checkWritable()
	p.startRepair()
	p.recallSales()
	p.approve(r.installed)
	w.expectReady(p)
}

// run does something in the process now, or when its pause ends.
func (p *process) run(do func()) {
	switch {
	case p.killed:
	case p.paused.active():
		p.backlog = append(p.backlog, do)
	default:
		do()
	}
}

// resume works through the backlog, in whatever order the threads wake.
func (p *process) resume() {
	backlog := p.backlog
	p.backlog = nil
	if p.world.chance(0.5) {
		backlog = shuffled(p.world.dice, backlog)
	}
	for _, do := range backlog {
		p.run(do)
	}
}

// step gives the node one event, and carries out its effects.
func (p *process) step(event node.Event) {
	if p.killed || p.paused.active() {
		p.run(func() { p.step(event) })
		return
	}
	if !p.queues(event) {
		p.carryOut(event, p.node.Step(p.clocks(), event))
	}
}

func (p *process) carryOut(event node.Event, effects []host.Effect) {
	effects = slices.Clone(effects) // a client may react to one with another event
	if _, isRequest := event.(node.Request); !isRequest {
		p.snapshot = p.node.Snapshot()
	}
	for _, effect := range effects {
		p.perform(effect)
	}
	if at := max(p.whenMono(p.node.NextWake()), p.world.now); at < p.tickAt {
		p.tickAt = at
		p.world.at(at, func() {
			// A timer that was set for one time more than once still fires once, even across a pause.
			if p.tickAt == at && !p.world.idle {
				p.run(func() {
					if p.tickAt == at {
						p.tick()
					}
				})
			}
		})
	}
}

func (p *process) stepAfter(wait time.Duration, event node.Event) {
	p.world.after(wait, func() { p.step(event) })
}

func (p *process) tick() {
	w := p.world
	if w.now-p.ticksSince > ms || w.now < p.ticksSince {
		p.ticksSince, p.ticks = w.now, 0
	}
	if p.ticks++; p.ticks > maxTicksPerMs {
		w.violate(NoSpin, "%v ticked %d times in a millisecond", p, p.ticks)
		p.killed = true
		return
	}
	p.tickAt = never
	p.step(node.Tick{})
}

func (p *process) perform(effect host.Effect) {
	switch e := effect.(type) {
	case host.Send:
		p.checkSent(e.Message)
		p.send(e)
	case notices.Heard:
		if p.obeys[string(e.Record)] = true; delivery.IsFinding(notices.Notice(e)) {
			p.suspect(delivery.SuspicionOn(p.board, e.Slot-1))
		}
	case peers.Hops:
		p.hops = nextHops{e, p.world.now}
	case host.SendPayload:
		p.sendPayload(e)
	case replication.Persist:
		p.persist(e)
	case membership.Checkpoint:
		p.checkpoint = e.After(p.checkpoint)
	case membership.Save:
		p.saveRosters(e)
	case recovery.PutBack:
		if p.putBack = true; !p.snapshotted {
			p.world.violate(Progress, "%v takes its disk for a snapshot, and none was restored", p)
		}
	case membership.Changed:
		p.noteTerms(e.Epochs)
		p.tellRepair(e)
	case membership.Risen:
		p.checkRisen(e)
	case membership.Joined, membership.Review:
		p.tellRepair(e)
	case opinions.Simulate:
		p.world.after(0, func() { p.run(func() { p.giveOpinion(e, p.world.now+500*ms) }) })
	case collateral.Lien:
		p.takeLien(e)
	case collateral.Discharge:
		p.discharge(e)
	case collateral.Inquiry:
		p.world.after(100*ms, func() { p.run(func() { p.inquire(e) }) })
	case collateral.Import:
		p.book.Merge(trust.Import(e.Pledge))
	case collateral.Forfeit:
		p.forfeit(e)
	case delivery.Lookup:
		p.lookUp(e)
	case delivery.Publish:
		p.publish(e)
	case delivery.Look:
		p.look(e)
	case delivery.Examine:
		p.examine(e)
	case delivery.Keep:
		p.keepSale(e)
	case delivery.Pin:
		p.carrier.Pin(e.Bid.Ref())
	case delivery.Delivered:
		p.world.checkRecord(p, e)
	case delivery.InvalidPayload:
		p.world.checkBlame(p, e.Bid)
	case admission.Validate:
		p.validate(e)
	case host.Answer:
		p.answer(e)
	case headers.Leading:
		p.world.noteLeading(p, e.Bid.Key, e.Bid)
		p.noteLeader(e.Bid)
	case admission.Outbidding:
		p.spareBeaten(e.Bid)
	case headers.Vacant:
		p.world.noteLeading(p, e.Key, nil)
	case window.Opened:
		p.watch(e.Opening.Key)
	case lanes.Fates:
		p.world.checkFates(p, e)
	case window.Forget:
		p.carrier.EndSlot(p.clocks().Mono)
	case window.Learned:
		if e.Bid.Pledged {
			p.world.replacements.steps[e.Bid.StepID()] = p.world.ledger.find(e.Bid)
		}
		p.learnBlobs(p.world.ledger.find(e.Bid))
	case admission.Lead:
		p.lead = e.Time
	case replication.InFlight:
		if p.Voter && !e.Bid.Pledged {
			p.world.simulators[p.Region].line.Valid(p.world.now, e.Bid.Key, e.Bid.Rank)
		}
	case replication.Placed:
		p.carrier.Placed(e.Bid.Key.Slot, e.At, p.world.ledger.find(e.Bid).blobs...)
	}
}

// ask brings a client's request to the process.
func (p *process) ask(r *request, event func(host.RequestID) node.Event) {
	p.run(func() {
		p.lastRequest++
		p.requests[p.lastRequest] = r
		p.step(event(p.lastRequest))
	})
}

func (p *process) validate(job admission.Validate) {
	r := p.requests[job.Request]
	if r == nil || r.upload == nil {
		p.world.violate(OneAnswer, "%v asked for a payload that request %d does not owe", p, job.Request)
		return
	}
	r.upload(job)
	r.upload = nil
}

func (p *process) answer(a host.Answer) {
	w, r := p.world, p.requests[a.Request]
	if r == nil {
		w.violate(OneAnswer, "%v answered request %d twice", p, a.Request)
		return
	}
	delete(p.requests, a.Request)
	if a.Refusal != nil {
		w.count(r.what + ": " + string(a.Refusal.Code))
	} else {
		w.count(r.what + ": ok")
	}
	r.answered(a)
}

// outcome puts an answer into words.
func (w *world) outcome(a host.Answer) any {
	if a.Refusal != nil {
		return a.Refusal
	}
	return w.ledger.find(a.Bid)
}

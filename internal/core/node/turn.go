package node

import (
	"slices"
	"time"

	"github.com/tollgate-relay/tollgate/internal/core/admission"
	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/core/freshness"
	"github.com/tollgate-relay/tollgate/internal/core/host"
	"github.com/tollgate-relay/tollgate/internal/core/message"
	"github.com/tollgate-relay/tollgate/internal/core/peers"
	"github.com/tollgate-relay/tollgate/internal/core/roster"
)

const (
	// parkLimit is how long a launched bid holds lower ones back, and
	// overtakenLimit how long each attempt keeps lower launches from being tried again.
	parkLimit      = 250 * time.Millisecond
	overtakenLimit = 600 * time.Millisecond
	// A relay that hears nothing from its gate asks for a sign of life, and
	// without one takes its turns unasked.
	restlessAfter = 60 * time.Millisecond
	gateSilence   = 250 * time.Millisecond

	// wantSpacing keeps a relay's messages to the gate from growing with the bid rate.
	wantSpacing = 4 * time.Millisecond
	// A scan of the queue can be as long as the queue, so offers share one.
	scanSpacing = time.Millisecond
	queueScan   = 5 * time.Millisecond
	maxUploads  = 32

	// validatedBytesPerSecond is about what one core hashes and decodes.
	validatedBytesPerSecond = 100_000_000

	sideTurnInterval = 20 * time.Millisecond
)

var lowestRank = auction.Rank{BlockHash: auction.Hash(slices.Repeat([]byte{0xff}, len(auction.Hash{})))}

// turns is a relay's side of the conversation with its gate.
type turns struct {
	wanted    auction.Rank
	wantedAt  time.Duration
	scannedAt time.Duration
	// unansweredSince is when the gate was first asked and has not answered since.
	unansweredSince time.Duration
	nextSide        time.Duration
	nextUnasked     time.Duration
	// work is how long the latest upload should have kept a core busy. The
	// next is probably alike, so uploads are spaced by that much.
	work time.Duration
	// restsUntil is when the last turn's upload should be validated.
	restsUntil time.Duration
}

func newTurns() turns {
	return turns{
		wantedAt: freshness.Never, scannedAt: freshness.Never, unansweredSince: host.Forever,
		nextSide: freshness.Never, nextUnasked: freshness.Never,
	}
}

// bar returns the rank that a bid must reach to be worth launching.
func (n *Node) bar(l *lot) *auction.Rank { return n.bestSince(l, n.Now-parkLimit) }

// overtaken reports whether a better bid is stored, or still being tried.
func (n *Node) overtaken(l *lot, bid *auction.Bid) bool {
	return n.bestSince(l, freshness.Never).Beats(&bid.Rank)
}

// bestSince returns the rank of the best bid that is stored, or was launched after a time.
func (n *Node) bestSince(l *lot, since time.Duration) *auction.Rank {
	best := &lowestRank
	if top := l.Register.Top(); top != nil {
		best = &top.Rank
	}
	l.inFlight = slices.DeleteFunc(l.inFlight, func(r *record) bool { return n.Now-r.heardAt > overtakenLimit || !r.bid.Rank.Beats(best) })
	for _, r := range l.inFlight {
		if r.launchedAt > since && r.bid.Rank.Beats(best) {
			best = &r.bid.Rank
		}
	}
	return best
}

// advanceQueue takes a side turn if one is due, and tells the gate of the best offer waiting.
func (n *Node) advanceQueue(l *lot) {
	if l.queue.Len() > 0 {
		n.WakeAt(n.Now + queueScan)
	}
	n.takeSideTurn(l)
	t := &l.turns
	t.scannedAt = n.Now
	best := n.sources.ForTurn(l.queue.Unparked(n.bar(l)), n.Now)
	if best == nil || n.Now < t.restsUntil {
		t.unansweredSince = host.Forever
		return
	}
	t.unansweredSince = min(t.unansweredSince, n.Now)
	if n.Now-t.unansweredSince > gateSilence && n.Now >= t.nextUnasked {
		t.nextUnasked = n.Now + restlessAfter
		n.takeTurn(l, best)
		return
	}
	spacing := wantSpacing
	if best.Rank == t.wanted {
		spacing = admission.WantRefresh
	}
	if n.Due(t.wantedAt + spacing) {
		t.wanted, t.wantedAt = best.Rank, n.Now
		want := &message.Want{Key: l.Key, Rank: best.Rank, Restless: n.Now-t.unansweredSince > restlessAfter}
		n.Send(host.Direct(n.gateFor(l.Key.Slot)), want)
	}
}

// takeSideTurn validates an offer whose value cannot be taken on trust. If it
// proves good, it then competes for a turn like any other.
func (n *Node) takeSideTurn(l *lot) {
	t := &l.turns
	if n.Now < t.nextSide || len(n.uploading) >= maxUploads {
		return
	}
	t.nextSide = n.Now + queueScan/2 + time.Duration(l.queue.Len())*time.Microsecond
	if w := n.sources.ForSideTurn(l.queue.Unparked(n.bar(l)), n.Now); w != nil {
		t.nextSide = n.Now + max(sideTurnInterval, 4*t.work)
		l.queue.Remove(w)
		n.validate(w)
	}
}

// gateFor returns the voter that paces this region's launches.
func (n *Node) gateFor(slot auction.Slot) roster.RelayID {
	lineup := n.Peers.Lineup(n.Self.Region, peers.Lane{Slot: slot, Entry: n.Self.Region}, message.Holds, n.Now)
	if len(lineup) == 0 {
		return n.Self.ID
	}
	return lineup[0]
}

func (n *Node) onWant(from host.Route, want *message.Want) {
	if want.Restless {
		n.Send(from, &message.Turn{Key: want.Key})
	}
	if l := n.lot(want.Key); l != nil {
		l.gate.Want(from.Peer, want.Rank, n.Now)
		n.grantTurn(l)
	}
}

func (n *Node) grantTurn(l *lot) {
	if relay, granted := l.gate.Grant(n.bar(l), n.Now); granted {
		n.Send(host.Direct(relay), &message.Turn{Key: l.Key, Granted: true})
	}
	if at, wanted := l.gate.OpensAt(n.Now); wanted {
		n.WakeAt(at)
	}
}

func (n *Node) onTurn(turn *message.Turn) {
	l := n.findLot(turn.Key)
	if l == nil {
		return
	}
	l.turns.unansweredSince = host.Forever
	if turn.Granted {
		l.turns.wantedAt = freshness.Never
		if w := n.sources.ForTurn(l.queue.Unparked(n.bar(l)), n.Now); w != nil {
			n.takeTurn(l, w)
		}
		n.advanceQueue(l)
	}
}

func (n *Node) takeTurn(l *lot, w *admission.Waiting) {
	l.queue.Remove(w)
	w.HadTurn = true
	if w.Upload == nil {
		l.turns.restsUntil = n.Now + l.turns.work
		n.validate(w)
	} else {
		n.launch(w)
	}
}

func (n *Node) validate(w *admission.Waiting) {
	n.counts.Uploads++
	n.sources.BeginUpload(w, n.Now)
	n.uploading[w.Request] = w
	job := Validate{Request: w.Request}
	if w.HadTurn {
		job.Holders = n.likelyHolders(w.Key.Slot)
	}
	n.Emit(job)
}

func (n *Node) validated(request host.RequestID, upload admission.Upload, refusal *auction.Refusal) {
	w := n.uploading[request]
	if w == nil {
		return // another roster's node asked
	}
	delete(n.uploading, request)
	n.sources.EndUpload(w, refusal, n.Now)
	w.Upload = &upload
	if refusal == nil {
		w.Key = upload.Bid.Key
	}
	l := n.findLot(w.Key)
	if l == nil {
		n.turnAway([]*admission.Waiting{w}, pastSlot)
		return
	}
	l.turns.work = time.Duration(upload.NewBytes) * time.Second / validatedBytesPerSecond
	switch {
	case refusal != nil:
		n.turnAway([]*admission.Waiting{w}, refusal)
		l.turns.nextSide = n.Now // junk must not use up the side turns
	case w.HadTurn && n.screen(l, &w.Offer) == nil && !n.bar(l).Beats(&w.Rank):
		n.launch(w)
	default:
		n.requeue(l, w)
	}
	n.advanceQueue(l)
}

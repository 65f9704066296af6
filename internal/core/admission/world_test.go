package admission

import (
	"cmp"
	"time"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/core/host"
	"github.com/tollgate-relay/tollgate/internal/core/level"
	"github.com/tollgate-relay/tollgate/internal/core/placement"
	"github.com/tollgate-relay/tollgate/internal/core/replication"
	"github.com/tollgate-relay/tollgate/internal/core/roster"
	"github.com/tollgate-relay/tollgate/internal/core/roster/rostertest"
	"github.com/tollgate-relay/tollgate/internal/core/tips"
	"github.com/tollgate-relay/tollgate/internal/core/window"
)

const (
	ms    = time.Millisecond
	start = time.Hour
)

var (
	onSale  = auction.Key{Slot: 1, Attributes: auction.Hash{1}}
	corrupt = auction.Refuse(auction.BadPayload, "corrupt")
)

func rank(wei uint64, builder byte) auction.Rank {
	return auction.Rank{Value: auction.Wei(wei), Builder: auction.PublicKey{builder}}
}

// relay is admission with a healthy network around it. It is its own scheduler.
type relay struct {
	outechoed bool
	*Admission
	bar               auction.Rank
	staleBy, byteTime time.Duration
	rivalDiesAt       time.Duration
	silent            roster.Regions
	offered           []Offer
	refusals          map[host.RequestID]auction.Code
	jobs              []Validate
	sent              []host.Send
	staged, started   []auction.Rank
}

func newRelay() *relay {
	return newRelayOf(host.New(rostertest.Voters(3, 1, 1), 0, 12*time.Second, 1, start))
}

func newRelayOf(h *host.Host) *relay {
	h.Level = level.Newest
	r := &relay{bar: auction.LowestRank, refusals: map[host.RequestID]auction.Code{}}
	never := func(auction.Slot) bool { return false }
	r.Admission = New(h, Config{Window: window.New(h, func() {}), Gossip: r, Replicator: r, Foreign: never, Claimed: func(auction.Key) bool { return false }})
	r.config.Window.Open(auction.Opening{Key: onSale})
	return r
}

func (r *relay) Place(key auction.Key, root auction.Hash, _ *auction.Rank) auction.Key {
	for _, rival := range r.config.Window.Rivals(key) {
		if rival.Suits(root) {
			return rival.Key
		}
	}
	return key.Bare()
}

func (*relay) Standing(auction.Key) tips.Standing                                    { return tips.Live }
func (r *relay) FreshAt(auction.Slot) time.Duration                                  { return r.Now - r.staleBy }
func (*relay) QuorumAnnounces(auction.Key) bool                                      { return true }
func (*relay) InTouch() bool                                                         { return true }
func (*relay) WhyOverruled(auction.Key) *auction.Refusal                             { return nil }
func (*relay) WhyUnplaced(auction.Key, auction.Hash, *auction.Rank) *auction.Refusal { return nil }

func (*relay) WhyAbandoned(auction.Key) *auction.Refusal { return auction.ParentGone }
func (*relay) WhyStale() *auction.Refusal                { return auction.NoMajority }
func (r *relay) Bar(auction.Key) *auction.Rank           { return &r.bar }
func (*relay) Underway(auction.Key, *auction.Rank) bool  { return false }
func (*relay) Lead() time.Duration                       { return 0 }
func (r *relay) Silent() roster.Regions                  { return r.silent }
func (r *relay) AliveUntil(roster.Region) time.Duration  { return cmp.Or(r.rivalDiesAt, host.Forever) }
func (*relay) Choose(auction.Slot) placement.Placement   { return placement.At(0) }
func (*relay) Striped(holders placement.Placement) bool  { return holders != nil }

func (r *relay) TransferTime(bytes int) time.Duration { return time.Duration(bytes) * r.byteTime }

func (r *relay) Stage(upload replication.Upload, _ placement.Placement) {
	r.staged = append(r.staged, upload.Bid.Rank)
}

func (r *relay) Start(_ host.RequestID, upload replication.Upload, _ placement.Placement) {
	r.started = append(r.started, upload.Bid.Rank)
	r.Shipped(upload.Bid, upload.NewBytes)
}

func (r *relay) step(event func()) {
	r.Begin(r.Now, 0, 0)
	event()
	for _, effect := range r.Finish(r.Receive) {
		switch e := effect.(type) {
		case Validate:
			r.jobs = append(r.jobs, e)
		case host.Answer:
			host.Assert(r.refusals[e.Request] == "", "a request is answered once")
			r.refusals[e.Request] = e.Refusal.Code
		case host.Send:
			r.sent = append(r.sent, e)
		}
	}
}

// wait lets time pass, with every tick that is asked for.
func (r *relay) wait(span time.Duration) {
	for until := r.Now + span; ; {
		wake := max(r.NextWake(), r.Now)
		if r.Now = min(wake, until); wake > until {
			return
		}
		r.step(func() { r.Woke(); r.Tick() })
	}
}

func (r *relay) offer(from Offer, wei uint64) host.RequestID {
	from.Request, from.Rank.Value = host.RequestID(len(r.offered)), auction.Wei(wei)
	if from.Key == (auction.Key{}) {
		from.Key = onSale.Bare()
	}
	r.offered = append(r.offered, from)
	r.step(func() { r.Offer(from) })
	return from.Request
}

// asked returns the uploads that have been asked for since the last call.
func (r *relay) asked() (requests []host.RequestID) {
	for _, job := range r.jobs {
		requests = append(requests, job.Request)
	}
	r.jobs = nil
	return requests
}

func (r *relay) uploadOf(request host.RequestID, newBytes int) replication.Upload {
	return replication.Upload{Bid: &auction.Bid{ID: auction.Hash{1, byte(request)}, Key: onSale, Rank: r.offered[request].Rank}, NewBytes: newBytes}
}

func (r *relay) finish(request host.RequestID, refusal *auction.Refusal) {
	r.step(func() { r.Validated(request, r.uploadOf(request, 0), refusal, 0) })
}

func (r *relay) stage(request host.RequestID) {
	r.step(func() { r.Staged(request, r.uploadOf(request, 0)) })
}

func listed(builder byte) Offer {
	return Offer{Rank: rank(0, builder), Listed: true, Authenticated: true}
}

func inListedName(address string, builder byte) Offer {
	return Offer{Rank: rank(0, builder), Sender: address, Listed: true}
}

func unlisted(address string, builder byte) Offer {
	return Offer{Rank: rank(0, builder), Sender: address}
}

func (*relay) Doubts(auction.Key, *auction.PublicKey) bool { return false }

func (*relay) Futile(auction.Hash) bool { return false }

func (*relay) Stalled(auction.Key) bool { return false }

func (*relay) SecondOverdue(auction.Key) bool { return false }

func (*relay) Pledge(replication.Upload, placement.Placement) {}

func (r *relay) Outechoed(auction.Key, auction.Rank) bool { return r.outechoed }

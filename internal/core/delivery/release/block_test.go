package release

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/core/delivery/blame"
	"github.com/tollgate-relay/tollgate/internal/core/delivery/claims"
	"github.com/tollgate-relay/tollgate/internal/core/delivery/env"
	"github.com/tollgate-relay/tollgate/internal/core/delivery/locate"
	"github.com/tollgate-relay/tollgate/internal/core/delivery/offers"
	"github.com/tollgate-relay/tollgate/internal/core/delivery/record"
	"github.com/tollgate-relay/tollgate/internal/core/host"
	"github.com/tollgate-relay/tollgate/internal/core/message"
	"github.com/tollgate-relay/tollgate/internal/core/roster"
	"github.com/tollgate-relay/tollgate/internal/core/window"
)

const ms = time.Millisecond

var key = auction.Key{Slot: 2, Attributes: auction.Hash{1}}

// connected is a node whose beacon nodes work.
type connected struct{ env.Node }

func (connected) FeedConnected() bool         { return true }
func (connected) Inherited(auction.Slot) bool { return false }

func (connected) HandedOver(auction.Slot) bool { return false }

func (connected) Vouches(auction.Slot) bool { return true }

// bench is one voter's Releaser as its slot starts. Package delivery tests the parts together.
type bench struct {
	*Releaser
	published []Publish
}

func newBench() *bench {
	var members []roster.Member
	for id := range roster.RelayID(9) {
		members = append(members, roster.Member{ID: id, Region: roster.Region(id / 3), Voter: true})
	}
	r, err := roster.New(members)
	if err != nil {
		panic(err)
	}
	h := host.New(r, 0, 12*time.Second, 1, 0)
	h.Now = h.SlotStart(key.Slot)
	e := &env.Env{Host: h, Window: window.New(h, func() {}), Node: connected{}}
	locator, book := &locate.Locator{Env: e}, claims.New(e)
	return &bench{Releaser: New(e, locator, book, offers.New(e, book), blame.New(e, locator, book), record.New(e, locator, book))}
}

func (b *bench) step(event func()) {
	b.Begin(b.Now, b.Now, b.Now)
	event()
	for _, effect := range b.Finish(func(host.Route, message.Message) {}) {
		if job, ok := effect.(Publish); ok {
			b.published = append(b.published, job)
		}
	}
}

func (b *bench) runFor(span time.Duration) {
	end := b.Now + span
	for b.NextWake() <= end {
		b.Now = max(b.Now, b.NextWake())
		b.step(func() { b.Woke(); b.TickNodes() })
	}
	b.Now = end
}

func TestTheHeadStartLeavesTimeForTheReply(t *testing.T) {
	for name, c := range map[string]struct{ published, transit, want time.Duration }{
		"nearby":            {100 * ms, 10 * ms, 500 * ms},
		"a region away":     {100 * ms, 600 * ms, 400 * ms},
		"feigning distance": {100 * ms, time.Hour, 200 * ms},
		"published slowly":  {650 * ms, 600 * ms, 700 * ms},
	} {
		r := request{at: time.Minute, transit: c.transit}
		require.Equal(t, r.at+c.want, r.revealAt(r.at+c.published), name)
	}
}

func TestATryThatWaitsOutAPauseGetsTheDeadlineThatVotesHaveLifted(t *testing.T) {
	b, signed := newBench(), env.SignedBlock{Key: key, Root: auction.Hash{9}}
	held := &block{SignedBlock: signed}
	held.fetch.Bid = &auction.Bid{Key: key}
	b.runFor(b.UnsupportedBy(key.Slot) - b.Now - 100*ms)
	b.step(func() { b.startRound(held, &held.publication) })
	b.step(func() { b.Published(b.published[0], auction.Rejected, "") })
	held.publication.awaited = nil
	b.step(func() { b.startRound(held, &held.publication) })
	b.runFor(200 * ms)
	b.step(func() { b.Sighted(Sighting{Slot: key.Slot, Root: signed.Root, Supported: true}); b.TickNodes() })
	b.step(func() { b.startRound(held, &held.publication) })
	b.runFor(SubmitPause)
	require.Len(t, b.published, 2)
}

package headers

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tollgate-relay/tollgate/internal/core/agreement"
	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/core/freshness"
	"github.com/tollgate-relay/tollgate/internal/core/gossip"
	"github.com/tollgate-relay/tollgate/internal/core/host"
	"github.com/tollgate-relay/tollgate/internal/core/message"
	"github.com/tollgate-relay/tollgate/internal/core/netclock"
	"github.com/tollgate-relay/tollgate/internal/core/register"
	"github.com/tollgate-relay/tollgate/internal/core/roster"
	"github.com/tollgate-relay/tollgate/internal/core/roster/rostertest"
	"github.com/tollgate-relay/tollgate/internal/core/tips"
	"github.com/tollgate-relay/tollgate/internal/core/trust"
	"github.com/tollgate-relay/tollgate/internal/core/window"
)

const (
	ms    = time.Millisecond
	start = 12 * time.Second
)

var key = auction.Key{Slot: 1, Parent: auction.Hash{1}, Attributes: auction.Hash{2}}

// relay is a server and its gossip, in one of three regions. All its clocks agree.
type relay struct{ *Server }

func (relay) Sold(auction.Key) bool                                  { return false }
func (relay) VouchesFrom() auction.Slot                              { return 0 }
func (relay) Abilities() message.Abilities                           { return message.Answers }
func (relay) Describe(roster.RelayID, *message.Pull, *message.State) {}
func (relay) Absorb(roster.RelayID, *message.State)                  {}
func (relay) Stored(*window.Auction, *window.Record, bool)           {}

func newRelay() relay {
	h := host.New(rostertest.Voters(1, 1, 1), 0, start, 1, 0)
	w := window.New(h, func() {})
	w.Open(auction.Opening{Key: key})
	g := gossip.New(h, w, netclock.New(true), relay{})
	g.Observe(auction.FeedView{Connected: true, Words: []auction.Word{{Key: key, Announced: true, Stance: auction.OnChain}}})
	return relay{New(h, w, g, func(auction.Slot) bool { return false }, func(auction.Slot) *auction.Refusal { return nil })}
}

// at moves the clocks of a relay whose timer has never been late.
func (r relay) at(now time.Duration) relay { r.host.Woke(); return r.begin(now) }

func (r relay) heldUpUntil(now time.Duration) relay { r.host.WakeAt(r.host.Now); return r.begin(now) }

func (r relay) begin(now time.Duration) relay { r.host.Begin(now, now, now); return r }

// refresh makes the relay fresh as of now.
func (r relay) refresh() relay {
	r.gossip.OnState(host.Direct(1), &message.State{Asked: r.host.Stamp(), Freshness: []freshness.Report{{Region: 1}}})
	r.Update()
	return r
}

func (r relay) store(wei uint64, visibleAt time.Duration) *auction.Bid {
	bid := &auction.Bid{ID: auction.Hash{byte(wei)}, Key: key, Rank: auction.Rank{Value: auction.Wei(wei)}}
	r.gossip.Merge(bid, visibleAt, nil)
	return bid
}

func (r relay) answers() (answers []host.Answer) {
	for _, effect := range r.host.Finish(nil) {
		if answer, ok := effect.(host.Answer); ok {
			answers = append(answers, answer)
		}
	}
	return answers
}

func TestASnapshotMovesUpByItselfAndThenExpires(t *testing.T) {
	r := newRelay().at(start).refresh()
	low, high := r.store(1, start), r.store(2, start+50*ms)
	snapshot := r.at(start + 60*ms).refresh().hear(start + 60*ms).Snapshot()
	r.store(3, start)

	for _, c := range []struct {
		now    time.Duration
		moment *time.Duration
		want   *auction.Bid
	}{
		{start, nil, low},
		{start + 50*ms, nil, high},
		{start + 60*ms, new(start + 40*ms), low},
		{start + 60*ms + gossip.MaxStaleness, nil, nil},
	} {
		bid, answered := snapshot.Winner(Query{Key: key.Bare(), Moment: c.moment}, c.now)
		require.Equal(t, c.want, bid, "at %v", c.now)
		require.Equal(t, c.want != nil, answered)
	}
}

func TestAProposerIsLeftATwelfthOfTheSlotToSign(t *testing.T) {
	const lastCall = start + 2*time.Second
	r := newRelay().at(lastCall).hear(lastCall + ms)
	bid, snapshot, query := r.store(1, 0), r.Snapshot(), Query{Key: key.Bare(), ToSign: true}
	served, _ := snapshot.Winner(query, lastCall)
	require.Equal(t, bid, served)

	_, answered := snapshot.Winner(query, lastCall+ms)
	require.False(t, answered)
	r.at(lastCall+ms).Ask(1, query)
	r.Ask(2, Query{Key: key.Bare()})
	require.Equal(t, []host.Answer{{Request: 1, Refusal: askedLate}, {Request: 2, Bid: bid}}, r.answers())
}

// wanting names a root, for which an auction's attributes stand in.
func wanting(root auction.Hash) Query {
	return Query{Key: key.Bare(), ParentRoot: &root, RootOf: func(served *auction.Opening) (auction.Hash, bool) { return served.Key.Attributes, true }}
}

func TestAnAskerThatCannotUseTheServedAuctionIsRefusedThoughItIsEmpty(t *testing.T) {
	r := newRelay().at(start).refresh()
	_, answered := r.Snapshot().Winner(wanting(key.Attributes), start)
	require.True(t, answered)
	_, answered = r.Snapshot().Winner(wanting(auction.Hash{9}), start)
	require.False(t, answered)
	r.Ask(1, wanting(key.Attributes))
	r.Ask(2, wanting(auction.Hash{9}))
	answers := r.answers()
	require.Equal(t, host.Answer{Request: 1}, answers[0])
	require.Equal(t, auction.UnknownParent, answers[1].Refusal.Code)
}

func TestAWinnerIsServedOnlyToItsProposerOnItsParentWhileItsBuilderMayBid(t *testing.T) {
	q := Query{Key: key, Proposer: auction.PublicKey{1}, ParentRoot: &auction.Hash{2}}
	require.Nil(t, q.Vet(Winner{Proposer: q.Proposer, ParentRoot: *q.ParentRoot}))
	require.Equal(t, auction.WrongProposer, q.Vet(Winner{ParentRoot: *q.ParentRoot}).Code)
	require.Equal(t, auction.UnknownParent, q.Vet(Winner{Proposer: q.Proposer}).Code)
	require.Equal(t, auction.BuilderNotAllowed, trust.Standing{Blocked: true}.Serve(new(auction.Bid)).Code)
}

func TestAStaleRelayWaitsBrieflyBeforeItRefuses(t *testing.T) {
	r := newRelay().at(start)
	r.Ask(1, Query{Key: key})
	r.at(start+100*ms).Ask(2, Query{Key: key})
	require.Empty(t, r.answers())
	r.at(start + patience).Update()
	require.Equal(t, []host.Answer{{Request: 1, Refusal: auction.NoMajority}}, r.answers())
	require.Equal(t, []host.Answer{{Request: 2}}, r.at(start+patience+ms).refresh().answers())
}

func BenchmarkSnapshot(b *testing.B) {
	r := newRelay().at(start).refresh()
	for i := range 8 {
		r.store(uint64(i+1), start+time.Duration(i)*10*ms)
	}
	b.Run("take", func(b *testing.B) {
		for b.Loop() {
			r.Snapshot()
		}
	})
	b.Run("read", func(b *testing.B) {
		snapshot := r.Snapshot()
		for b.Loop() {
			snapshot.Winner(Query{Key: key}, start)
		}
	})
}

// hear takes in the word of another region's voter, whose register is like this one's.
func (r relay) hear(until time.Duration) relay {
	return r.hearOf(1, until, r.window.Find(key).Register.Steps()...)
}

func (r relay) hearOf(voter roster.RelayID, until time.Duration, steps ...register.Step) relay {
	var said []agreement.Echo
	for _, step := range steps {
		if step.VisibleAt < until {
			said = append(said, agreement.Echo{Bid: step.Bid, From: message.MilliOf(step.VisibleAt)})
		}
	}
	words := agreement.New(r.host.Roster).Say(voter, 0, message.MilliOf(until), 0, said, 0)
	r.gossip.Visibility.Speak()
	r.gossip.Visibility.Absorb(new(words.Describe(agreement.Everyone, 0)))
	r.gossip.Visibility.Tick()
	return r.refresh()
}

func dated(date time.Duration) Query { return Query{Key: key.Bare(), Moment: &date} }

func TestARelayThatIsBehindWaitsAndThenRefuses(t *testing.T) {
	r := newRelay().at(start)
	low := r.store(1, 0)
	_, answered := r.hear(start-ms).Snapshot().Winner(dated(start), start)
	require.False(t, answered)
	r.Ask(1, dated(start))
	r.Ask(2, dated(start+10*ms))
	r.Ask(3, Query{Key: key})
	require.Equal(t, []host.Answer{{Request: 3, Bid: low}}, r.answers(), "with no date there is nothing to agree on")

	high := r.at(start+100*ms).store(2, start)
	require.Empty(t, r.hear(start+ms).answers(), "this voter echoed the lower bid")
	require.Equal(t, []host.Answer{{Request: 1, Bid: high}}, r.hearOf(2, start+ms, register.Step{Bid: high, VisibleAt: start}).answers())
	r.at(start + proofPatience - ms).Update()
	require.Empty(t, r.answers())
	r.at(start + proofPatience).Update()
	require.Equal(t, []host.Answer{{Request: 2, Refusal: unproved}}, r.answers())
}

func TestADateIsNeverAnsweredWithALaterWinner(t *testing.T) {
	r := newRelay().at(start)
	low, high := r.store(1, 0), r.store(2, start+10*ms)
	r.hear(start+50*ms).at(start+100*ms).Ask(1, dated(start))
	require.Equal(t, []host.Answer{{Request: 1, Bid: low}}, r.answers())

	// The request lay unread while the relay was paused.
	r.heldUpUntil(start+900*ms).at(start+time.Second).hear(start+time.Second).Ask(2, dated(start))
	r.Ask(3, dated(start+10*ms))
	require.Equal(t, []host.Answer{{Request: 2, Refusal: forgotten}, {Request: 3, Bid: high}}, r.answers())
}

func TestAProposerThatGivesNoDateWaitsForNoProof(t *testing.T) {
	r := newRelay().at(start)
	want := r.store(1, 0)
	bid, answered := r.refresh().Snapshot().Winner(Query{Key: key.Bare(), ToSign: true}, start)
	require.True(t, answered)
	require.Equal(t, want, bid)
}

func TestAStepThatComesLateChangesOnlyLaterDates(t *testing.T) {
	r := newRelay().at(start)
	low := r.store(1, 0)
	r.hear(start+ms).Ask(1, dated(start))
	high := r.store(2, start)
	r.Ask(2, dated(start))
	require.Equal(t, []host.Answer{{Request: 1, Bid: low}, {Request: 2, Bid: low}}, r.answers())

	r.at(start+50*ms).hearOf(1, start+50*ms, register.Step{Bid: low}, register.Step{Bid: high, VisibleAt: start + 10*ms})
	r.Ask(3, dated(start+9*ms))
	r.Ask(4, dated(start+10*ms))
	require.Equal(t, []host.Answer{{Request: 4, Bid: high}}, r.answers(), "the third voter has the casting word on the earlier date")
}

func TestAWinnerIsNotServedOnceABetterBidHasFallenDue(t *testing.T) {
	r := newRelay().at(start)
	low := r.store(1, 0)
	r.hear(start+ms).store(2, start+10*ms)
	query := dated(start)
	r.at(start+gossip.MaxStaleness-ms).Ask(1, query)
	require.Equal(t, []host.Answer{{Request: 1, Bid: low}}, r.answers())
	r.at(start+gossip.MaxStaleness).gossip.OnState(host.Direct(1), &message.State{Asked: r.host.Stamp()})
	r.Ask(2, query)
	require.Equal(t, []host.Answer{{Request: 2, Refusal: passed}}, r.answers())
}

func TestALateStepIsNotDueJustBecauseItsStampIsOld(t *testing.T) {
	r := newRelay().at(start)
	low := r.store(1, start-10*ms)
	r.hear(start+ms).store(2, start-time.Second)
	r.gossip.Tick()
	r.Ask(1, dated(start))
	require.Equal(t, []host.Answer{{Request: 1, Bid: low}}, r.answers())
}

func TestARequestThatFindsTheQueueFullIsRefusedAtOnce(t *testing.T) {
	r := newRelay().at(start) // which is not fresh yet
	for id := range host.RequestID(maxWaiting + 1) {
		r.Ask(id, Query{Key: key.Bare()})
	}
	answers := r.answers()
	require.Equal(t, maxWaiting, r.Waiting())
	require.Len(t, answers, 1)
	require.Equal(t, auction.Unavailable, answers[0].Refusal.Code)
}

// After every relay has restarted, the newest auction that any remembers may be long over.
func TestARelayJudgesItsHealthByNoSlotThatHasEnded(t *testing.T) {
	r := newRelay().at(2*start + ms)
	r.gossip.OnState(host.Direct(1), &message.State{Asked: r.host.Stamp(), VouchesFrom: 2})
	require.False(t, r.gossip.FreshFor(key.Slot))
	require.True(t, r.gossip.FreshFor(r.gossip.SlotToServe()))
}

// A quorum's tips may be a dead voter's and one that has missed the event.
func TestARootThatSomeNodeAnnouncesIsNotCalledUnknown(t *testing.T) {
	r, head := newRelay().at(start).refresh(), key
	head.Attributes = auction.Hash{9}
	for _, voter := range []roster.RelayID{1, 2} {
		r.gossip.OnReorg(&message.Reorg{Tip: tips.Tip{Voter: voter, Version: 1, Words: []auction.Word{{Key: key, Announced: true, Stance: auction.OnChain}}}})
	}
	r.window.Open(auction.Opening{Key: head})
	r.gossip.Observe(auction.FeedView{Connected: true, Words: []auction.Word{{Key: key, Stance: auction.OnChain}, {Key: head, Announced: true, Stance: auction.OnChain}}})
	r.Ask(1, wanting(head.Attributes))
	r.Ask(2, wanting(auction.Hash{10}))
	require.Equal(t, []host.Answer{{Request: 2, Refusal: wanting(auction.Hash{10}).otherRoot(key.Attributes)}}, r.answers())
	r.at(start + patience).Update()
	require.Equal(t, []host.Answer{{Request: 1, Refusal: disputed}}, r.answers())
}

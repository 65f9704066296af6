package replication

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/core/host"
	"github.com/tollgate-relay/tollgate/internal/core/message"
	"github.com/tollgate-relay/tollgate/internal/core/placement"
	"github.com/tollgate-relay/tollgate/internal/core/register"
	"github.com/tollgate-relay/tollgate/internal/core/roster"
	"github.com/tollgate-relay/tollgate/internal/core/roster/rostertest"
	"github.com/tollgate-relay/tollgate/internal/core/visibility"
	"github.com/tollgate-relay/tollgate/internal/core/window"
)

const ms = time.Millisecond

// Voters 0 to 2 are in the entry relay's region, and each later three are farther away.
var (
	members = rostertest.Voters(3, 3, 3, 3, 3)
	bid     = &auction.Bid{ID: auction.Hash{1}, Key: auction.Key{Slot: 3}, Rank: auction.Rank{Value: auction.Wei(5)}}
	upload  = Upload{Bid: bid, NewBytes: 1000}
)

// relay is a replicator with no other parts, which believes every voter to be up.
type relay struct {
	*Replicator
	// Some voters lack an ability, and one region may have gone quiet.
	behind    []roster.RelayID
	lack      message.Abilities
	quiet     roster.Region
	visibleAt []time.Duration
	// paths, if set, has each region's links to the others.
	paths [][]message.Path
	// full is set if every voter's cores are.
	full bool
}

func newRelay(id roster.RelayID) *relay {
	r, h := &relay{}, host.New(members, id, 12*time.Second, 1, 0)
	w := window.New(h, func() {})
	r.Replicator = New(h, w, visibility.New(h, w), r, 50_000_000)
	r.pace.Crowded = true // so that only the regions that are needed get copies
	return r
}

func (*relay) WhyNotAcknowledge(auction.Key) *auction.Refusal { return nil }

func (*relay) Seconded(*auction.Bid) bool { return true }

func (*relay) SeekSecond(*auction.Bid, bool) {}

func (*relay) ForecastSecond(*auction.Bid) (time.Duration, bool) { return 0, false }

func (r *relay) Outbid(request host.RequestID, _ *auction.Bid) { r.Refuse(request, Outbid) }

func (*relay) Asked() bool { return true }

func (*relay) Spend(int, int) bool { return true }

func (*relay) Vote(auction.Key) bool { return true }

func (r *relay) Merge(bid *auction.Bid, visibleAt time.Duration) {
	r.visibleAt = append(r.visibleAt, visibleAt)
	r.window.Find(bid.Key).Register.Merge(register.Step{Bid: bid, VisibleAt: visibleAt, Deadline: host.Forever})
	r.PayVotes()
}

func (r *relay) step(now time.Duration, event func()) []host.Effect {
	able := message.Answers | message.Holds | message.Prompt | message.PromptDisk
	if r.full {
		able |= message.Full
	}
	state := &message.State{Abilities: able, Presence: slices.Repeat([]message.Presence{{Voters: [7]message.Abilities{able, able, able}}}, 5)}
	for _, voter := range r.behind {
		state.Presence[voter/3].Voters[voter%3] &^= r.lack
	}
	if r.quiet > 0 {
		state.Presence[r.quiet].Age = 300 * ms
	}
	for _, voter := range members.AllVoters() {
		state.Asked.At = now - time.Duration(members.RegionOf(voter))*20*ms
		if region := members.RegionOf(voter); r.paths != nil {
			state.Asked.At, state.Paths = now-r.paths[0][region].RoundTrip, r.paths[region]
		}
		r.Peers.Heard(voter, state, now)
	}
	r.Peers.Refresh(able, now)
	r.Begin(now, now, now)
	event()
	return slices.Clone(r.Finish(r.Receive))
}

func (r *relay) hear(now time.Duration, from roster.RelayID, m message.Message) []host.Effect {
	return r.step(now, func() { r.Receive(host.Direct(from), m) })
}

func effectsOf[E any](effects []host.Effect) (found []E) {
	for _, effect := range effects {
		if send, ok := effect.(host.Send); ok {
			effect = send.Message
		}
		if e, ok := effect.(E); ok {
			found = append(found, e)
		}
	}
	return found
}

func receipt(region roster.Region, staged bool) *message.Receipt {
	return &message.Receipt{
		Write:   message.Write{Slot: bid.Key.Slot, ID: bid.ID, Staged: staged},
		Receipt: register.Receipt{Region: region},
	}
}

func regionsOf(holders placement.Placement) (regions []roster.Region) {
	for _, group := range holders {
		regions = append(regions, members.RegionOf(group[0]))
	}
	return regions
}

func TestVotersThatAreBehindAreSparedOrElseRaced(t *testing.T) {
	choose := func(lack message.Abilities, behind ...roster.RelayID) (holders placement.Placement) {
		r := newRelay(0)
		r.behind, r.lack = behind, lack
		r.step(time.Second, func() { holders = r.Choose(3) })
		return holders
	}
	usual := choose(0)
	assert.Equal(t, []roster.Region{0, 1, 2}, regionsOf(usual))
	assert.Len(t, usual.Relays(), 6)
	for _, lack := range []message.Abilities{message.Prompt, message.PromptDisk} {
		spared := choose(lack, usual[1][0])
		assert.NotContains(t, spared.Relays(), usual[1][0])
		assert.Equal(t, []roster.Region{0, 1, 2}, regionsOf(spared))
	}
	assert.Equal(t, usual, choose(message.Prompt, usual[1]...), "new holders would need every piece again")
	assert.Equal(t, []roster.Region{0, 1, 2, 3}, regionsOf(choose(message.PromptDisk, 3, 4)))
	assert.Equal(t, []roster.Region{0, 1, 2}, regionsOf(choose(message.PromptDisk, 3, 4, 6, 7, 9, 10)), "more copies would only slow them further")
}

func TestBidsGoToASpareRegionIfThereIsRoom(t *testing.T) {
	for crowded, regions := range map[bool]int{false: 4, true: 3} {
		for _, word := range []message.Message{&message.Grant{Pace: message.Pace{Crowded: crowded}}, &message.Loan{Pace: message.Pace{Crowded: crowded}}} {
			r := newRelay(0)
			r.hear(time.Second, 1, word)
			assert.Len(t, r.Choose(3), regions, "%+v", word)
		}
	}
}

func TestBidsGoToEachRegionThatGetsThemEverywhereSooner(t *testing.T) {
	choose := func(bytesPerSecond int, roundTrips [5][5]int) []roster.Region {
		r := newRelay(0)
		r.pace.Crowded, r.bytesPerSecond, r.paths = false, bytesPerSecond, make([][]message.Path, len(roundTrips))
		for from := range roundTrips {
			for _, roundTrip := range roundTrips[from] {
				r.paths[from] = append(r.paths[from], message.Path{RoundTrip: time.Duration(roundTrip) * ms})
			}
		}
		r.step(time.Second, func() {})
		return regionsOf(r.Choose(3))
	}
	central := [5][5]int{{0, 65, 70, 110, 150}, {65, 0, 125, 160, 100}, {70, 125, 0, 40, 175}, {110, 160, 40, 0, 180}, {150, 100, 175, 180, 0}}
	assert.Equal(t, []roster.Region{0, 1, 2, 3, 4}, choose(120e6, central))
	assert.Equal(t, []roster.Region{0, 3, 1, 2}, choose(5e6, central), "a copy would cost more than it saves, so there is only the spare")
	outlying := [5][5]int{{0, 40, 110, 160, 180}, {40, 0, 70, 125, 175}, {110, 70, 0, 65, 150}, {160, 125, 65, 0, 100}, {180, 175, 150, 100, 0}}
	assert.Equal(t, []roster.Region{0, 1, 2, 4}, choose(120e6, outlying))
}

func TestARegionThatHasGoneQuietIsRaced(t *testing.T) {
	r := newRelay(0)
	r.quiet = 2
	r.step(time.Second, func() { assert.Equal(t, []roster.Region{0, 1, 2, 3}, regionsOf(r.Choose(3))) })
}

func TestABidBecomesVisibleAtItsDateInWhateverOrderItsFactsComeAndFromWhicheverEntry(t *testing.T) {
	valid := &message.Valid{Bid: *bid, Date: message.Date{At: 1100, To: 0b111}}
	facts := []message.Message{valid, receipt(0, false), receipt(3, false), receipt(2, false)}
	facts[2].(*message.Receipt).Write.Entry = 9
	for first := range facts {
		r := newRelay(4)
		var effects []host.Effect
		for _, fact := range slices.Concat(facts[first:], facts[:first]) {
			require.Empty(t, r.visibleAt, "it needs them all")
			effects = r.hear(time.Second, 0, fact)
		}
		assert.Equal(t, []time.Duration{1100 * ms}, r.visibleAt)
		assert.Len(t, effectsOf[*message.Vote](effects), 1)
	}
}

func TestADatesSlackFollowsHowLongCopiesTake(t *testing.T) {
	r, now := newRelay(0), time.Second
	launch := func(took time.Duration) (slack time.Duration) {
		next := *bid
		next.ID[1], now = byte(now/time.Second), now+time.Second
		valid := effectsOf[*message.Valid](r.step(now, func() { r.Start(9, Upload{Bid: &next}, r.Choose(3)) }))[0]
		for _, region := range []roster.Region{1, 2} {
			m := receipt(region, false)
			m.Write.ID = next.ID
			r.hear(now+r.Peers.RoundTrip(region)+took, 3, m)
		}
		return valid.Date.At.Time() - now - r.Peers.Floor(1, 0b111, now) - ms
	}
	first := launch(100 * ms)
	assert.Equal(t, first, launch(100*ms), "one slow bid changes nothing")
	launch(100 * ms)
	launch(100 * ms)
	assert.Equal(t, first, launch(100*ms), "a third of the copies were quick")
	for range 5 {
		assert.Equal(t, 100*ms, launch(time.Second/2))
	}
	assert.Equal(t, maxSlack, launch(0))
	now += r.SlotDuration
	assert.Equal(t, first, launch(0))
}

func TestStagedCopiesAndVotesAreNotEnoughToAcknowledge(t *testing.T) {
	r := newRelay(0)
	valid := effectsOf[*message.Valid](r.step(time.Second, func() { r.Start(9, upload, r.Choose(3)) }))[0]
	var effects []host.Effect
	for _, voter := range members.AllVoters() {
		effects = append(effects, r.hear(time.Second, voter, receipt(members.RegionOf(voter), true))...)
		effects = append(effects, r.hear(time.Second, voter, &message.Vote{Asked: valid.Asked, ID: bid.ID})...)
	}
	effects = append(effects, r.hear(time.Second, 0, receipt(0, false))...)
	effects = append(effects, r.hear(time.Second, 3, receipt(1, false))...)
	require.Empty(t, effectsOf[host.Answer](effects))
	require.Empty(t, r.visibleAt, "nor to serve")
	assert.Equal(t, []host.Answer{{Request: 9, Bid: bid}}, effectsOf[host.Answer](r.hear(time.Second, 6, receipt(2, false))))
}

func TestOnlyRelaysThatHaveNoPartInATransferTakeItAsDone(t *testing.T) {
	entry := newRelay(0)
	effects := entry.step(time.Second, func() { entry.Start(9, upload, placement.Placement{{1, 2}, {3, 4}, {6, 7}}) })
	valid := effectsOf[*message.Valid](effects)[0]
	assert.Empty(t, effectsOf[Placed](effects), "the entry relay has yet to send it")
	assert.Empty(t, effectsOf[Placed](newRelay(3).hear(time.Second, 0, valid)), "a holder may have to forward it")
	assert.Len(t, effectsOf[Placed](newRelay(5).hear(time.Second, 0, valid)), 1)
}

func TestARetryGoesToEveryRegionWithNoReceipt(t *testing.T) {
	r := newRelay(0)
	r.step(time.Second, func() { r.Start(9, upload, r.Choose(3)) })
	r.hear(time.Second, 0, receipt(0, false))
	require.Empty(t, r.step(time.Second+40*ms+retrySlack, r.Tick))
	var regions []roster.Region
	for _, send := range effectsOf[host.SendPayload](r.step(time.Second+41*ms+retrySlack, r.Tick)) {
		regions = append(regions, regionsOf(send.To)...)
	}
	assert.Equal(t, []roster.Region{1, 2, 3, 4}, regions)
}

func TestACoordinatorCountsEachVoterOnceAndRacesOneThatIsLate(t *testing.T) {
	r, write := newRelay(3), message.Write{Slot: bid.Key.Slot, ID: bid.ID}
	job := effectsOf[Persist](r.step(time.Second, func() { r.OnCopy(&message.Copy{Holders: placement.Placement{{3, 4}}}, bid) }))[0]
	require.Empty(t, r.step(time.Second, func() { r.Persisted(job, true) }))
	require.Empty(t, r.hear(time.Second, 3, &message.Persisted{Write: write, Synced: true}))
	require.Empty(t, r.hear(time.Second, 9, &message.Persisted{Write: write, Synced: true}), "that is another region's")

	raced := effectsOf[host.SendPayload](r.step(time.Second+holderSlack, r.Tick))
	require.Len(t, raced, 1)
	assert.Equal(t, placement.At(5), raced[0].To)
	receipts := effectsOf[*message.Receipt](r.hear(time.Second+holderSlack, 5, &message.Persisted{Write: write, Synced: true}))
	require.Len(t, receipts, 1)
	assert.Equal(t, []roster.RelayID{3, 5}, receipts[0].Receipt.Holders)
}

func TestAHolderMayReportBeforeItsCoordinatorHasTheCopy(t *testing.T) {
	r := newRelay(3)
	r.hear(time.Second, 4, &message.Persisted{Write: message.Write{Slot: bid.Key.Slot, ID: bid.ID}, Synced: true})
	job := effectsOf[Persist](r.step(time.Second, func() { r.OnCopy(&message.Copy{Holders: placement.Placement{{3, 4}}}, bid) }))[0]
	assert.Len(t, effectsOf[*message.Receipt](r.step(time.Second, func() { r.Persisted(job, true) })), 1)
}

func TestAReceiptTellsOfItsBidsDate(t *testing.T) {
	r, date := newRelay(3), message.Date{At: 1100, To: 0b111}
	r.step(time.Second, func() {
		r.OnCopy(&message.Copy{Holders: placement.Placement{{3, 4}}, Date: &date}, bid)
		r.Persisted(Persist{Bid: bid}, true)
	})
	effects := r.hear(time.Second, 4, &message.Persisted{Write: message.Write{Slot: bid.Key.Slot, ID: bid.ID}, Synced: true})
	far := newRelay(12)
	far.hear(time.Second, 3, effectsOf[*message.Receipt](effects)[0])
	assert.Equal(t, &date, far.stamps.DateOf(bid.ID))
}

func TestALargeBidIsNotSentAgainWhileQueuesExplainItsDelay(t *testing.T) {
	storedAtHome := true
	retriedAfter := func(late time.Duration, bytes int) time.Duration {
		r := newRelay(0)
		for range 1000 {
			r.Peers.Woke(time.Second, time.Second-late)
		}
		r.step(time.Second, func() { r.Start(1, Upload{Bid: bid, NewBytes: bytes}, r.Choose(3)) })
		if storedAtHome {
			r.hear(time.Second, 1, &message.Receipt{Write: message.Write{Slot: 3, ID: bid.ID}})
		}
		for after := ms; ; after += ms {
			if r.step(time.Second+after, r.tickReplications); r.Counts.Retries > 0 {
				return after
			}
		}
	}
	assert.Less(t, retriedAfter(0, 3_000_000), 500*ms)
	assert.Equal(t, retriedAfter(0, 1000), retriedAfter(5*ms, 1000))
	assert.InDelta(t, slowBid, retriedAfter(5*ms, 3_000_000), float64(2*retrySlack))
	storedAtHome = false
	assert.InDelta(t, slowBid, retriedAfter(0, 3_000_000), float64(2*retrySlack))
}

func TestASecondFailureSendsNothingToDisksThatAreKnownToFail(t *testing.T) {
	r := newRelay(0)
	r.step(time.Second, func() { r.Start(9, upload, r.Choose(3)) })
	fail := func(at time.Duration, voters ...roster.RelayID) (regions []roster.Region) {
		r.behind, r.lack = append(r.behind, voters...), message.Holds
		for _, send := range effectsOf[host.SendPayload](r.step(at, r.Tick)) {
			regions = append(regions, regionsOf(send.To)...)
		}
		return regions
	}
	assert.Equal(t, []roster.Region{3, 4}, fail(time.Second+10*ms, 3, 4, 5))
	assert.Empty(t, fail(time.Second+20*ms, 6, 7, 8))
	assert.Len(t, fail(2*time.Second), 5, "their neighbours may only be cut off")
}

package slots

import (
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tollgate-relay/tollgate/internal/chain/eth"
	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/ops/status"
	"github.com/tollgate-relay/tollgate/internal/ops/survey"
)

const slot = 100

var (
	network     = &eth.Network{GenesisTime: time.Unix(1e9, 0), SlotDuration: 12 * time.Second, SlotsPerEpoch: 32, Schedule: eth.Schedule{Forks: map[eth.Fork]eth.Activation{eth.Fulu: {}}}}
	key         = auction.Key{Slot: slot, Parent: auction.Hash{1}}
	ours        = bidFor(7)
	unavailable = auction.Refuse(auction.Unavailable, "no quorum")
	tooLate     = auction.Refuse(auction.TooLate, "a third of the slot has passed")
)

func bidFor(wei uint64) *auction.Bid {
	return &auction.Bid{Key: key, Rank: auction.Rank{Value: auction.Wei(wei), BlockHash: auction.Hash{byte(wei), byte(wei >> 8), 2}}}
}

// relay is a recorder whose clock the test sets.
type relay struct {
	*Recorder
	now time.Time
	// sale is what its ledger has for the slot.
	sale *Winner
}

func newRelay() *relay {
	r := &relay{now: network.GenesisTime}
	r.restart()
	r.now = network.SlotStart(slot)
	r.Opened(auction.Opening{Key: key})
	return r
}

func (r *relay) restart() { r.Recorder = NewRecorder(network, func() time.Time { return r.now }) }
func (r *relay) serves()  { r.HeaderAnswered(context.Background(), slot, ours.Rank, nil) }
func (r *relay) getsBlock(block auction.Hash, err error) {
	r.BlockAnswered(context.Background(), slot, block, true, err)
}
func (r *relay) nextBuildsOn(parent auction.Hash) {
	r.Opened(auction.Opening{Key: auction.Key{Slot: slot + 1, Parent: parent}})
}

// from returns the context of a request from an address.
func from(address, agent string) (ctx context.Context) {
	request := httptest.NewRequest(http.MethodGet, "/eth/v1/builder/header", nil)
	request.RemoteAddr, request.Header["User-Agent"] = address+":1", []string{agent}
	NoteCallers(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) { ctx = r.Context() })).ServeHTTP(nil, request)
	return ctx
}

// tell passes the records through JSON, as a survey does.
func tell(t *testing.T, relays ...*relay) Story {
	t.Helper()
	var replies []survey.Reply[[]Record]
	for i, r := range relays {
		text, err := json.Marshal(r.Summaries(Span{slot, 1}))
		require.NoError(t, err)
		reply := survey.Reply[[]Record]{Relay: string(rune('a' + i))}
		require.NoError(t, json.Unmarshal(text, &reply.Answer))
		replies = append(replies, reply)
	}
	relays[0].now = network.SlotStart(slot + 1)
	return relays[0].story(slot, relays[0].sale, replies)
}

func TestAPledgedBidLeadsFromBeforeItPassed(t *testing.T) {
	r := newRelay()
	r.Leading(ours.AsPledged(true))
	r.now = r.now.Add(time.Second)
	r.Leading(ours)
	require.Equal(t, []Leader{{Bid: bidOf(key, ours.Rank)}}, r.Details(Span{slot, 1})[0].Leaders)

	r.Leading(bidFor(8).AsPledged(true))
	r.Leading(ours)
	require.Contains(t, fmt.Sprint(new(tell(t, r)).bidItems()[1]), "became the best at "+moment(0)+" at a")
}

func TestABidThatWasReplacedIsNotTheBest(t *testing.T) {
	r, lowered := newRelay(), bidFor(12)
	r.Leading(bidFor(40))
	r.Leading(lowered)
	best, _ := r.Details(Span{slot, 1})[0].Best()
	require.Equal(t, bidOf(key, lowered.Rank), best)
	require.Equal(t, best, tell(t, r).Winner.Bid)
}

func TestWhatBecameOfASlot(t *testing.T) {
	block, foreign := ours.Rank.BlockHash, auction.Hash{9}
	for name, c := range map[string]struct {
		play    func(a, b *relay)
		outcome Outcome
		cause   string
	}{
		"nobody asks":          {func(a, _ *relay) { a.nextBuildsOn(key.Parent) }, Unsold, "nobody asked"},
		"no bid":               {func(a, _ *relay) { a.HeaderAnswered(t.Context(), slot, auction.Rank{}, nil) }, Unsold, "no bid"},
		"asked too late":       {func(a, _ *relay) { a.HeaderAnswered(t.Context(), slot, auction.Rank{}, tooLate) }, Refused, "the proposer was late"},
		"another relay serves": {func(a, b *relay) { a.HeaderAnswered(t.Context(), slot, auction.Rank{}, unavailable); b.serves() }, Unsold, "b served"},
		"never signed":         {func(a, b *relay) { a.serves(); b.nextBuildsOn(key.Parent) }, Empty, "the chain has no block"},
		"another relay's block, with a voter down": {func(a, _ *relay) { a.serves(); a.getsBlock(foreign, unavailable) }, Unsold, "from elsewhere"},
		"a forged block": {func(a, _ *relay) { a.serves(); a.BlockAnswered(t.Context(), slot, block, false, unavailable) }, Unsold, "no signed block"},
		"one relay fails and another publishes": {func(a, b *relay) {
			a.getsBlock(block, unavailable)
			b.Published(ours, 0, auction.Broadcast, "")
		}, Delivered, "b published"},
		"it fails here, and reaches the chain": {func(a, _ *relay) { a.getsBlock(block, unavailable); a.nextBuildsOn(block) }, Delivered, "on the chain"},
		"signed too late":                      {func(_, b *relay) { b.getsBlock(block, tooLate) }, Missed, "the proposer was late: the signed block reached b"},
		"no beacon node takes it": {func(a, b *relay) {
			a.getsBlock(block, unavailable)
			b.Published(ours, 0, auction.Unreachable, "connection refused")
		}, Missed, "b could not publish it: connection refused"},
		"published and orphaned": {func(a, _ *relay) {
			a.getsBlock(block, nil)
			a.nextBuildsOn(block)
			a.nextBuildsOn(key.Parent)
			a.Observe(auction.FeedView{Words: []auction.Word{{Key: auction.Key{Slot: slot + 1, Parent: block}, Stance: auction.Orphaned}}})
		}, Missed, "did not build on it"},
		"published after the next auction opened": {func(a, _ *relay) { a.nextBuildsOn(key.Parent); a.getsBlock(block, nil); a.nextBuildsOn(block) }, Delivered, "a told"},
	} {
		t.Run(name, func(t *testing.T) {
			a, b := newRelay(), newRelay()
			a.Leading(ours)
			c.play(a, b)
			story := tell(t, a, b)
			require.Equal(t, c.outcome, story.Outcome, story.Cause)
			require.Contains(t, story.Cause, c.cause)
			require.NoError(t, story.Write(new(strings.Builder)))
		})
	}
}

func TestAFaultThatKeptEveryBidOutIsNamed(t *testing.T) {
	a, b := newRelay(), newRelay()
	a.HeaderAnswered(t.Context(), slot, auction.Rank{}, nil)
	b.Troubled(slot, status.Health{{Check: "too_few_disks", Detail: "disks are full", Stops: []status.Job{status.TakeBids}}})
	require.Equal(t, Unsold, tell(t, a, b).Outcome, "nobody bid")

	b.BidAnswered(key, ours.Rank, unavailable)
	story := tell(t, a, b)
	require.Equal(t, Refused, story.Outcome)
	require.Equal(t, "every bid was refused: disks are full (too_few_disks at b)", story.Cause)

	a.Leading(ours)
	require.Equal(t, Unsold, tell(t, a, b).Outcome, "another relay took a bid")
}

func TestAReorgThatIsUndoneLeavesNoMark(t *testing.T) {
	r := newRelay()
	abandoned := func(view auction.FeedView) int {
		r.Observe(view)
		return r.Details(Span{slot, 1})[0].Abandoned()
	}
	openings := []auction.Opening{{Key: key}}
	require.Equal(t, 1, abandoned(auction.FeedView{Openings: openings, Words: []auction.Word{{Key: key, Stance: auction.Orphaned}}}))
	require.Equal(t, 0, abandoned(auction.FeedView{Openings: openings}))
}

func TestOnlyTheOddBeaconNodeIsBlamed(t *testing.T) {
	fork := auction.Key{Slot: slot, Parent: auction.Hash{3}}
	var replies []survey.Reply[[]Record]
	for _, view := range []struct {
		key   auction.Key
		after time.Duration
	}{{key, 0}, {key, time.Second}, {key, 3 * time.Second}, {fork, 0}} {
		r := newRelay()
		r.Opened(auction.Opening{Key: fork})
		r.now = r.now.Add(view.after)
		r.Observe(auction.FeedView{Openings: []auction.Opening{{Key: view.key}}})
		replies = append(replies, survey.Reply[[]Record]{Answer: new(r.Summaries(Span{slot, 1}))})
	}
	for i, want := range []string{"^$", "^$", "3000 ms after", "on another fork"} {
		require.Regexp(t, want, (*replies[i].Answer)[0].beaconFault(2000, func() []survey.Reply[[]Record] { return replies }))
	}
}

// Which requests are kept depends on how long each took, so the clock stands still.
func TestAFloodLeavesASmallRecordWithWhatMatters(t *testing.T) { synctest.Test(t, testFlood) }

func testFlood(t *testing.T) {
	r := newRelay()
	r.Reached(key, ours.Rank, "granted", time.Millisecond)
	r.BidAnswered(key, ours.Rank, nil)
	for i := range uint64(5000) {
		bid := bidFor(1000 + i)
		r.Leading(bid)
		r.Reached(key, bid.Rank, "granted", 0)
		r.BidAnswered(key, bid.Rank, auction.Refuse(auction.BadPayload, "%s", strings.Repeat("\x1b", 9000)))
		r.HeaderAnswered(from("10.0.0.9", fmt.Sprint("poller", i)), slot, bid.Rank, nil)
		r.HeaderAnswered(t.Context(), slot+Kept, bid.Rank, nil)
	}
	r.HeaderAnswered(from("192.0.2.77", "mev-boost"), slot, ours.Rank, nil)
	require.Len(t, r.Details(Span{slot, 1})[0].Leaders, maxLeaders)

	story := tell(t, r)
	text, err := json.Marshal(story)
	require.NoError(t, err)
	require.Less(t, len(text), 12_000)
	require.NotContains(t, string(text), "192.0.2.77")
	require.NotContains(t, string(text), `\u001b`)
	record := story.Witnesses[0]
	require.Equal(t, "192.0.2.0/24 mev-boost", record.Headers[len(record.Headers)-1].Caller.String())
	require.Equal(t, Wei(ours.Rank.Value), record.Entries[0].Value, "a saved bid outlasts any number of higher claims")
	require.Equal(t, Wei(auction.Wei(5999)), record.Leaders[len(record.Leaders)-1].Value)
	require.Equal(t, 5000, record.Refusals[0].Count)

	for next := range auction.Slot(Kept + 1) {
		if next == detailed+1 {
			require.Len(t, r.Details(Span{slot, 1})[0].Leaders, keptLeaders+8, "the last few, and those that were served")
		}
		r.now = network.SlotStart(slot + next)
		r.Opened(auction.Opening{Key: auction.Key{Slot: slot + next}})
	}
	require.Empty(t, r.Details(Span{slot, 1}))
}

// BenchmarkOutbid is the cost that recording adds to most bids.
func BenchmarkOutbid(b *testing.B) {
	r := NewRecorder(&eth.Network{GenesisTime: time.Now().Add(-slot * time.Hour), SlotDuration: time.Hour}, time.Now)
	for wei := range uint64(maxItems) {
		r.Reached(key, bidFor(100+wei).Rank, "granted", 0)
	}
	outbid := auction.Refuse(auction.Outbid, "a better bid is stored")
	b.ReportAllocs()
	for b.Loop() {
		r.BidAnswered(key, ours.Rank, outbid)
	}
}

func TestADeliveryIsToldThoughItsPublisherHasForgotten(t *testing.T) {
	bystander, restarted := newRelay(), newRelay()
	restarted.restart()
	for r, outcome := range map[*relay]Outcome{bystander: Delivered, restarted: Unknown} {
		r.now, r.sale = network.SlotStart(slot+1), &Winner{Bid: bidOf(key, ours.Rank), Signed: true}
		story := tell(t, r)
		require.Equal(t, outcome, story.Outcome)
		require.Contains(t, story.Cause, "published")
		require.Equal(t, r.sale, story.Winner)
	}

	bystander.nextBuildsOn(key.Parent)
	require.Equal(t, Missed, tell(t, bystander).Outcome)
}

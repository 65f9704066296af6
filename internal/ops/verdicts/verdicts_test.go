package verdicts

import (
	"encoding/json"
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tollgate-relay/tollgate/internal/chain/eth"
	"github.com/tollgate-relay/tollgate/internal/chain/eth/ethtest"
	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/ingest/stream"
	"github.com/tollgate-relay/tollgate/internal/ops/survey"
)

const slot, home = 100, "192.0.2.1"

var (
	network     = &eth.Network{GenesisTime: time.Unix(1e9, 0), SlotDuration: time.Hour}
	key         = auction.Key{Slot: slot, Parent: auction.Hash{1}, Attributes: auction.Hash{1}}
	ours, rival = ethtest.Builder(0), ethtest.Builder(1)
	outbid      = auction.Refuse(auction.Outbid, "a better bid is already stored")
)

// relay is a book whose clock the test sets.
type relay struct {
	*Book
	now    time.Time
	secret bool
}

func newRelay() *relay {
	r := &relay{now: network.SlotStart(slot)}
	r.restart()
	r.started = r.started.Add(-50 * network.SlotDuration)
	r.Opened(key, auction.Hash{7})
	return r
}

func (r *relay) restart() { r.Book = NewBook(network, func() time.Time { return r.now }) }

func trace(builder *eth.SecretKey, wei uint64) *eth.SignedTrace {
	return new(eth.SignedTrace{Slot: slot, Parent: key.Parent, BlockHash: auction.Hash(auction.Wei(wei)), Value: auction.Wei(wei)}.Signed(network, builder))
}

func (r *relay) answers(bid Bid, err error) {
	r.Arrived(bid.Trace)
	r.Answered(bid, 30*time.Millisecond, err)
}

func streamed(t *eth.SignedTrace) Bid {
	return Bid{Trace: t, Sender: home, Listed: true, Authenticated: true}
}

func posted(t *eth.SignedTrace, sender string) Bid {
	return Bid{Trace: t, Sender: sender, Listed: true}
}

// lookUp passes the answers through JSON, as a survey does. A nil relay is down.
func lookUp(t *testing.T, bid *eth.SignedTrace, relays ...*relay) *stream.Verdicts {
	t.Helper()
	replies := make([]survey.Reply[stream.Verdicts], len(relays))
	for i, r := range relays {
		if replies[i].Relay = string(rune('a' + i)); r != nil {
			text, err := json.Marshal(r.find(question{refOf(bid), home}, func(auction.Key) bool { return !r.secret }))
			require.NoError(t, errors.Join(err, json.Unmarshal(text, &replies[i].Answer)))
		}
	}
	return join(replies)
}

func TestAVerdictHasItsTimesAndTheFirstBidThatBeatIt(t *testing.T) {
	r, led, beaten := newRelay(), trace(ours, 5), trace(ours, 7)
	start := r.now.UnixMilli()
	r.answers(streamed(led), nil)
	r.answers(posted(beaten, home), outbid)
	for _, bid := range []*eth.SignedTrace{trace(rival, 4), led, trace(rival, 6), led, trace(rival, 8)} {
		r.now = r.now.Add(time.Millisecond)
		r.Leading(&auction.Bid{Key: key, Rank: bid.Rank()})
	}
	found := lookUp(t, led, newRelay(), r)
	require.Empty(t, found.Gaps)
	require.Equal(t, []stream.Verdict{{
		Relay: "b", Trace: found.Bids[0].Trace, Code: stream.Saved, ReceivedAt: start - 30, AnsweredAt: start,
		Ranked: true, BestAt: start + 2, BeatenBy: rivalOf(key, trace(rival, 6).Rank(), start+3),
	}}, found.Bids)
	lost := lookUp(t, beaten, r).Bids[0]
	require.Equal(t, []any{auction.Outbid, "7", "8", int64(0)}, []any{lost.Code, lost.Trace.Value, lost.BeatenBy.Value, lost.BestAt})

	r.secret = true
	require.Nil(t, lookUp(t, beaten, r).Bids[0].BeatenBy, "the top-bid feed withholds this auction")
	theirs := *led
	theirs.Builder = rival.Public()
	require.Equal(t, lookUp(t, trace(rival, 99), r), lookUp(t, &theirs, r), "a rival cannot tell that the block was bid")
}

func TestABidIsComparedOnlyWithThoseOnItsOwnRoot(t *testing.T) {
	r, other, bid := newRelay(), auction.Key{Slot: slot, Parent: key.Parent, Attributes: auction.Hash{2}}, streamed(trace(ours, 5))
	r.Opened(other, auction.Hash{8})
	r.Leading(&auction.Bid{Key: key, Rank: trace(rival, 6).Rank()})
	r.Leading(&auction.Bid{Key: other, Rank: trace(rival, 9).Rank()})
	r.answers(bid, outbid)
	bid.ParentRoot, r.now = auction.Hash{8}, r.now.Add(time.Second)
	r.answers(bid, outbid)
	found := lookUp(t, bid.Trace, r).Bids
	require.False(t, found[0].Ranked)
	require.Equal(t, "9", found[1].BeatenBy.Value)
}

func TestAStrangerNeitherPlantsNorDisplacesAVerdict(t *testing.T) {
	r, saved, onStream, before, after := newRelay(), trace(ours, 1), trace(ours, 2), trace(ours, 3), trace(ours, 4)
	r.answers(posted(before, home), outbid) // from an address that is not known yet
	r.answers(posted(saved, home), nil)
	r.answers(streamed(onStream), outbid)
	r.now = r.now.Add(time.Millisecond)
	forged := *before
	forged.BlockHash[0]++
	r.answers(posted(&forged, home), outbid)
	for i := range maxProven + chunkSize {
		stranger := fmt.Sprint("stranger ", i%100)
		r.answers(posted(&forged, stranger), outbid)
		r.answers(posted(before, stranger), auction.Refuse(auction.BadPayload, "a replay"))
		r.answers(posted(saved, stranger), nil)
	}
	r.answers(posted(after, home), outbid)

	for _, bid := range []*eth.SignedTrace{saved, onStream, before, after} {
		found := lookUp(t, bid, r).Bids
		require.Len(t, found, 1, bid.Value)
		require.NotEqual(t, auction.BadPayload, found[0].Code)
	}
	require.Len(t, lookUp(t, before, r).Unattributed, maxChecked)
	planted := lookUp(t, &forged, r)
	require.Empty(t, append(planted.Bids, planted.Unattributed...))
	require.Len(t, r.pages[slot%claimSlots].claims, strangerQuota.all/chunkSize+1)
}

func TestABusyBuilderDisplacesOnlyItsOwnVerdicts(t *testing.T) {
	r, quiet, first, busy := newRelay(), trace(ours, 1), trace(rival, 2), trace(rival, 3)
	r.answers(streamed(quiet), outbid)
	r.answers(streamed(first), outbid)
	for range 2 * maxProven {
		r.answers(streamed(busy), outbid)
	}
	require.Len(t, lookUp(t, quiet, r).Bids, 1)
	require.Equal(t, []stream.Gap{{Relay: "a", Reason: agedOut}}, lookUp(t, first, r).Gaps)
	require.Len(t, lookUp(t, busy, r).Bids, maxFound)
	require.Len(t, r.accounts[busy.Builder].proven, maxProven/chunkSize-1)
}

func TestABidIsDeniedOnlyIfEveryRelayKnows(t *testing.T) {
	bid, other := trace(ours, 5), trace(ours, 6)
	for reason, lose := range map[string]func(*relay){
		noAnswer:  nil,
		inFlight:  func(r *relay) { r.Arrived(bid) },
		restarted: func(r *relay) { r.answers(streamed(bid), nil); r.restart() },
		notKept:   func(r *relay) { r.answers(Bid{Trace: bid, Authenticated: true}, outbid) },
		agedOut: func(r *relay) {
			r.answers(posted(bid, home), outbid)
			r.now = network.SlotStart(slot + claimSlots)
			r.answers(posted(other, home), outbid)
		},
		unsigned: func(r *relay) {
			signedLast := *bid
			signedLast.Signature = eth.Signature{}
			r.answers(posted(&signedLast, home), outbid)
		},
		tooMany: func(r *relay) {
			forged := *bid
			forged.GasUsed++
			for range maxChecked {
				r.answers(posted(&forged, home), outbid)
			}
			r.now = r.now.Add(time.Second)
			r.answers(posted(bid, home), outbid)
		},
	} {
		var entry *relay
		if lose != nil {
			entry = newRelay()
			lose(entry)
		}
		found := lookUp(t, bid, newRelay(), entry)
		require.Empty(t, found.Bids, reason)
		require.Equal(t, []stream.Gap{{Relay: "b", Reason: reason}}, found.Gaps)
		require.ErrorContains(t, whyNone(found.Gaps), "at b, "+wordsFor[reason])
		require.NotEqual(t, auction.UnknownBid, refusalOf(whyNone(found.Gaps)).Code)
	}
	require.Equal(t, auction.UnknownBid, refusalOf(whyNone(lookUp(t, bid, newRelay(), newRelay()).Gaps)).Code)
}

// BenchmarkABid is all that a full book adds to a bid of one of 300 builders.
func BenchmarkABid(b *testing.B) {
	book, bid := NewBook(network, time.Now), streamed(trace(ours, 1))
	var sent int
	send := func() {
		sent++
		bid.Trace.Builder[0], bid.Trace.Builder[1] = byte(sent%300), byte(sent%300>>8)
		bid.Trace.BlockHash = auction.Hash(auction.Wei(uint64(sent)))
		book.Arrived(bid.Trace)
		book.Answered(bid, 0, outbid)
	}
	for range 2 * maxProven {
		send()
	}
	b.ReportAllocs()
	for b.Loop() {
		send()
	}
}

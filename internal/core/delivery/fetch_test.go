package delivery

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/core/delivery/locate"
	"github.com/tollgate-relay/tollgate/internal/core/host"
	"github.com/tollgate-relay/tollgate/internal/core/level"
	"github.com/tollgate-relay/tollgate/internal/core/message"
	"github.com/tollgate-relay/tollgate/internal/core/roster"
)

func (b *bench) confirm(holders ...roster.RelayID) {
	reply := &message.Located{Locate: *sent[*message.Locate](b)[0], OnDisk: []auction.Bid{*bidOf(1)}}
	for _, id := range holders {
		b.step(func() { b.Receive(host.Direct(id), reply) })
	}
}

func (b *bench) fetchedFrom() (asked []roster.RelayID) {
	for _, send := range emitted[host.Send](b) {
		if _, ok := send.Message.(*message.Fetch); ok {
			asked = append(asked, send.To...)
		}
	}
	return asked
}

func TestASilentHoldersRegionWaitsItsTurn(t *testing.T) {
	b := newBench()
	b.step(func() { b.Deliver(1, SignedBlock{Key: key}, true, 0) })
	b.confirm(3, 4, 5, 6, 7)
	b.runFor(b.Patience(host.Direct(3)))
	require.Equal(t, []roster.RelayID{3, 6}, b.fetchedFrom())
}

func TestAHolderThatStillConfirmsItsCopyGoesFirst(t *testing.T) {
	b := newBench()
	b.step(func() { b.Deliver(1, SignedBlock{Key: key}, true, 0) })
	b.confirm(3, 4, 5)
	b.runFor(locate.Retry)
	b.confirm(5)
	b.runFor(locate.FetchSlack)
	require.Equal(t, []roster.RelayID{3, 5}, b.fetchedFrom())
}

func TestAPayloadThatHasLeftMemoryIsFetchedAgain(t *testing.T) {
	b := newBench()
	job := b.claimAndFetch(bidOf(1))
	b.effects = nil
	b.step(func() { b.Published(job, auction.NoPayload, "") })
	b.runFor(ms)
	require.Len(t, sent[*message.Fetch](b), 1)
	b.step(func() { b.ReceivePayload(host.Direct(0), &message.Fetched{}, bidOf(1)) })
	require.Len(t, emitted[Publish](b), 1)
}

func TestAHolderWhoseCopyIsNoLongerWantedIsNotAsked(t *testing.T) {
	b := newBench()
	b.step(func() { b.Deliver(1, SignedBlock{Key: key}, true, 0) })
	staged := &message.Located{Locate: *sent[*message.Locate](b)[0], Staged: []auction.Bid{*wrongBody()}}
	for _, id := range []roster.RelayID{3, 4} {
		b.step(func() { b.Receive(host.Direct(id), staged) })
	}
	b.confirm(6) // the valid body, further away
	b.runFor(3 * b.Patience(host.Direct(6)))
	require.Equal(t, roster.RelayID(3), b.fetchedFrom()[0])
	require.Contains(t, b.fetchedFrom(), roster.RelayID(6))
	require.NotContains(t, b.fetchedFrom(), roster.RelayID(4))
}

func TestNoOtherHolderIsAskedWhileOneSendsALargePayload(t *testing.T) {
	b := newBench()
	b.hears(message.Answers, message.Answers, message.Answers)
	b.step(func() { b.Deliver(1, SignedBlock{Key: key}, true, 0) })
	b.confirm(3, 4, 5, 6, 7)
	b.step(func() { b.Receive(host.Direct(3), &message.Sending{Ref: bidOf(1).Ref(), Takes: 200 * ms}) })
	b.runFor(250*ms + locate.FetchSlack - ms)
	require.Len(t, b.fetchedFrom(), 1)
	b.runFor(ms)
	require.Len(t, b.fetchedFrom(), 2, "the holder may have failed")
}

func TestAHolderSaysHowLongItsQueueOfLargePayloadsTakes(t *testing.T) {
	b := newBench()
	b.Level = level.Facts
	for _, takes := range []time.Duration{10 * ms, 300 * ms, 300 * ms} {
		b.step(func() { b.Leaving(host.Direct(1), bidOf(1).Ref(), takes) })
	}
	require.Equal(t, []*message.Sending{{Ref: bidOf(1).Ref(), Takes: 310 * ms}, {Ref: bidOf(1).Ref(), Takes: 610 * ms}}, sent[*message.Sending](b))
}

func TestAnAnswerWithNoPayloadWaitsForNone(t *testing.T) {
	for _, reveal := range []bool{false, true} {
		b := newBench()
		b.step(func() { b.Deliver(1, onChain, reveal, 0) })
		b.confirm(3)
		b.step(func() {
			b.Receive(host.Direct(3), &message.Published{Slot: key.Slot, Root: onChain.Root, Verdict: auction.Relayed})
		})
		require.Equal(t, reveal, len(emitted[host.Answer](b)) == 0)
	}
}

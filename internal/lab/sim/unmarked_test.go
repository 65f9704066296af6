package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tollgate-relay/tollgate/internal/core/headers"
)

// passUnheard has a bid staged, and its relay's messages lost from just before its verdict.
func (s story) passUnheard(b *bid) {
	entry := s.voters(usEast)[0]
	s.simulation = 260 * ms
	s.offer(b, entry)
	s.runFor(130 * ms)
	s.cut(only(entry), only(entry).others, time.Hour)
}

// sellUnheard has that relay serve the bid and die. The rest must publish and record it.
func (s story) sellUnheard(b *bid) {
	key := b.Key
	s.passUnheard(b)
	s.runWhile(func() bool {
		undated, _ := b.entry.process.snapshot.Winner(headers.Query{Key: key}, b.entry.clocks().Mono)
		return s.ledger.find(undated) != b && s.now < s.slotStart(key.Slot)
	})
	s.offersProposer(b.entry, b)
	s.killAll(only(b.entry))
	s.runUntil(s.slotStart(key.Slot))
	sale := s.deliver(s.sign(b), s.follower(usWest), false)
	if s.runFor(time.Second); !sale.broadcast {
		s.violate(Delivered, "the block was not published in a second")
	}
	if s.runFor(1500 * ms); len(s.ledger.recorded) == 0 {
		s.violate(Recorded, "the block has no record")
	}
	s.recordedOnly(b)
	require.False(s.t, b.acked())
}

func TestAGloasBidThatOnlyADeadRelayKnewToBeValidIsDeliveredAndRecorded(t *testing.T) {
	tell(t, func(s story) {
		s.gloasFrom = 1
		key := s.bidEarly().Key
		spoilt := s.newBid(key, 3000, honestBuilders)
		b := s.rebid(spoilt, 3000, honestBuilders)
		spoilt.flaw = badProofs
		s.runFor(200 * ms)
		s.offer(spoilt, s.follower(usEast))
		s.runFor(staleLimit)
		s.sellUnheard(b)
	})
}

// Only a copy that is marked valid is listed as received.
func TestAGloasBidThatIsServedIsMarkedThoughItsEntryRelayDies(t *testing.T) {
	tell(t, func(s story) {
		s.gloasFrom = 1
		b, entry := s.newBid(s.bidEarly().Key, 3000, honestBuilders), s.follower(usEast)
		s.runFor(staleLimit)
		s.simulation, s.evenRuns = 400*ms, true
		s.offer(b, entry)
		s.runFor(350 * ms)
		s.cut(only(entry), func(r *relay) bool { return r.disk.has(b) }, time.Hour)
		s.runFor(70 * ms)
		s.killAll(only(entry))
		s.runFor(staleLimit)
		require.Same(t, b, s.ledger.find(s.header(s.follower(tokyo), b.Key).Bid))
		if s.runFor(3 * s.slotDuration); !slices.ContainsFunc(s.relays, func(r *relay) bool { return r.disk.bids[b] }) {
			s.violate(Kept, "the bid was served, and no disk has it as valid")
		}
	})
}

func TestASpoiltTwinThatNobodyWithdrewIsNotRecorded(t *testing.T) {
	t.Parallel()
	for name, builder := range map[string]int{"of the same trace": honestBuilders, "of a builder that wins ties": honestBuilders - 1} {
		t.Run(name, func(t *testing.T) {
			tell(t, func(s story) {
				s.gloasFrom = 1
				spoilt := s.newBid(s.bidEarly().Key, 3000, builder)
				b := s.rebid(spoilt, 3000, honestBuilders)
				spoilt.flaw = badProofs
				s.runFor(200 * ms)
				s.simulation = 260 * ms
				s.offer(spoilt, s.follower(usEast))
				s.runFor(130 * ms)
				s.killAll(only(spoilt.entry))
				s.runFor(staleLimit)
				require.True(t, s.stored(spoilt))
				s.sellUnheard(b)
			})
		})
	}
}

func TestAGloasBidIsServedOnStagedCopiesButNotAcknowledged(t *testing.T) {
	tell(t, func(s story) {
		s.gloasFrom = 1
		b := s.newBid(s.bidEarly().Key, 3000, honestBuilders)
		s.runFor(staleLimit)
		s.simulation = 400 * ms
		s.offer(b, s.follower(usEast))
		s.runFor(190 * ms)
		for _, r := range s.list(isVoter) {
			s.failDisk(r, time.Hour)
		}
		s.runFor(210 * ms)
		s.settleOn(b.Key, b)
		require.False(t, b.acked())
	})
}

// The block was signed at a value at which no relay has it, and a relay that is away leaves the rest in doubt.
func TestARaiseThatFailedIsNotRecordedForWantOfAnotherCopy(t *testing.T) {
	tell(t, func(s story) {
		s.gloasFrom = 1
		b := s.newBid(s.bidEarly().Key, 3000, honestBuilders)
		raise := s.rebid(b, 3001, honestBuilders)
		raise.flaw, s.simulation = reverts, 260*ms
		s.runFor(200 * ms)
		s.offer(raise, s.voters(usEast)[0])
		s.runWhile(func() bool { return raise.refusal == nil })
		s.killAll(only(s.follower(tokyo)))
		s.runUntil(s.slotStart(b.Key.Slot))
		signed := s.sign(b)
		signed.unserved = true
		s.deliver(signed, s.follower(usWest), false)
		s.runFor(3 * time.Second)
		require.True(t, signed.broadcast)
		require.NotContains(t, s.ledger.recorded, raise)
	})
}

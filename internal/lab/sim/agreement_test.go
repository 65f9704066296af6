package sim

import (
	"flag"
	"reflect"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/core/host"
	"github.com/tollgate-relay/tollgate/internal/core/message"
	"github.com/tollgate-relay/tollgate/internal/core/roster"
)

var bursts = flag.Int("bursts", 2, "bursts for each case of TestAgreement, of 30 rounds each")

// askInBurst offers rising bids for half a second before a slot, and meanwhile asks every relay for the winner.
func (w *world) askInBurst(slot auction.Slot, struck group, t *tally) {
	const burst, bids, rounds = 500 * ms, 200, 30
	key, end := w.open(slot), w.slotStart(slot)
	for i := range bids {
		w.at(end-burst+time.Duration(i)*burst/bids, func() { w.offer(w.newBid(key, uint64(1+i), 1+i%3), pick(w.dice, w.relays...)) })
	}
	for range rounds {
		w.at(end-w.upTo(burst/2), func() { w.askAll(key, struck, t) })
	}
	w.runUntil(end + time.Second)
}

// With -v -bursts 40 this prints the figures in the journal.
func TestAgreement(t *testing.T) {
	t.Parallel()
	starve := func(w *world, r *relay) { w.starve(r, time.Second+100*ms) }
	pause := func(w *world, r *relay) { w.after(w.between(400*ms, 900*ms), func() { w.pause(r, w.upTo(500*ms)) }) }
	crash := func(w *world, r *relay) { w.after(w.between(500*ms, 900*ms), func() { w.stop(r, crash, 500*ms) }) }
	for _, c := range []struct {
		name   string
		voters int
		loss   float64
		// harm is done a second before each slot, to so many relays.
		harm    func(*world, *relay)
		victims int
	}{
		{"healthy", 7, 0.005, nil, 0},
		{"3% loss", 7, 0.03, nil, 0},
		{"3% loss, one voter a region", 1, 0.03, nil, 0},
		{"one relay starved", 7, 0.005, starve, 1},
		{"eight relays starved", 7, 0.005, starve, 8},
		{"four relays pause", 7, 0.005, pause, 4},
		{"four relays crash", 7, 0.005, crash, 4},
	} {
		t.Run(c.name, func(t *testing.T) {
			t.Parallel()
			s := shape{slotDuration: 3 * time.Second, linkPercent: 100, drift: usualDrift, farLoss: c.loss}
			for site := range kestrelRoundTrips {
				s.regions = append(s.regions, region{site: site, voters: c.voters, followers: 1})
			}
			w, got := newWorld(s, newDice(1), Trace{}), &tally{}
			w.startAll()
			for slot := auction.Slot(1); int(slot) <= *bursts; slot++ {
				w.runUntil(w.slotStart(slot) - time.Second)
				victims := shuffled(w.dice, w.relays)[:c.victims]
				for _, r := range victims {
					c.harm(w, r)
				}
				w.askInBurst(slot, only(victims...), got)
			}
			t.Log(got)
			assert.Zero(t, got.split)
			assert.LessOrEqual(t, got.refused, len(got.waits)/1000)
			assert.Empty(t, w.violations)
		})
	}
}

// Every voter is then needed, and the detour and the disks make each stamp a little late.
func TestABareQuorumWithACutLinkRefusesNoDate(t *testing.T) {
	t.Parallel()
	sh := shape{slotDuration: 12 * time.Second, linkPercent: 100}
	for site := range kestrelRoundTrips {
		sh.regions = append(sh.regions, region{site: site, voters: 1})
	}
	s := story{newWorld(sh, newDice(1), Trace{}), t}
	s.startAll()
	s.runUntil(0)
	key, up := s.open(1), s.list(in(usWest, euWest, tokyo))
	s.killAll(only(up...).others)
	s.cut(in(euWest), in(tokyo), time.Hour)
	s.cut(in(tokyo), in(euWest), time.Hour)
	s.runFor(4 * time.Second)
	s.costs.sync = 60 * ms
	refused := 0
	for i := range 200 {
		if i%3 == 0 {
			s.offer(s.newBid(key, uint64(1+i), 1), pick(s.dice, up...))
		}
		for _, r := range up {
			s.askHeader(r, key, new(s.now), func(a host.Answer) {
				if a.Refusal != nil {
					refused++
				}
			})
		}
		s.runFor(20 * ms)
	}
	s.runFor(time.Second)
	assert.Zero(t, refused)
	assert.Empty(t, s.violations)
}

// Holders then know a bid only by its copy, and other regions only by its stamps and its name.
func TestRelaysAgreeThoughEveryValidIsLost(t *testing.T) {
	tell(t, func(s story) {
		s.storm(weather{loss: 1, kinds: []reflect.Type{reflect.TypeFor[*message.Valid]()}}, time.Hour)
		key := s.open(1)
		s.runFor(settleTime)
		for i := range 20 {
			s.offer(s.newBid(key, uint64(1+i), 1), s.follower(roster.Region(i%5)))
			s.poll(everyone, key, func(r *relay, a host.Answer) { assert.Nil(t, a.Refusal, "%v in round %d", r, i) })
			s.runFor(20 * ms)
		}
		s.runFor(200 * ms)
	})
}

// A pull that waits out a pause makes its receiver's clock seem fast, to a relay that has no better reading left.
func TestOthersPausesDoNotPutNetworkTimeOut(t *testing.T) {
	tell(t, func(s story) {
		awake := in(usEast, usWest)
		for _, r := range s.list(awake.others) {
			s.pause(r, 3*time.Second)
		}
		s.runFor(3 * time.Second)
		for range 40 {
			for _, r := range s.list(awake) {
				require.Less(t, r.process.node.Status(r.clocks()).ClockAhead.Abs(), 5*ms)
			}
			s.runFor(5 * ms)
		}
	})
}

// A reply that waits out a pause makes its sender's clock seem slow, and the stamps of bids far ahead.
func TestPausesDoNotPutNetworkTimeOut(t *testing.T) {
	tell(t, func(s story) {
		sleepers := only(append(s.voters(tokyo), s.follower(usEast))...)
		for _, span := range []time.Duration{3 * time.Second, 400 * ms} {
			for _, r := range s.list(sleepers) {
				s.pause(r, span)
			}
			s.runFor(span + 100*time.Microsecond)
		}
		for range 20 {
			for _, r := range s.list(sleepers) {
				assert.Less(t, r.process.node.Status(r.clocks()).ClockAhead.Abs(), 5*ms)
			}
			s.runFor(5 * ms)
		}
	})
}

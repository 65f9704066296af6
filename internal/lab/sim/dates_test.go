package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/core/host"
	"github.com/tollgate-relay/tollgate/internal/core/roster"
)

// A sale has bids rise for two seconds, while every relay is asked for a date every 20 ms.
type sale struct {
	name   string
	sites  []roster.Region
	voters int
	loss   float64
	// harm starts half a second into the bidding, and returns the relays that owe no answer.
	harm func(story) group
}

func (c sale) play(t *testing.T, seed uint64, calm, bidEvery time.Duration, got *tally) {
	t.Helper()
	const span = 2 * time.Second
	sh := shape{slotDuration: 12 * time.Second, linkPercent: 100, drift: usualDrift, farLoss: c.loss}
	for _, site := range c.sites {
		sh.regions = append(sh.regions, region{site: int(site), voters: c.voters, followers: 1})
	}
	s := story{newWorld(sh, newDice(seed), Trace{}), t}
	s.startAll()
	s.runUntil(0)
	key, struck := s.open(1), only()
	s.runFor(calm)
	s.after(span/4+s.upTo(200*ms), func() { struck = c.harm(s) })
	for at := time.Duration(0); at < span; at += bidEvery {
		s.after(at+s.upTo(bidEvery), func() { s.offer(s.newBid(key, uint64(s.now/ms), 1+int(at/bidEvery)%3), pick(s.dice, s.relays...)) })
	}
	for at := time.Duration(0); at < span; at += 20 * ms {
		s.after(at+s.upTo(20*ms), func() { s.askAll(key, func(r *relay) bool { return struck(r) }, got) })
	}
	s.runFor(span + 1100*ms)
	assert.Empty(t, s.violations)
}

// flap cuts a group off for 300 ms in every 600.
func (s story) flap(g group, from time.Duration) {
	for at := from; at < from+2*time.Second; at += 600 * ms {
		s.after(at, func() { s.partition(g, 300*ms) })
	}
}

// With -v -bursts 10 this prints the figures in the journal.
func TestHealthyRegionsGoOnSelling(t *testing.T) {
	t.Parallel()
	five, three := []roster.Region{usEast, usWest, euWest, euNorth, tokyo}, []roster.Region{usEast, euWest, tokyo}
	none := func(story) group { return only() }
	kill := func(choose func(story) group) func(story) group {
		return func(s story) group {
			dead := choose(s)
			for _, r := range s.list(dead) {
				s.stop(r, crash, time.Hour)
			}
			return dead
		}
	}
	flap := func(s story) group {
		regions := shuffled(s.dice, five)
		s.flap(in(regions[0]), 0)
		s.flap(in(regions[1]), 300*ms)
		return in(regions[:2]...)
	}
	for _, c := range []sale{
		{"healthy, one voter a region", five, 1, 0.005, none},
		{"healthy, seven", five, 7, 0.005, none},
		{"two regions flap, one voter each", five, 1, 0.005, flap},
		{"two regions flap", five, 3, 0.005, flap},
		{"a region dies", five, 3, 0.005, kill(func(s story) group { return in(pick(s.dice, five...)) })},
		{"two regions die", five, 3, 0.005, kill(func(s story) group { return in(shuffled(s.dice, five)[:2]...) })},
		{"one region of three loses two voters", three, 3, 0.005, kill(func(s story) group { return only(s.voters(0)[:2]...) })},
	} {
		for _, bidEvery := range []time.Duration{200 * ms, 25 * ms} {
			t.Run(fmt.Sprintf("%s, a bid every %v", c.name, bidEvery), func(t *testing.T) {
				t.Parallel()
				got := &tally{}
				for seed := range *bursts {
					c.play(t, uint64(seed), staleLimit, bidEvery, got)
				}
				t.Log(got)
				assert.Zero(t, got.split)
				assert.LessOrEqual(t, got.refused+got.slow, len(got.waits)/100)
			})
		}
	}
}

// tally is how some rounds went. Refusals and waits leave out the relays that were struck.
type tally struct {
	// slow counts the answers that took over 200 ms.
	rounds, split, refused, slow int
	waits                        []time.Duration
}

func (t *tally) String() string {
	slices.Sort(t.waits)
	asks := len(t.waits)
	return fmt.Sprintf("%d of %d rounds split, %d refused and %d slow of %d, waits p50 %d ms, p90 %d ms, p99 %d ms",
		t.split, t.rounds, t.refused, t.slow, asks, t.waits[asks/2]/ms, t.waits[asks*9/10]/ms, t.waits[asks*99/100]/ms)
}

// askAll asks every relay for the winner as of now.
func (w *world) askAll(key auction.Key, struck group, t *tally) {
	asOf, winners := w.now, map[*bid]bool{}
	for _, r := range w.relays {
		w.askHeader(r, key, &asOf, func(a host.Answer) {
			if a.Refusal == nil {
				winners[w.ledger.find(a.Bid)] = true
			}
			if struck(r) {
				return
			}
			if t.waits = append(t.waits, w.now-asOf); a.Refusal != nil {
				t.refused++
			} else if w.now-asOf > 200*ms {
				t.slow++
			}
		})
	}
	w.after(time.Second, func() { t.rounds, t.split = t.rounds+1, t.split+min(max(len(winners)-1, 0), 1) })
}

// The notices need a second page, so for a round trip no reply makes the far voter fresh. Bids that it merges meanwhile fall due early.
func TestAFloodOfNoticesCostsAFarVoterNoDate(t *testing.T) {
	t.Parallel()
	for _, simulation := range []time.Duration{0, 200 * ms, 300 * ms} {
		t.Run(simulation.String(), func(t *testing.T) {
			floodAFarVoter(t, simulation, func(s story, key auction.Key) { s.poll(in(2), key, func(*relay, host.Answer) {}) })
		})
	}
}

// A bid seldom falls due before it is visible, but may well do so before a request that is dated earlier has come.
func TestAFloodOfNoticesCostsAFarVoterNoDateFromADistantProposer(t *testing.T) {
	floodAFarVoter(t, 0, func(s story, key auction.Key) { s.askHeader(s.voters(2)[0], key, new(s.now-100*ms), nil) })
}

func floodAFarVoter(t *testing.T, simulation time.Duration, ask func(story, auction.Key)) {
	far := shape{slotDuration: 12 * time.Second, linkPercent: 100, simulation: simulation, regions: []region{{site: int(euWest), voters: 3}, {site: int(euNorth), voters: 3}, {site: int(tokyo), voters: 1}}}
	tellOn(t, far, func(s story) {
		key := s.open(1)
		s.runFor(2 * settleTime)
		s.after(200*ms, func() { s.writeNotices(0, 500, in(0, 1)) })
		for wei := range uint64(60) {
			if wei%4 == 0 {
				s.offer(s.newBid(key, 1+wei, 1+int(wei%3)), s.relays[wei%6])
			}
			ask(s, key)
			s.runFor(10 * ms)
		}
		s.runFor(time.Second)
	})
}

func TestNoDateIsRefusedWhenRegionsOfASettledNetworkDie(t *testing.T) {
	t.Parallel()
	five, got := []roster.Region{usEast, usWest, euWest, euNorth, tokyo}, &tally{}
	c := sale{sites: five, voters: 1, loss: 0.005, harm: func(s story) group {
		dead := in(shuffled(s.dice, five)[:2]...)
		s.killAll(dead)
		return dead
	}}
	for seed := range uint64(25) {
		c.play(t, seed, 3*time.Second, 25*ms, got)
	}
	t.Log(got)
	assert.Zero(t, got.split)
	assert.Zero(t, got.refused)
}

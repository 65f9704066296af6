package sim

import (
	"fmt"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/core/host"
	"github.com/tollgate-relay/tollgate/internal/core/roster"
)

// crowdShape has a region of followers that is far from the bids.
func crowdShape(followers int) shape {
	sh := shape{slotDuration: 12 * time.Second, linkPercent: 100, drift: usualDrift, costs: fastMachines()}
	sh.regions = []region{{site: int(tokyo), voters: 7, followers: followers}, {site: int(usEast), voters: 1, followers: 1}, {site: int(euWest), voters: 1}}
	return sh
}

func crowdStory(t *testing.T, sh shape) story {
	s := story{newWorld(sh, newDice(1), Trace{}), t}
	s.startAll()
	s.runUntil(0)
	return s
}

// lagOfFollowers plays rising bids, and asks the first region for a header after each. It returns the most by which a follower
// showed a bid or gave an answer after the last of its voters. Relays that stall or die are left out.
func (s story) lagOfFollowers(fault func(), out group) (shown, answered time.Duration) {
	const bids = 10
	key := s.open(1)
	s.runFor(time.Second)
	judged := s.list(func(r *relay) bool { return r.Region == 0 && !out(r) })
	showings, answers := map[*relay][]time.Duration{}, map[*relay]*[bids]time.Duration{}
	s.ledger.onLeading = func(p *process, leader *bid) {
		for r := s.relays[p.ID]; uint64(len(showings[r])) < leader.Rank.Value.Big().Uint64(); {
			showings[r] = append(showings[r], s.now)
		}
	}
	entry := s.list(func(r *relay) bool { return r.Region == 1 })[0]
	for i := range bids {
		s.offer(s.newBid(key, uint64(1+i), 1), entry)
		s.after(200*ms, func() {
			for _, r := range judged {
				if answers[r] == nil {
					answers[r] = new([bids]time.Duration)
				}
				s.askHeader(r, key, new(s.now), func(a host.Answer) {
					assert.Nil(s.t, a.Refusal, "%v", r)
					answers[r][i] = s.now
				})
			}
		})
		if s.runFor(40 * ms); i == bids-3 {
			fault()
		}
	}
	s.runFor(time.Second)
	for i := range bids {
		var lastShown, lastAnswered time.Duration
		for _, r := range judged { // the voters come first
			require.Len(s.t, showings[r], bids, "%v", r)
			if r.Voter {
				lastShown, lastAnswered = max(lastShown, showings[r][i]), max(lastAnswered, answers[r][i])
			}
			shown, answered = max(shown, showings[r][i]-lastShown), max(answered, answers[r][i]-lastAnswered)
		}
	}
	return shown, answered
}

func TestNoOneRelaysStallDelaysAFollower(t *testing.T) {
	t.Parallel()
	// A voter, and followers near the top of the tree and at its foot.
	for _, id := range []roster.RelayID{3, 7, 8, 11, 70} {
		t.Run(fmt.Sprint(id), func(t *testing.T) {
			t.Parallel()
			s := crowdStory(t, crowdShape(64))
			shown, answered := s.lagOfFollowers(func() { s.pause(s.relays[id], 350*ms) }, func(r *relay) bool { return r.ID == id })
			if shown > 10*ms || answered > 30*ms {
				s.violate(Available, "followers showed a bid %v after their voters, and answered %v after them", shown, answered)
			}
			requireNoViolation(s)
		})
	}
}

// A follower that hears of no claim fetches the payload itself, and all would do so at once.
func TestACrowdLeavesABlockOnTheChainToItsVoters(t *testing.T) {
	t.Parallel()
	sh := crowdShape(48)
	sh.gloasFrom, sh.slotDuration = 1, 6*time.Second
	sh.regions[0].site, sh.regions[2].site = sh.regions[2].site, sh.regions[0].site // where feeds are farthest apart
	s := crowdStory(t, sh)
	for slot := range auction.Slot(16) {
		sold := s.save(s.open(slot+1), 1, 1)
		s.runUntil(s.slotStart(slot+1) + time.Duration(max(slot, 3)-3)*9*ms) // at each point between two feeds
		var trace strings.Builder
		s.trace.Writer = &trace
		signed := s.sign(sold)
		s.gossip(signed, 0)
		clear(s.ledger.public[slot+1].heldAt)
		s.runFor(deliveryLimit)
		require.True(t, signed.broadcast)
		require.Contains(t, trace.String(), "Locate\n")
		for _, r := range s.named(s.roster.Followers(0)) {
			if regexp.MustCompile(regexp.QuoteMeta(fmt.Sprint(r.process)) + ` -> .*Locate\n`).MatchString(trace.String()) {
				s.violate(Available, "%v sought a payload that the voters were delivering", r)
			}
		}
	}
	requireNoViolation(s)
}

func requireNoViolation(s story) {
	s.t.Helper()
	for _, v := range s.violations {
		s.t.Fatalf("VIOLATION of %s: %v", v.Property, v)
	}
}

// Each question to a stranger costs both ends a handshake.
func TestACrowdThatAwaitsItsVotersSeldomAsksItsOwnMembers(t *testing.T) {
	t.Parallel()
	const followers = 96
	var trace strings.Builder
	w := newWorld(crowdShape(followers), newDice(1), Trace{Writer: &trace})
	w.startAll()
	w.runFor(30 * ms)
	w.killAll(isVoter)
	trace.Reset()
	w.runFor(3 * time.Second)
	rounds := len(regexp.MustCompile(` a\d+ -> .*WhichRoster`).FindAllString(trace.String(), -1))
	toCrowd := len(regexp.MustCompile(` a\d+ -> \[(.* )?a\d+.*WhichRoster`).FindAllString(trace.String(), -1))
	t.Log(rounds, toCrowd)
	require.Positive(t, toCrowd, "the voters may all have lost their seats")
	require.Less(t, toCrowd, rounds/4)
}

package sim

import (
	"reflect"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/core/message"
)

// tellOnSharedCores has five voters and ten followers, and an auction with one firm bid.
func tellOnSharedCores(t *testing.T, share int, script func(s story, floor *bid)) {
	t.Helper()
	shape := shape{slotDuration: 6 * time.Second, linkPercent: 100}
	for site := range kestrelRoundTrips {
		shape.regions = append(shape.regions, region{site: site, voters: 1, followers: 2})
	}
	tellOn(t, shape, func(s story) {
		floor := s.save(s.open(1), 1, usEast)
		for _, r := range s.relays {
			s.shareCore(r, share, time.Hour)
		}
		script(s, floor)
	})
}

// churn has 150 builders replace their bids, at a rate a second between them.
func (s story) churn(key auction.Key, rate int, span time.Duration) {
	for n := range int(span * time.Duration(rate) / time.Second) {
		s.after(time.Duration(n)*time.Second/time.Duration(rate), func() {
			builder := s.random.IntN(150)
			b := s.newBid(key, uint64(10_000+n+s.random.IntN(500)), firstOfCrowd+builder)
			b.fill(4000)
			s.offer(s.sequence(b), s.relays[builder%len(s.relays)])
		})
	}
}

// workOver returns what a group does in a time, and how stale the first region's voter gets meanwhile.
func (s story) workOver(span time.Duration, groups ...group) (work []core, stalest time.Duration) {
	work = make([]core, len(groups))
	add := func(sign int) {
		for i, g := range groups {
			for _, r := range s.list(g) {
				c, sum := &r.machine.core, &work[i]
				sum.replies += time.Duration(sign) * c.replies
				sum.cuts, sum.pulls = sum.cuts+sign*c.cuts, sum.pulls+sign*c.pulls
				sum.checkpoints, sum.signatures = sum.checkpoints+sign*c.checkpoints, sum.signatures+sign*c.signatures
			}
		}
	}
	add(-1)
	for end, r := s.now+span, s.voters(usEast)[0]; s.now < end; s.runFor(50 * ms) {
		stalest = max(stalest, r.process.node.Status(r.clocks()).Staleness)
	}
	add(+1)
	return work, stalest
}

func (s story) atMost(limit, got int, what string) {
	s.t.Logf("%s: %d, and at most %d", what, got, limit)
	if got > limit {
		s.violate(NoCollapse, "%s: %d, where %d would do", what, got, limit)
	}
}

func TestRegionsThatCannotHearCostTheRestLittle(t *testing.T) {
	tellOnSharedCores(t, 4, func(s story, floor *bid) {
		majority, deaf := in(usEast, usWest, euWest), in(tokyo, euNorth)
		s.churn(floor.Key, 600, 5*time.Second)
		s.runFor(500 * ms)
		sound, _ := s.workOver(time.Second, majority, deaf)
		s.cut(majority, deaf, time.Hour)
		s.runFor(2500 * ms)
		work, stalest := s.workOver(time.Second, majority, deaf)
		s.atMost(int(staleLimit/ms), int(stalest/ms), "the majority's staleness in ms")
		s.atMost(2*int(sound[0].replies/ms), int(work[0].replies/ms), "the majority's work on replies in ms")
		s.atMost(sound[1].pulls*4/3, work[1].pulls, "the deaf relays' pulls")
		s.atMost(0, work[1].signatures, "their checks of bids that they refuse")
	})
}

func TestLateVotesBringLittleMoreWork(t *testing.T) {
	tellOnSharedCores(t, 1, func(s story, floor *bid) {
		s.churn(floor.Key, 300, 4*time.Second)
		s.runFor(time.Second)
		sound, _ := s.workOver(time.Second, everyone)
		s.storm(lostVotes, time.Hour)
		s.runFor(time.Second)
		work, _ := s.workOver(time.Second, everyone)
		s.atMost(sound[0].cuts*5/4, work[0].cuts, "requests for votes")
		s.atMost(sound[0].checkpoints, work[0].checkpoints, "checkpoints")
	})
}

func TestABlockIsDeliveredAheadOfABacklogThatEndsWithTheLoad(t *testing.T) {
	tellOnSharedCores(t, 12, func(s story, floor *bid) {
		s.runUntil(s.slotStart(1) - 3*time.Second)
		s.churn(floor.Key, 1200, 3*time.Second)
		s.runFor(time.Second)
		s.partition(in(usEast, usWest), 1700*ms)
		s.partition(in(tokyo), 1700*ms)
		s.runUntil(s.slotStart(1))
		s.deliversPromptly(floor, "cuts")
		s.runUntil(s.slotStart(1) + 2*time.Second)
		_, stalest := s.workOver(time.Second)
		s.atMost(int(staleLimit/ms), int(stalest/ms), "the staleness in ms, two seconds after the load")
	})
}

var lostVotes = weather{loss: 1, kinds: append(kindsOf[*message.CutVote](), kindsOf[*message.Via]()...)}

func kindsOf[M message.Message]() []reflect.Type { return []reflect.Type{reflect.TypeFor[M]()} }

func TestACutThatGetsNoVotesIsSentLessAndLessOften(t *testing.T) {
	tellOnSharedCores(t, 1, func(s story, floor *bid) {
		entry := s.follower(usEast)
		s.store(floor.Key, 100, 2, entry)
		s.storm(lostVotes, time.Hour)
		s.offerUnfit(floor.Key, entry)
		work, _ := s.workOver(2*time.Second, everyone)
		require.NotZero(t, work[0].cuts)
		s.atMost(8*len(s.regions), work[0].cuts, "one round's requests for votes")
	})
}

func TestARelayThatIsCutOffStopsAskingForVotes(t *testing.T) {
	tellOnSharedCores(t, 1, func(s story, floor *bid) {
		entry := s.follower(tokyo)
		s.partition(in(tokyo), time.Hour)
		s.offerUnfit(floor.Key, entry)
		s.runFor(2500 * ms)
		work, _ := s.workOver(time.Second, everyone)
		s.atMost(0, work[0].cuts, "a stale relay's requests for votes")
	})
}

// offerUnfit offers a replacement that is unfit, and so needs a ceiling.
func (s story) offerUnfit(key auction.Key, at *relay) {
	b := s.sequence(s.newBid(key, 2, 2))
	b.unfit = unfitTrace
	s.offer(b, at)
}

// Links that repeat messages stand in for peers that do, as those of earlier releases will.
func TestABacklogOfRepeatsDelaysNoSale(t *testing.T) {
	t.Parallel()
	for name, repeats := range map[string]weather{
		"pulls":    {duplication: 0.93, delay: 0.9, longestDelay: 300 * ms, kinds: kindsOf[*message.Pull]()},
		"receipts": {duplication: 0.995, delay: 0.9, longestDelay: 300 * ms, kinds: kindsOf[*message.Receipt]()},
	} {
		t.Run(name, func(t *testing.T) {
			tellOnSharedCores(t, 8, func(s story, floor *bid) {
				s.runUntil(s.slotStart(1) - 2*time.Second)
				s.churn(floor.Key, 100, 2*time.Second)
				s.storm(repeats, 3*time.Second)
				if _, stalest := s.workOver(2 * time.Second); name == "pulls" {
					s.atMost(int(staleLimit/ms), int(stalest/ms), "the staleness in ms among repeated pulls")
				}
				s.deliversPromptly(floor, name)
			})
		})
	}
}

func (s story) deliversPromptly(b *bid, among string) {
	asked := s.now
	d := s.deliver(s.sign(b), s.follower(euNorth), false)
	s.runWhile(func() bool { return d.answer == nil })
	s.atMost(int(deliveryLimit/ms), int((s.now-asked)/ms), "the delivery in ms among "+among)
	require.Nil(s.t, d.answer.Refusal)
}

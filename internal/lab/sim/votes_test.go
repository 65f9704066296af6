package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tollgate-relay/tollgate/internal/core/message"
	"github.com/tollgate-relay/tollgate/internal/core/roster"
)

// Two regions vote for a bid and then forget it. A third votes much later, and falls silent.
// Were the old votes counted, the bid would be acknowledged while four regions served without it.
func TestForgottenVotesAcknowledgeNothing(t *testing.T) { forgetVotes(t, 500*ms, 1500*ms, false) }

// Here the old votes still count, so the voters that have forgotten them must not be back yet.
func TestVotersThatForgotTheirVotesWaitUntilThoseExpire(t *testing.T) {
	forgetVotes(t, 500*ms, 500*ms, true)
}

// Here they have ample time to hear a quorum first.
func TestVotersThatForgotTheirVotesWaitThoughAQuorumVouchesAtOnce(t *testing.T) {
	forgetVotes(t, 250*ms, 500*ms, true)
}

func forgetVotes(t *testing.T, deafFor, entryAway time.Duration, saved bool) {
	t.Helper()
	tell(t, func(s story) {
		key, entry := s.open(1), s.follower(usEast)
		early, late := in(usEast, usWest), in(euWest)
		s.runFor(100 * ms)
		s.cut(early, in(euNorth, tokyo), deafFor)
		b := s.newBid(key, 1, 1)
		s.offer(b, entry)
		// The third region stores the bid, but never hears that the others have.
		s.runWhile(func() bool {
			return !s.roster.MostVoters(euWest, func(id roster.RelayID) bool { return s.relays[id].process.inMemory(b) })
		})
		s.cut(early, late, deafFor)
		s.runFor(150 * ms)
		// Or its holders would finish the bid elsewhere, and no quorum could lack it.
		s.storm(weather{loss: 1, kinds: append(kindsOf[*message.Copy](), kindsOf[*message.Via]()...)}, entryAway)
		knowing := group(func(r *relay) bool { return r == entry || late(r) })
		s.cut(only(entry), knowing.others, entryAway)
		s.cut(knowing.others, only(entry), entryAway)
		// The entry asks for votes about every 250 ms, so it needs the third region that long before the old ones expire.
		s.partition(only(entry), entryAway-100*ms)
		for _, r := range s.list(early) {
			if r != entry {
				s.stop(r, powerLoss, 10*ms)
			}
		}
		s.runFor(entryAway - ms)
		s.partition(knowing, time.Second)
		s.runFor(time.Second - ms)
		require.Equal(t, saved, b.acked())
	})
}

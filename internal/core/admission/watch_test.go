package admission

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/core/message"
	"github.com/tollgate-relay/tollgate/internal/core/register"
	"github.com/tollgate-relay/tollgate/internal/core/roster"
)

// watching returns a relay that has launched nothing, and has heard of some launches elsewhere whose receipts from some regions were 400 ms late.
func watching(launches byte, late ...roster.Region) *relay {
	r := newRelay()
	for n := range launches {
		id := auction.Hash{1 + n}
		r.hear(3, &message.Valid{Bid: auction.Bid{ID: id, Key: onSale}, SentTo: []roster.RelayID{3}})
		r.wait(400 * ms)
		for _, region := range late {
			r.hear(3, &message.Receipt{Write: message.Write{ID: id, Entry: 3}, Receipt: register.Receipt{Region: region}})
		}
	}
	return r
}

func TestLateReceiptsFromMostRegionsAreABacklogForEveryRegion(t *testing.T) {
	r := watching(2, 0, 1)
	assert.Equal(t, 1400*ms, r.Peers.Backlog())
	assert.Greater(t, r.waitAfter(unknownBytes), 600*ms)
	r.wait(2 * time.Second)
	r.Peers.Woke(r.Now, r.Now)
	assert.Zero(t, r.Peers.Backlog())

	assert.Zero(t, watching(5, 1).Peers.Backlog(), "one slow region is not the network")
	assert.Zero(t, watching(1, 0, 1).Peers.Backlog(), "one launch may have been sent again")
}

func TestLaunchesFromMostRegionsThatHaveNoReceiptAreABacklog(t *testing.T) {
	backlog := func(storedAtHome bool, entries ...roster.RelayID) time.Duration {
		r := newRelay()
		for _, entry := range entries {
			id := auction.Hash{byte(entry)}
			r.hear(entry, &message.Valid{Bid: auction.Bid{ID: id, Key: onSale}, SentTo: []roster.RelayID{entry}})
			if storedAtHome {
				r.hear(entry, &message.Receipt{Write: message.Write{ID: id, Entry: entry}, Receipt: register.Receipt{Region: r.Roster.RegionOf(entry)}})
			}
		}
		r.wait(300 * ms)
		r.step(r.Tick)
		return r.Peers.Backlog()
	}
	assert.Equal(t, time.Second, backlog(false, 3, 4))
	assert.Zero(t, backlog(false, 3), "its entry relay may have died")
	assert.Zero(t, backlog(true, 3, 4), "a fault keeps the other receipts away")
}

func TestASilentUploadKeepsItsPlaceWhileALaunchQueuesElsewhere(t *testing.T) {
	r := watching(1)
	r.hear(1, &message.Sent{Key: onSale, Rank: rank(1, 1)})
	r.hear(3, &message.Sent{Key: onSale, Rank: rank(2, 2)})
	assert.Equal(t, uploadHold, r.untilGranted(true))
}

func TestOnlyAFollowerTakesItsSchedulersBacklog(t *testing.T) {
	for _, voter := range []bool{true, false} {
		r := newRelay()
		r.Self.Voter = voter
		r.hear(1, &message.Grant{Key: onSale, Pace: message.Pace{Backlog: time.Second}})
		assert.Equal(t, !voter, r.Peers.Backlog() == time.Second)
		r.Peers.Woke(r.Now+2*time.Second, r.Now+2*time.Second)
		assert.Zero(t, r.Peers.Backlog())
	}
}

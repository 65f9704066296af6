package admission

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/core/host"
	"github.com/tollgate-relay/tollgate/internal/core/lanes"
	"github.com/tollgate-relay/tollgate/internal/core/message"
	"github.com/tollgate-relay/tollgate/internal/core/replication"
)

func TestAMemberThatKeepsBiddingIsRemembered(t *testing.T) {
	r := newRelay()
	for n := range uint64(5) {
		request := r.offer(inListedName("a", 1), 1+n)
		require.Equal(t, n > 0, r.jobs[n].Launched, "bid %d", n)
		r.finish(request, nil)
		r.wait(memory / 2)
		r.step(r.Forget)
	}
}

func TestAStagedBidDoesNotMakeUpForOneThatFailed(t *testing.T) {
	r := newRelay()
	first, second := r.offer(listed(1), 1), r.offer(listed(1), 2)
	r.stage(first)
	r.wait(2 * stall)
	require.Equal(t, []host.RequestID{first, second}, r.asked())
	r.finish(first, corrupt)
	r.stage(second)
	third := r.offer(listed(1), 3)
	r.wait(stall)
	assert.Equal(t, []Validate{{Request: third}}, r.jobs)
}

func TestABuilderCannotFillTheSimulatorOnLoans(t *testing.T) {
	r := newRelay()
	for n := range uint64(3 * maxUnproven) {
		r.hear(1, &message.Loan{Open: true})
		r.offer(listed(1), 1+n)
		for _, request := range r.asked() {
			r.stage(request)
		}
	}
	require.Len(t, r.staged, maxUnproven)

	r.finish(0, nil)
	assert.Equal(t, []host.RequestID{3*maxUnproven - 1}, r.asked(), "its best goes once a check has ended")
}

func TestABuildersBeatenPledgesHoldItsNextBidBackAtNoRelay(t *testing.T) {
	r := newRelay()
	r.config.Lanes = lanes.New(r.Host, r.config.Window, nil)
	for n := range uint64(3 * maxUnproven) {
		r.hear(1, &message.Loan{Open: true})
		request := r.offer(listed(1), 1+n)
		require.Equal(t, []host.RequestID{request}, r.asked())
		upload := r.uploadOf(request, 0)
		upload.Bid.Pledged = true
		r.step(func() { r.Staged(request, upload) })
	}
}

// A follower hears what strangers have stored elsewhere only with a grant.
func TestAStrangersBidIsNotStoredOnALoan(t *testing.T) {
	r := newRelay()
	request := r.offer(unlisted("a", 1), 1)
	r.ship(1, 9, 8*unprovenBytes)
	r.hear(1, &message.Loan{Open: true})
	r.finish(request, nil)
	r.hear(1, &message.Grant{Key: onSale, Granted: true, StrangersOwe: 2 * strangersAhead})
	assert.Empty(t, r.started)
}

func TestALargeHeaderWeighsOnceForEachVoter(t *testing.T) {
	const deposits = 250_000
	r := newRelay()
	r.step(func() { r.Shipped(&auction.Bid{Key: onSale, Header: make([]byte, usualHeaderBytes+deposits)}, 0) })
	assert.Equal(t, 5*deposits, r.scheduler.list[0].bytes)
}

func TestBidsThatWaitToBeOutbidCostTheirSenderNothing(t *testing.T) {
	r := newRelay()
	bid := func(wei uint64) {
		r.hear(1, &message.Loan{Open: true})
		r.offer(listed(1), wei)
		require.Len(t, r.jobs, 1, "%d wei", wei)
		require.True(t, r.jobs[0].Launched, "%d wei", wei)
		r.stage(r.asked()[0])
	}
	for n := range uint64(2 * maxUnproven) {
		if bid(1 + n); n == maxUnproven-1 {
			r.finish(host.RequestID(n), nil)
		}
	}
	r.finish(maxUnproven, replication.Outbid)
	bid(100)
}

func TestABidThatIsOutbidAfterItsUploadIsNotAskedForAgain(t *testing.T) {
	r := newRelay()
	r.staleBy = time.Second
	request := r.offer(listed(1), 1)
	r.stage(r.asked()[0])
	r.finish(request, replication.Outbid)
	assert.Equal(t, auction.Outbid, r.refusals[request])
}

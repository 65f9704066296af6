package admission

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/core/register"
)

func TestBeatenBidsWaitWithinTheirSendersShare(t *testing.T) {
	r := newRelay()
	r.config.Window.Find(onSale).Register.Merge(register.Step{Bid: &auction.Bid{Key: onSale, Rank: rank(9, 3)}})
	r.staleBy = time.Millisecond
	for range maxBeatenOfSender {
		r.offer(listed(1), 1)
	}
	assert.Empty(t, r.refusals)
	extra, others := r.offer(listed(1), 1), r.offer(listed(2), 1)
	assert.Equal(t, auction.Overloaded, r.refusals[extra])

	r.staleBy = 0
	r.step(r.Heard)
	assert.Equal(t, auction.Outbid, r.refusals[others])
	assert.Empty(t, r.beatenOf)
}

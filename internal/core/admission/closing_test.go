package admission

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/core/message"
)

func TestNoBidIsTakenOnceTheClosingTimeMayHavePassed(t *testing.T) {
	for _, c := range []struct {
		left, doubt time.Duration
		want        auction.Code
	}{
		{40 * ms, 0, ""},
		{80 * ms, 70 * ms, ""},
		{40 * ms, 70 * ms, auction.Unavailable},
		{-40 * ms, -70 * ms, auction.Unavailable},
		{-40 * ms, 70 * ms, auction.AuctionClosed},
	} {
		r := newRelay()
		closeAt := c.left - r.SlotStart(onSale.Slot)
		r.config.CloseAt = func(auction.Slot) *time.Duration { return &closeAt }
		r.TimeDoubt = func() message.TimeDoubt {
			return message.TimeDoubt{Earlier: max(-c.doubt, 0), Later: max(c.doubt, 0)}
		}
		request := r.offer(listed(1), 5)
		assert.Equal(t, c.want, r.refusals[request], "%+v", c)
	}
}

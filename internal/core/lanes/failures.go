package lanes

import (
	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/core/level"
)

// WithdrawFailed has every relay drop a bid's pledges, at whichever relays and with whichever sequences it was sent, now or later.
// done hears whether a quorum has voted for that.
func (k *Keeper) WithdrawFailed(pledged *auction.Bid, done func(won bool)) {
	if k.Level < level.Facts { // a cut can name only a sequence
		k.Withdraw(pledged, done)
		return
	}
	r := k.cut(auction.Failure(pledged.Key, pledged.Rank))
	r.waiting = append(r.waiting, done)
}

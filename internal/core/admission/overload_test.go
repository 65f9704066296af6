package admission

import (
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tollgate-relay/tollgate/internal/base/knownbug"
	"github.com/tollgate-relay/tollgate/internal/core/host"
	"github.com/tollgate-relay/tollgate/internal/core/message"
	"github.com/tollgate-relay/tollgate/internal/core/register"
	"github.com/tollgate-relay/tollgate/internal/core/roster"
)

// Fourteen builders top each other for two seconds, each with twenty blobs of its own. Admission cannot tell
// which bids bring new blobs, so it asks for them all, and the best may wait behind any of the others.
func TestTheBestBidIsCheckedInTimeThoughEveryBuilderHasItsOwnBlobs(t *testing.T) {
	const builders, proofs, burst, gap, inTime = 14, 20 * 20 * ms, 2100 * ms, 10 * ms, 1200 * ms
	r, checkedAt, proved := newRelay(), map[host.RequestID]time.Duration{}, map[byte]time.Duration{}
	var best host.RequestID
	var busyUntil time.Duration
	for n := 0; r.Now < start+burst+inTime; n++ {
		if r.Now < start+burst {
			best = r.offer(listed(byte(1+n%builders)), uint64(1+n))
		}
		for _, request := range r.asked() {
			builder := r.offered[request].Rank.Builder[0]
			if proved[builder] == 0 {
				busyUntil = max(busyUntil, r.Now) + proofs
				proved[builder] = busyUntil
				require.Less(t, r.Now-start, proofs, "validation would by now be behind and put the best bid first, which this model leaves out")
			}
			checkedAt[request] = proved[builder]
			r.stage(request)
			r.step(func() { r.Shipped(r.uploadOf(request, 0).Bid, 0) })
			for region := range roster.Region(2) { // disks and links keep up
				r.hear(3, &message.Receipt{Write: message.Write{ID: r.uploadOf(request, 0).Bid.ID, Entry: r.Self.ID}, Receipt: register.Receipt{Region: region}})
			}
		}
		for _, request := range slices.Sorted(maps.Keys(checkedAt)) {
			if checkedAt[request] <= r.Now && r.uploading[request] != nil {
				r.finish(request, nil)
			}
		}
		r.wait(gap)
	}
	var breach error
	if at, asked := checkedAt[best]; !asked || at > r.Now {
		breach = fmt.Errorf("the best bid was not checked within %v, and the relay has %v of proofs left to do", inTime, busyUntil-r.Now)
	}
	knownbug.Expect(t, "S7", breach)
}

package sim

import (
	"errors"
	"testing"

	"github.com/tollgate-relay/tollgate/internal/base/knownbug"
)

// A change to the core may play these seeds differently. A sweep from any then finds others.
func TestNoFailedBidIsRecordedAsDeliveredInTurmoil(t *testing.T) {
	var breach error
	for _, seed := range []uint64{1500041000565, 1500042003181, 1750042002150} {
		for _, v := range Run(seed, Trace{}).Violations {
			if v.Property == Recorded {
				breach = errors.Join(breach, errors.New(v.String()))
			}
		}
	}
	knownbug.Expect(t, "M12", breach)
}

package gossip

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tollgate-relay/tollgate/internal/base/knownbug"
	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/core/message"
	"github.com/tollgate-relay/tollgate/internal/core/register"
	"github.com/tollgate-relay/tollgate/internal/peer/transport"
)

func TestTheLanesOfManyBuildersDoNotTravelAsBulk(t *testing.T) {
	const builders, headerBytes = 20, 1200
	var steps []message.Stored
	newNetwork().do(0, func(r *relay) {
		for builder := range byte(builders) {
			bid := bidOf(1 + uint64(builder))
			bid.Rank.Builder, bid.Sequence, bid.Header = auction.PublicKey{1 + builder}, 1, make([]byte, headerBytes)
			r.Merge(bid, 0, nil)
		}
		steps = r.describe(new(message.Pull), 1, register.AllSteps).Steps
	})
	require.Len(t, steps, builders)
	size := 0
	for i := range steps {
		size += len(message.Encode(&steps[i]))
	}
	var breach error
	if size > transport.MaxControlSize {
		breach = fmt.Errorf("one reply has %d bytes of lanes", size)
	}
	knownbug.Expect(t, "Y3", breach)
}

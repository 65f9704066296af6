package relay

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tollgate-relay/tollgate/internal/base/codec"
	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/core/roster"
	"github.com/tollgate-relay/tollgate/internal/peer/rpc"
)

// lenders are peers of which those before the first that lives never answer.
type lenders struct {
	rpc.Peers
	firstAlive roster.RelayID
}

func (l lenders) Call(ctx context.Context, to roster.RelayID, _ rpc.Method, _ []byte) ([]byte, error) {
	if to < l.firstAlive {
		<-ctx.Done()
		return nil, ctx.Err()
	}
	return codec.Marshal(&lentGasLimit{60}), nil
}

func TestDeadVotersHardlyDelayAGasLimit(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var voters []roster.RelayID
		for id := range roster.RelayID(35) {
			voters = append(voters, id)
		}
		start := time.Now()
		require.EqualValues(t, 60, askForGasLimit(t.Context(), lenders{firstAlive: 23}, voters, auction.Key{}))
		require.Less(t, time.Since(start), 250*time.Millisecond)
	})
}

package terms

import (
	"log/slog"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tollgate-relay/tollgate/internal/chain/eth"
	"github.com/tollgate-relay/tollgate/internal/chain/eth/ethtest"
	"github.com/tollgate-relay/tollgate/internal/core/auction"
)

type forked struct {
	*world
	network *eth.Network
}

func (f forked) Network() *eth.Network { return f.network }

func TestNoBidIsFiledUnderTheAuctionOfANodeThatMissedGloas(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w, gloas := new(world), ethtest.Network(eth.Gloas, time.Unix(0, 0), 12*time.Second)
		w.here.Store(&registered)
		a := New(forked{w, gloas}, w, slog.New(slog.DiscardHandler))
		sound := ethtest.Attributes(gloas, 10, auction.Hash{1}, 0)
		outdated := *sound
		outdated.ParentNumber = 9
		a.Open(outdated.Opening())
		require.Empty(t, a.Attributes(sound.Key()), "a bid must wait for the true auction")
		a.Open(sound.Opening())
		time.Sleep(time.Second)
		suited, _, err := a.SuitedTo(traceFor(sound, registered))
		require.NoError(t, err)
		require.Len(t, suited, 1)
		require.Equal(t, sound.Opening(), suited[0].Opening())
		require.NoError(t, a.Close())
	})
}

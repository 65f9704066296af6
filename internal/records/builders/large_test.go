package builders

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/core/trust"
)

// A voter that took over a second for this could never confirm its list, and refused every bid.
func TestConfirmingAListThatHasNotChangedDoesNotCopyIt(t *testing.T) {
	const decisions = 5000
	var entries []trust.Entry
	for i := range decisions {
		entries = append(entries, trust.Suspend(auction.PublicKey{7, byte(i)}, auction.Slot(i)))
	}
	n := start(t)
	for _, r := range n.relays {
		r.stop() // so that nothing else allocates
	}
	for _, r := range n.relays {
		r.takeIn(encode(entries))
		r.digest()
	}
	require.Less(t, testing.AllocsPerRun(5, func() { require.NoError(t, n.relays[0].confirm(t.Context())) }), float64(decisions))
}

package headers

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// The node of another roster can move the board, which then takes in no more of the slot's terms.
func TestNoWinnerIsNamedForASlotThatHasLeftTheBoard(t *testing.T) {
	r := newRelay().at(start).refresh()
	r.store(1, start)
	require.True(t, r.Snapshot().Serves(key, start))
	r.host.Notices.Forget(key.Slot + 1)
	require.False(t, r.Snapshot().Serves(key, start))
}

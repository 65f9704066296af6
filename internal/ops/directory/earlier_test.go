package directory

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tollgate-relay/tollgate/internal/core/membership"
	"github.com/tollgate-relay/tollgate/internal/core/node"
	"github.com/tollgate-relay/tollgate/internal/records/datadir"
)

// The release before v0.6.0 wrote these files at cy. Its leaver ada is not drained, one plan is waiting and another was withdrawn.
func TestTheRostersOfTheLastReleaseOpenWhole(t *testing.T) {
	_, err := datadir.ReadRun("testdata")
	require.NoError(t, err)
	saved := datadir.ReadRosters("testdata")
	require.Len(t, saved, 2)
	planned, err := Read(saved[1].Document)
	require.NoError(t, err)
	config := membership.Config{Node: node.Config{Self: 3, SlotDuration: time.Second}, Key: planned.Keys[3], Installed: planned, Saved: saved, Read: Read}
	epochs, err := membership.New(config, node.Time{})
	require.NoError(t, err)

	held := epochs.List()
	require.Len(t, held, 2)
	assert.EqualValues(t, 79, held[0].From)
	assert.Equal(t, planned.Replaces, held[0].Fingerprint)
	assert.False(t, held[0].Untraced)
	require.Len(t, held[0].Former, 1)
	assert.Equal(t, "ada", held[0].Former[0].Names[1])
	assert.Equal(t, membership.Undecided, held[1].From)
}

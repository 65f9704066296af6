package live

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tollgate-relay/tollgate/internal/ops/slots"
)

func TestAMissedSlotIsListedAmongTheWinnersUntilItProvesOtherwise(t *testing.T) {
	var p Page
	listed := func(stories ...slots.Story) []winner {
		p.reviews.take(9, stories)
		return p.withEndings([]winner{{Slot: 9, Outcome: slots.Unknown}, {Slot: 7, Outcome: slots.Delivered}}, p.reviews.endings)
	}
	want := []winner{{Slot: 9, Outcome: slots.Missed}, {Slot: 8, Outcome: slots.Missed, Unpublished: true}, {Slot: 7, Outcome: slots.Delivered}}
	require.Equal(t, want, listed(slots.Story{Slot: 8, Outcome: slots.Missed}, slots.Story{Slot: 9, Outcome: slots.Missed}))
	require.Equal(t, want, listed(slots.Story{Slot: 8, Outcome: slots.Unknown}), "its witness has gone")
	require.Len(t, listed(slots.Story{Slot: 8, Outcome: slots.Unsold}), 2)
}

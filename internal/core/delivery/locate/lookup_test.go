package locate

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/core/message"
)

func TestADiskVouchesOnlyForSlotsThatOpenedAfterItsRefill(t *testing.T) {
	for refilledAt, want := range map[auction.Slot]bool{0: true, 7: true, 8: false, 11: false} {
		require.Equal(t, want, (&Lookup{Locate: message.Locate{Slot: 10}, RefilledAt: &refilledAt}).wholeDisk(), refilledAt)
	}
	require.False(t, (&Lookup{}).wholeDisk())
}

func TestADiskThatIsRefillingVouchesForSlotsSinceItsLoss(t *testing.T) {
	for keptFrom, want := range map[auction.Slot]bool{0: false, 9: true, 10: true, 11: false} {
		require.Equal(t, want, (&Lookup{Locate: message.Locate{Slot: 10}, KeptFrom: keptFrom}).wholeDisk(), keptFrom)
	}
	require.False(t, (&Lookup{Locate: message.Locate{Slot: 10}, KeptFrom: 1, Partial: true}).wholeDisk())
}

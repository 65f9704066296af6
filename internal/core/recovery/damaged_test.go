package recovery

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
)

type inSlotTen struct{ Node }

func (inSlotTen) Slots() (oldest, newest auction.Slot) { return 8, 10 }

func TestDamageEndsAVotersWordOnlyForTheSlotsThatItMayHaveHit(t *testing.T) {
	r := &Recovery{node: inSlotTen{}}
	for _, find := range []struct{ before, keptFrom auction.Slot }{{9, 9}, {3, 9}, {0, 11}, {50, 11}} {
		r.Damaged(find.before)
		require.Equal(t, find.keptFrom, r.KeptFrom(), find)
	}
}

package admission

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
)

func TestOnlyABuildersOwnFaultMeansProbation(t *testing.T) {
	// Whether a builder's next bid still competes by value after each refusal.
	for code, want := range map[auction.Code]struct{ listed, stranger bool }{
		auction.Unregistered:      {true, true},
		auction.UnknownParent:     {true, true},
		auction.UnknownFork:       {true, true},
		auction.PastSlot:          {true, true},
		auction.Unavailable:       {true, true},
		auction.WrongAttributes:   {true, false},
		auction.WrongFeeRecipient: {true, false},
		auction.BadPayload:        {false, false},
		auction.SimulationFailed:  {false, false},
		auction.UploadTimedOut:    {false, false},
	} {
		for listed, competes := range map[bool]bool{true: want.listed, false: want.stranger} {
			s, offers := NewSources(), []*Waiting{offer(1, "builder", listed)}
			for _, refusal := range []*auction.Refusal{nil, {Code: code}} {
				s.BeginUpload(offers[0], now)
				endUpload(s, offers[0], refusal, now)
			}
			assert.Equal(t, competes, s.ForGrant(offers, now) != nil, "%s, listed: %t", code, listed)
		}
	}
}

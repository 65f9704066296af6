package web

import (
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
)

func TestAFloodWaitsOnlyBehindItself(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const flood = 10
		s, finish, answers := NewShare("signatures", 1), make(chan struct{}), make(chan error)
		for range flood {
			go func() { answers <- s.Run(t.Context(), "noisy", 1, func() error { <-finish; return nil }) }()
		}
		synctest.Wait()
		require.NoError(t, s.Run(t.Context(), "quiet", 1, func() error { return nil }))

		for range flood - 1 {
			var refusal *auction.Refusal
			require.ErrorAs(t, <-answers, &refusal)
			assert.Equal(t, auction.Overloaded, refusal.Code)
		}
		close(finish)
		require.NoError(t, <-answers)
		assert.Empty(t, s.lines)
	})
}

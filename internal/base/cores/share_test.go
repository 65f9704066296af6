package cores

import (
	"errors"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tollgate-relay/tollgate/internal/base/guard"
)

func TestEachSharedTaskRunsOnce(t *testing.T) {
	for _, tasks := range []int{0, 1, 2, 1000} {
		runs := make([]int, tasks)
		require.NoError(t, Share(tasks, func(i int) error { runs[i]++; return nil }))
		require.Equal(t, slices.Repeat([]int{1}, tasks), runs)
	}
}

func TestSharingGivesTheFirstFailure(t *testing.T) {
	failures := []error{nil, errors.New("first"), nil, errors.New("second")}
	require.Equal(t, failures[1], Share(len(failures), func(i int) error { return failures[i] }))
	require.Equal(t, guard.ErrPanicked, Share(2, func(i int) error { return failures[:1][i] }))
}

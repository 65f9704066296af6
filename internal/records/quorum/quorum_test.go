package quorum_test

import (
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tollgate-relay/tollgate/internal/records/quorum"
)

func seconds(n int) time.Duration { return time.Duration(n) * time.Second }

func TestCallWaitsNoLongerThanItMust(t *testing.T) {
	errDown := errors.New("down")
	// Each target answers after that many seconds, or fails then if it is negative. Two are enough.
	for name, c := range map[string]struct {
		targets, replies []int
		linger, took     int
	}{
		"the slowest is not awaited":     {targets: []int{1, 2, 9}, replies: []int{1, 2}, took: 2},
		"a failure is made good":         {targets: []int{-1, 2, 9}, replies: []int{2, 9}, took: 9},
		"two failures end it":            {targets: []int{-1, -2, 9}, took: 2},
		"lingering hears everyone":       {targets: []int{1, 2, 3}, linger: 5, replies: []int{1, 2, 3}, took: 3},
		"lingering gives up on the last": {targets: []int{1, 2, 9}, linger: 5, replies: []int{1, 2}, took: 5},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				two := func(in func(int) bool) bool {
					a, b, c := in(c.targets[0]), in(c.targets[1]), in(c.targets[2])
					return a && b || a && c || b && c
				}
				start := time.Now()
				replies, err := quorum.Call(t.Context(), c.targets, two, seconds(c.linger), func(target int) (int, error) {
					if time.Sleep(seconds(target).Abs()); target < 0 {
						return 0, errDown
					}
					return target, nil
				})
				require.Equal(t, c.replies, replies)
				require.Equal(t, c.replies == nil, errors.Is(err, errDown))
				require.Equal(t, seconds(c.took), time.Since(start))
				time.Sleep(time.Minute) // for the calls that carry on
			})
		})
	}
}

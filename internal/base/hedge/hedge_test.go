package hedge

import (
	"context"
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

// tries returns who is asked at each second of the first ten. A peer's number is its patience.
func tries(h *Policy[int]) map[int]int {
	asked := map[int]int{}
	for second := range 10 {
		if peer, due := h.Next(time.Duration(second)*time.Second, seconds); due {
			asked[second] = peer
		}
	}
	return asked
}

func seconds(n int) time.Duration { return time.Duration(n) * time.Second }

func TestTheQuickestGoesFirstAndAllGoBeforeAnyGoesTwice(t *testing.T) {
	var h Policy[int]
	require.Empty(t, tries(&h))
	h.Add(3, 1, 2, 1)
	require.Equal(t, map[int]int{0: 1, 1: 2, 3: 3, 6: 1, 7: 2, 9: 3}, tries(&h))
}

func TestBackingOffDoublesEachWait(t *testing.T) {
	h := Policy[int]{BackOff: true}
	h.Add(1)
	require.Equal(t, map[int]int{0: 1, 1: 1, 3: 1, 7: 1}, tries(&h))
}

func TestOnlyTheLatestPeersFailureEndsTheWait(t *testing.T) {
	var h Policy[int]
	h.Add(1, 2, 3)
	h.Next(0, seconds)
	h.Next(time.Second, seconds)
	h.Drop(1)
	_, due := h.Next(time.Second, seconds)
	require.False(t, due)
	h.Drop(2)
	peer, due := h.Next(time.Second, seconds)
	require.True(t, due)
	require.Equal(t, 3, peer)
}

func TestANewPeerWaitsOnlyForAFirstTry(t *testing.T) {
	var h Policy[int]
	h.Add(1)
	h.Next(0, seconds)
	h.Next(time.Second, seconds)
	h.Add(2)
	peer, due := h.Next(time.Second, seconds)
	require.True(t, due)
	require.Equal(t, 2, peer)
	h.Add(3)
	_, due = h.Next(time.Second, seconds)
	require.False(t, due)
}

func TestFirst(t *testing.T) {
	broken := errors.New("broken")
	call := func(ctx context.Context, peer string) (string, error) {
		switch peer {
		case "broken":
			return "", broken
		case "silent":
			<-ctx.Done()
			return "", ctx.Err()
		case "slow":
			time.Sleep(3 * time.Second)
		}
		return peer, nil
	}
	for name, c := range map[string]struct {
		peers []string
		reply string
		err   error
		took  time.Duration
	}{
		"nobody":                       {nil, "", ErrNoPeers, 0},
		"a failure costs no time":      {[]string{"broken", "sound"}, "sound", nil, 0},
		"silence costs the patience":   {[]string{"silent", "sound"}, "sound", nil, time.Second},
		"a late reply still counts":    {[]string{"slow", "broken", "silent"}, "slow", nil, 3 * time.Second},
		"all fail":                     {[]string{"broken"}, "", broken, 0},
		"the context ends the waiting": {[]string{"silent", "broken"}, "", context.DeadlineExceeded, time.Minute},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
				defer cancel()
				start := time.Now()
				reply, err := First(ctx, c.peers, time.Second, call)
				require.ErrorIs(t, err, c.err)
				require.Equal(t, c.reply, reply)
				require.Equal(t, c.took, time.Since(start))
			})
		})
	}
}

package devnet

import (
	"context"
	"fmt"
	"net/http"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/tollgate-relay/tollgate/internal/chain/eth"
	"github.com/tollgate-relay/tollgate/internal/lab/chain"
)

func TestAStallOfTheDevnetItselfIsReported(t *testing.T) {
	var out strings.Builder
	d := &Devnet{Options: Options{Dir: t.TempDir(), Out: &out}}
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
		defer cancel()
		start := time.Now()
		d.watchUsage(ctx, func() usage {
			if time.Since(start) < 5*time.Second {
				return usage{at: time.Now()}
			}
			return usage{time.Now().Add(11 * time.Second), time.Second, 3}
		})
	})
	assert.Equal(t, 1, strings.Count(out.String(), "stalled"))
	assert.Contains(t, out.String(), "stalled for 11.25s, which cut every link. It used 1s of CPU and collected garbage 3 times")
	assert.FileExists(t, filepath.Join(d.Dir, "stall.txt"))
}

// readyFrom is the admin listener of a relay that starts at a time.
type readyFrom time.Time

func (r readyFrom) RoundTrip(*http.Request) (*http.Response, error) {
	if time.Now().Before(time.Time(r)) {
		return nil, syscall.ECONNREFUSED
	}
	return &http.Response{StatusCode: http.StatusOK, Body: http.NoBody}, nil
}

func TestARelayWhoseLateStartHoldsUpTheLoadIsNamed(t *testing.T) {
	var out strings.Builder
	synctest.Test(t, func(t *testing.T) {
		d := &Devnet{Options: Options{Out: &out}, Plan: &chain.Plan{}}
		d.network = &eth.Network{GenesisTime: time.Now().Add(5 * time.Second), SlotDuration: 12 * time.Second}
		for i, takes := range []time.Duration{4 * time.Second, 20 * time.Second, time.Second} {
			r := &Relay{admin: NewAdmin("", "relay.test"), process: &process{}}
			r.Name, r.admin.client.Transport = fmt.Sprint("tokyo-", i+1), readyFrom(time.Now().Add(takes))
			d.relays = append(d.relays, r)
		}
		assert.NoError(t, d.awaitRelays(t.Context()))
	})
	assert.Equal(t, 1, strings.Count(out.String(), "was ready only"))
	assert.Contains(t, out.String(), "tokyo-2 was ready only 15s after the first auction opened")
}

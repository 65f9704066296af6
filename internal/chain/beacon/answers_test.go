package beacon

import (
	"cmp"
	"context"
	"fmt"
	"net/http"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tollgate-relay/tollgate/internal/chain/eth"
	"github.com/tollgate-relay/tollgate/internal/core/auction"
)

// importer is a node that works on a block once, and calls any other copy a duplicate.
type importer struct {
	takes time.Duration
	// gossiped means that it had the block before it was given it, and blames that it refuses the payload.
	gossiped, blames bool
	client           string
}

func (i importer) feed() *feed {
	var seen atomic.Bool
	seen.Store(i.gossiped)
	done := time.Now().Add(i.takes)
	mux := http.NewServeMux()
	mux.HandleFunc("POST /eth/v2/beacon/blocks", func(w http.ResponseWriter, _ *http.Request) {
		if seen.Swap(true) {
			http.Error(w, "duplicate block", http.StatusAccepted)
		} else if time.Sleep(time.Until(done)); i.blames {
			http.Error(w, "RejectedByExecutionEngine", http.StatusBadRequest)
		}
	})
	mux.HandleFunc("GET /eth/v1/beacon/headers/"+publishedRoot.String(), func(w http.ResponseWriter, r *http.Request) {
		if i.blames || time.Now().Before(done) {
			http.NotFound(w, r)
			return
		}
		fmt.Fprintf(w, `{%s,"root":"%s"}}`, heldOnChain, publishedRoot)
	})
	mux.Handle("GET /eth/v1/node/version", cannedAnswer{200, fmt.Sprintf(`{"data":{"version":"%s/v1"}}`, cmp.Or(i.client, "Lighthouse"))})
	return newFeed((&wire{handler: mux}).node())
}

func publishOnce(t *testing.T, client *Client) auction.Verdict {
	ctx, cancel := context.WithTimeout(t.Context(), 3*time.Second)
	defer cancel()
	verdict, _ := client.Publish(ctx, eth.Fulu, publishedRoot, []byte("block"), time.Minute)
	return verdict
}

func TestBlameWaitsForANodeThatHasTheBlockInHand(t *testing.T) {
	const takes = 1400 * time.Millisecond
	for name, c := range map[string]struct {
		other importer
		want  auction.Verdict
	}{
		"it validates slowly":       {importer{takes: takes}, auction.Broadcast},
		"it imports another's copy": {importer{takes: takes, gossiped: true}, auction.Broadcast},
		"it may have withheld it":   {importer{takes: takes, gossiped: true, client: "Grandine"}, auction.Unproven},
		"it agrees in the end":      {importer{takes: takes, blames: true}, auction.InvalidPayload},
		"it never imports it":       {importer{gossiped: true, blames: true}, auction.Unproven},
	} {
		synctest.Test(t, func(t *testing.T) {
			client, start := &Client{feeds: []*feed{c.other.feed(), importer{blames: true}.feed()}}, time.Now()
			second := make(chan auction.Verdict, 1)
			time.AfterFunc(500*time.Millisecond, func() { second <- publishOnce(t, client) })
			first, took := publishOnce(t, client), time.Since(start)
			require.Equal(t, auction.Unproven, <-second, name)
			require.Contains(t, []auction.Verdict{auction.Unproven, c.want}, first, name)
			time.Sleep(takes)
			require.Equal(t, c.want, publishOnce(t, client), name)
			require.LessOrEqual(t, took, 2*time.Second, name)
		})
	}
}

func TestBlameWaitsForANodeHoweverSlowItIs(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		client := &Client{feeds: []*feed{importer{takes: 10 * time.Second}.feed(), importer{blames: true}.feed()}}
		for start := time.Now(); time.Since(start) < 10*time.Second; time.Sleep(600 * time.Millisecond) {
			require.Equal(t, auction.Unproven, publishOnce(t, client))
		}
		require.Equal(t, auction.Broadcast, publishOnce(t, client))
	})
}

// probed has a relay find that a node does not answer in time.
func probed(t *testing.T, client *Client, slow *feed) {
	sound := slow.node.http
	slow.node.http = (&wire{handler: http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) { <-r.Context().Done() })}).node().http
	ctx, cancel := context.WithTimeout(t.Context(), retryDelay+probePatience+time.Millisecond)
	defer cancel()
	(&follower{Client: client, feed: slow}).keepProbing(ctx)
	slow.node.http = sound
}

func TestAFrozenNodeDoesNotDelayTheNextTryAtAnother(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		client := &Client{feeds: []*feed{new(publisher{status: 202, words: "duplicate"}).feed(t), importer{takes: 3 * time.Second, client: "Grandine"}.feed()}}
		probed(t, client, client.feeds[1])
		start := time.Now()
		verdict, took := publishOnce(t, client), time.Since(start)
		time.Sleep(requestTimeout)
		require.Equal(t, auction.Unproven, verdict)
		require.Less(t, took, 50*time.Millisecond)
		require.Equal(t, auction.Broadcast, publishOnce(t, client), "its late answer still counts")
		time.Sleep(requestTimeout)
	})
}

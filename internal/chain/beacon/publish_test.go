package beacon

import (
	"fmt"
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tollgate-relay/tollgate/internal/chain/eth"
	"github.com/tollgate-relay/tollgate/internal/core/auction"
)

func TestPublishVerdicts(t *testing.T) {
	root := auction.Hash{1}
	// answering makes a node that gives one status to a block and another to a look-up of it.
	answering := func(publish, lookup int, optimistic bool, words ...string) *wire {
		mux := http.NewServeMux()
		mux.HandleFunc("POST /eth/v2/beacon/blocks", func(w http.ResponseWriter, r *http.Request) {
			if r.URL.Query().Get("broadcast_validation") != "consensus_and_equivocation" || r.Header.Get("Eth-Consensus-Version") != "fulu" {
				t.Errorf("wrong request: %s %v", r.URL, r.Header)
			}
			w.WriteHeader(publish)
			fmt.Fprintf(w, `{"message":"the node's words %s"}`, words)
		})
		mux.HandleFunc("GET /eth/v1/beacon/headers/"+root.String(), func(w http.ResponseWriter, _ *http.Request) {
			w.WriteHeader(lookup)
			fmt.Fprintf(w, `{"execution_optimistic":%t,"data":{"root":"%s"}}`, optimistic, root)
		})
		mux.HandleFunc("GET /eth/v1/node/version", func(w http.ResponseWriter, _ *http.Request) {
			fmt.Fprint(w, `{"data":{"version":"Lighthouse/v8.0.0"}}`)
		})
		return &wire{handler: mux}
	}
	rejecting, syncing := answering(400, 404, false), answering(503, 503, false)
	for name, c := range map[string]struct {
		nodes []*wire
		want  auction.Verdict
	}{
		"imported":                   {[]*wire{answering(200, 404, false)}, auction.Broadcast},
		"broadcast but not imported": {[]*wire{answering(202, 404, false)}, auction.Broadcast},
		"refused as a duplicate":     {[]*wire{answering(400, 200, false)}, auction.Broadcast},
		"held but not yet executed":  {[]*wire{answering(400, 200, true)}, auction.Unreachable},
		"still importing it":         {[]*wire{answering(400, 404, false, "duplicate")}, auction.Unreachable},
		"invalid":                    {[]*wire{rejecting}, auction.Rejected},
		"syncing":                    {[]*wire{syncing}, auction.Unreachable},
		"one syncing, one rejecting": {[]*wire{syncing, rejecting}, auction.Rejected},
		"one of three broadcasts it": {[]*wire{syncing, rejecting, answering(200, 404, false)}, auction.Broadcast},
	} {
		t.Run(name, func(t *testing.T) {
			client := new(Client)
			for _, w := range c.nodes {
				client.feeds = append(client.feeds, newFeed(w.node()))
			}
			verdict, detail := client.Publish(t.Context(), eth.Fulu, root, []byte("block"))
			require.Equal(t, c.want, verdict)
			if verdict != auction.Broadcast {
				require.Contains(t, detail, "the node's words")
			}
		})
	}
}

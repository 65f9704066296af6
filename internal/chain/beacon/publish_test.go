package beacon

import (
	"cmp"
	"fmt"
	"net/http"
	"net/http/httptest"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tollgate-relay/tollgate/internal/chain/eth"
	"github.com/tollgate-relay/tollgate/internal/core/auction"
)

var publishedRoot = auction.Hash{1}

// What a node says of a block that it holds.
const (
	heldOnChain    = `"execution_optimistic":false,"data":{"canonical":true`
	heldOffChain   = `"execution_optimistic":false,"data":{"canonical":false`
	heldUnexecuted = `"execution_optimistic":true,"data":{"canonical":true`
)

// publisher is how a node answers a block, and then a look-up of it.
type publisher struct {
	status              int
	words, held, client string
	// silent leaves out the body, and offline is of its execution client.
	silent, offline bool
}

func (p *publisher) feed(t *testing.T) *feed {
	mux := http.NewServeMux()
	mux.HandleFunc("POST /eth/v2/beacon/blocks", func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Query().Get("broadcast_validation") != "consensus_and_equivocation" || r.Header.Get("Eth-Consensus-Version") != "fulu" {
			t.Errorf("wrong request: %s %v", r.URL, r.Header)
		}
		w.WriteHeader(p.status)
		if p.status != http.StatusOK && !p.silent || p.words != "" {
			fmt.Fprintf(w, `{"message":"the node's words: %s"}`, p.words)
		}
	})
	mux.HandleFunc("GET /eth/v1/beacon/headers/"+publishedRoot.String(), func(w http.ResponseWriter, _ *http.Request) {
		if p.held == "" {
			w.WriteHeader(http.StatusNotFound)
			return
		}
		fmt.Fprintf(w, `{%s,"root":"%s"}}`, p.held, publishedRoot)
	})
	mux.Handle("GET /eth/v1/node/syncing", cannedAnswer{200, fmt.Sprintf(`{"data":{"el_offline":%t}}`, p.offline)})
	mux.HandleFunc("GET /eth/v1/node/version", func(w http.ResponseWriter, _ *http.Request) {
		fmt.Fprintf(w, `{"data":{"version":"%s/v1"}}`, cmp.Or(p.client, "Lighthouse"))
	})
	return newFeed((&wire{handler: mux}).node())
}

func TestPublishVerdicts(t *testing.T) {
	const (
		prysmSlotFilled = "block for slot 7 already exists in fork choice: block is equivocated"
		prysmBadPayload = "received an INVALID payload from execution engine"
	)
	rejecting, syncing, importing := publisher{status: 400}, publisher{status: 503}, publisher{status: 400, words: "duplicate"}
	for name, c := range map[string]struct {
		nodes []publisher
		want  auction.Verdict
	}{
		"imported":                         {[]publisher{{status: 200, held: heldOnChain}}, auction.Broadcast},
		"200 before its engine has run":    {[]publisher{{status: 200, held: heldUnexecuted, client: "Grandine"}}, auction.Relayed},
		"accepted unseen":                  {[]publisher{{status: 202}}, auction.Unproven},
		"accepted as a duplicate":          {[]publisher{{status: 202, held: heldOnChain}}, auction.Broadcast},
		"refused as a duplicate":           {[]publisher{{status: 400, held: heldOnChain}}, auction.Broadcast},
		"500, but held":                    {[]publisher{{status: 500, words: "BLOCK_ERROR_ALREADY_KNOWN", held: heldOnChain}}, auction.Broadcast},
		"held but not yet executed":        {[]publisher{{status: 400, held: heldUnexecuted}}, auction.Unproven},
		"held behind a rival":              {[]publisher{{status: 400, held: heldOffChain}}, auction.Unproven},
		"held as an equivocation":          {[]publisher{{status: 400, words: "block exibits equivocation", held: heldOnChain}}, auction.Rejected},
		"held by a client that withholds":  {[]publisher{{status: 202, held: heldOnChain, client: "Grandine"}}, auction.Unproven},
		"Prysm has this block in the slot": {[]publisher{{status: 400, words: prysmSlotFilled, held: heldOnChain}}, auction.Broadcast},
		"Prysm has another in the slot":    {[]publisher{{status: 400, words: prysmSlotFilled}}, auction.Rejected},
		"still importing it":               {[]publisher{importing}, auction.Unproven},
		"invalid":                          {[]publisher{{status: 400, words: "Invalid block: StateRootMismatch"}}, auction.Rejected},
		"the engine refuses the payload":   {[]publisher{{status: 400, words: "ExecutionPayloadError(RejectedByExecutionEngine"}}, auction.InvalidPayload},
		"Prysm's engine refuses it":        {[]publisher{{status: 500, words: prysmBadPayload}}, auction.InvalidPayload},
		"the engine is down":               {[]publisher{{status: 400, words: "ExecutionPayloadError(RequestFailed"}}, auction.Rejected},
		"a proxy quotes the request":       {[]publisher{{status: 502, words: "Post " + publishPath + ": refused"}}, auction.Unreachable},
		"a duplicate quotes the request":   {[]publisher{{status: 400, words: publishPath, held: heldOnChain}}, auction.Broadcast},
		"a proxy has a node's words":       {[]publisher{{status: 502, words: prysmBadPayload}}, auction.Unreachable},
		"broadcast and not imported":       {[]publisher{{status: 202, silent: true, client: "teku"}}, auction.Dropped},
		"not imported, with no engine":     {[]publisher{{status: 202, silent: true, offline: true}}, auction.Unproven},
		"not looked at":                    {[]publisher{{status: 202, silent: true, client: "Grandine"}}, auction.Unproven},
		"syncing":                          {[]publisher{syncing}, auction.Unreachable},
		"one syncing, one rejecting":       {[]publisher{syncing, rejecting}, auction.Rejected},
		"one importing, one rejecting":     {[]publisher{importing, rejecting}, auction.Unproven},
		"one of three broadcasts it":       {[]publisher{syncing, rejecting, {status: 200, held: heldOnChain}}, auction.Broadcast},
	} {
		t.Run(name, func(t *testing.T) {
			client := new(Client)
			for _, node := range c.nodes {
				client.feeds = append(client.feeds, node.feed(t))
			}
			verdict, detail := client.Publish(t.Context(), eth.Fulu, publishedRoot, []byte("block"), time.Minute)
			require.Equal(t, c.want, verdict)
			if !verdict.IsPublic() && !c.nodes[0].silent {
				require.Contains(t, detail, "the node's words")
			}
		})
	}
}

func TestTheReasonForARejectionNamesNoAddress(t *testing.T) {
	stopped := httptest.NewServer(nil)
	stopped.Close()
	dead, err := newNode(stopped.URL)
	require.NoError(t, err)
	client := &Client{feeds: []*feed{new(publisher{status: 400, words: "no engine at http://el.internal:8551, 10.0.0.7:8551 or [fd00::7]:8551"}).feed(t), {node: dead}}}
	_, detail := client.Publish(t.Context(), eth.Fulu, publishedRoot, []byte("block"), time.Minute)
	require.Contains(t, detail, "node 2: it cannot be reached")
	require.Contains(t, detail, "no engine at")
	require.NotRegexp(t, `127\.0|el\.internal|10\.0|fd00`, detail)
}

func TestAnEquivocationDoesNotBecomeADuplicate(t *testing.T) {
	node := &publisher{status: 400, words: "equivocation", held: heldOnChain}
	client := &Client{feeds: []*feed{node.feed(t)}}
	client.Publish(t.Context(), eth.Fulu, publishedRoot, []byte("block"), time.Minute)

	node.status, node.words = 202, "duplicate block"
	verdict, _ := client.Publish(t.Context(), eth.Fulu, publishedRoot, []byte("block"), time.Minute)
	require.Equal(t, auction.Unproven, verdict)
}

func TestAProxysPageIsNoBroadcast(t *testing.T) {
	for _, status := range []int{http.StatusOK, http.StatusFound, http.StatusSeeOther, http.StatusTemporaryRedirect} {
		proxy := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			switch {
			case r.URL.Path == "/eth/v1/node/version":
				fmt.Fprint(w, `{"data":{"version":"Lighthouse/v1"}}`)
			case status == http.StatusOK:
				fmt.Fprint(w, "<html>Sign in</html>")
			case r.URL.Path != "/sign-in":
				http.Redirect(w, r, "/sign-in", status)
			}
		}))
		node, err := newNode(proxy.URL)
		require.NoError(t, err)
		verdict, _ := (&Client{feeds: []*feed{{node: node}}}).Publish(t.Context(), eth.Fulu, publishedRoot, []byte("block"), time.Minute)
		proxy.Close()
		require.Equal(t, auction.Unreachable, verdict, status)
	}
}

func TestANodeThatHasNotNamedItsClientVouchesForNothing(t *testing.T) {
	for _, unsafe := range []bool{false, true} {
		f := new(publisher{status: 202, held: heldOnChain, client: "Grandine"}).feed(t)
		f.node.unsafe = unsafe
		require.NoError(t, f.node.checkValidates(t.Context()))
		sound := f.node.http
		f.node.http = (&wire{handler: cannedAnswer{status: 503}}).node().http
		require.Equal(t, unsafe, f.node.checkValidates(t.Context()) == nil)
		require.False(t, f.node.provesPublic(header{root: publishedRoot, canonical: true}))

		f.node.http = sound
		verdict, _ := (&Client{feeds: []*feed{f}}).Publish(t.Context(), eth.Fulu, publishedRoot, []byte("block"), time.Minute)
		require.Equal(t, auction.Unproven, verdict)
	}
}

func TestAHungNodeDoesNotHoldBackAnothersBlame(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		hung := &wire{handler: http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) { <-r.Context().Done() })}
		client := &Client{feeds: []*feed{new(publisher{status: 400, words: "RejectedByExecutionEngine"}).feed(t), newFeed(hung.node())}}
		start := time.Now()
		verdict, _ := client.Publish(t.Context(), eth.Fulu, publishedRoot, []byte("block"), time.Minute)
		require.Equal(t, auction.InvalidPayload, verdict)
		require.Less(t, time.Since(start), time.Second)
		time.Sleep(requestTimeout)
	})
}

func TestABlockDoesNotWaitForANodeToNameItsClient(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		slow := &wire{handler: http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if r.Method == http.MethodGet {
				time.Sleep(2 * time.Second)
				fmt.Fprint(w, `{"data":{"version":"Lighthouse/v1"}}`)
			}
		})}
		client := &Client{feeds: []*feed{newFeed(slow.node())}}
		for _, want := range []auction.Verdict{auction.Unreachable, auction.Relayed} {
			verdict, _ := client.Publish(t.Context(), eth.Fulu, publishedRoot, []byte("block"), time.Minute)
			require.Equal(t, want, verdict)
		}
	})
}

func TestCaplinIsKnownUnderAnotherName(t *testing.T) {
	client := &Client{feeds: []*feed{new(publisher{status: 200, client: "a fork of Caplin"}).feed(t)}}
	verdict, detail := client.Publish(t.Context(), eth.Fulu, publishedRoot, []byte("an invalid block"), time.Minute)
	require.Equal(t, auction.Unreachable, verdict)
	require.Contains(t, detail, ErrNoValidation.Error())
}

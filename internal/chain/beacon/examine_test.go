package beacon

import (
	"cmp"
	"fmt"
	"net/http"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tollgate-relay/tollgate/internal/base/wait"
	"github.com/tollgate-relay/tollgate/internal/chain/eth"
	"github.com/tollgate-relay/tollgate/internal/chain/eth/ethtest"
	"github.com/tollgate-relay/tollgate/internal/core/auction"
)

// examinee holds a Gloas block. It answers its envelope, and then a look-up of that, as told.
type examinee struct {
	client, state, header string
	answer, lookup        http.Handler
}

var (
	takes, lacks = cannedAnswer{status: 200}, cannedAnswer{status: 404}
	shows        = cannedAnswer{200, string(publishedRoot[:])}
	blames       = cannedAnswer{202, "envelope import failed: ExecutionPayloadError(RejectedByExecutionEngine)"}
)

func after(delay time.Duration, handler http.Handler) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		wait.For(r.Context(), delay)
		handler.ServeHTTP(w, r)
	}
}

// inJSON shows the envelope in SSZ, and otherwise answers as told.
func inJSON(handler http.Handler) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		if r.Header.Get("Accept") == sszType {
			shows.ServeHTTP(w, r)
		} else {
			handler.ServeHTTP(w, r)
		}
	}
}

// examined gives some nodes an envelope, and returns what an examination reports five seconds later.
func examined(t *testing.T, final bool, nodes ...examinee) (reports []auction.Verdict) {
	t.Helper()
	synctest.Test(t, func(t *testing.T) {
		client := &Client{network: ethtest.Network(eth.Gloas, time.Now(), 12*time.Second)}
		for _, e := range nodes {
			mux := http.NewServeMux()
			mux.Handle("GET /eth/v1/node/version", saying(fmt.Sprintf(`{"data":{"version":%q}}`, cmp.Or(e.client, "Lighthouse"))))
			mux.Handle("GET /eth/v1/node/syncing", saying(`{"data":{`+e.state+`}}`))
			mux.Handle("GET /eth/v1/beacon/headers/{id}", saying(fmt.Sprintf(`{%s,"root":"%s"}}`, cmp.Or(e.header, heldOnChain), publishedRoot)))
			mux.Handle("POST /eth/v2/beacon/blocks", takes)
			mux.Handle("POST "+envelopesPath, e.answer)
			mux.Handle("GET "+envelopesPath+"/{id}", e.lookup)
			client.feeds = append(client.feeds, newFeed((&wire{handler: mux}).node()))
		}
		go client.PublishEnvelope(t.Context(), &eth.SignedBlock{Fork: eth.Gloas, Root: publishedRoot}, []byte("envelope"), time.Second, false)
		time.Sleep(5 * time.Second)
		client.Examine(1, publishedRoot, final, func(v auction.Verdict) { reports = append(reports, v) })
		time.Sleep(publishTimeout)
	})
	return reports
}

func TestANodesLackOfAPayloadCountsOnlyIfItCouldHaveImportedIt(t *testing.T) {
	nimbus := http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		http.Error(w, `{"message":"Invalid execution payload envelope","stacktraces":["Proposed envelope failed to add to the chain"]}`, http.StatusBadRequest)
	})
	for name, c := range map[string]struct {
		node examinee
		want auction.Verdict
	}{
		"200, and imported":           {examinee{answer: takes, lookup: shows}, auction.Broadcast},
		"blamed, and imported":        {examinee{answer: blames, lookup: shows}, auction.Broadcast},
		"200, and dropped":            {examinee{answer: takes, lookup: lacks}, auction.Dropped},
		"a bare 202":                  {examinee{answer: cannedAnswer{status: 202}, lookup: lacks}, auction.Dropped},
		"it came by gossip":           {examinee{answer: cannedAnswer{400, "Already received"}, lookup: lacks}, auction.Dropped},
		"Nimbus's refusal":            {examinee{answer: nimbus, lookup: lacks}, auction.Dropped},
		"the engine's refusal":        {examinee{answer: blames, lookup: lacks}, auction.InvalidPayload},
		"still at work":               {examinee{answer: after(10*time.Second, takes), lookup: lacks}, auction.Unproven},
		"it has just said 200":        {examinee{answer: after(4500*time.Millisecond, takes), lookup: lacks}, auction.Unproven},
		"held unexecuted":             {examinee{answer: takes, lookup: shows, header: heldUnexecuted}, auction.Unproven},
		"only its head is unexecuted": {examinee{answer: takes, lookup: shows, state: `"is_optimistic":true`}, auction.Unproven},
		"only its envelope is":        {examinee{answer: takes, lookup: inJSON(saying(`{"version":"gloas", "execution_optimistic": true,"data":{`))}, auction.Unproven},
		"dropped during the look":     {examinee{answer: takes, lookup: inJSON(lacks)}, auction.Unproven},
		"an equivocation":             {examinee{answer: cannedAnswer{400, "already exists: block is equivocated"}, lookup: lacks}, auction.Rejected},
		"its engine failed":           {examinee{answer: cannedAnswer{202, "ExecutionPayloadError(RequestFailed)"}, lookup: lacks}, auction.Unreachable},
		"its engine is away":          {examinee{answer: takes, lookup: lacks, state: `"el_offline":true`}, auction.Unreachable},
		"its engine is behind":        {examinee{answer: takes, lookup: lacks, state: `"is_optimistic":true`}, auction.Unreachable},
		"it never took it":            {examinee{answer: cannedAnswer{status: 503}, lookup: lacks}, auction.Unreachable},
		"a proxy lacks the path":      {examinee{answer: takes, lookup: http.NotFoundHandler()}, auction.Unreachable},
	} {
		require.Equal(t, []auction.Verdict{c.want}, examined(t, true, c.node), name)
	}
}

func TestAClientThatShowsAnEnvelopeBeforeRunningItIsBelievedOnlyAsTheSlotEnds(t *testing.T) {
	for _, client := range []string{"Prysm", "Grandine"} {
		node := examinee{client: client, answer: takes, lookup: shows}
		require.Equal(t, []auction.Verdict{auction.Unproven}, examined(t, false, node))
		require.Equal(t, []auction.Verdict{auction.Broadcast}, examined(t, true, node))
	}
}

func TestASlowNodesImportFollowsABrokenOnesBlame(t *testing.T) {
	broken, slow := examinee{answer: blames, lookup: lacks}, examinee{answer: cannedAnswer{status: 503}, lookup: after(3*time.Second, shows)}
	require.Equal(t, []auction.Verdict{auction.InvalidPayload, auction.Broadcast}, examined(t, false, broken, slow))
}

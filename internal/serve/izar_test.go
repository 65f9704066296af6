package serve_test

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tollgate-relay/tollgate/internal/chain/builderapi"
	"github.com/tollgate-relay/tollgate/internal/chain/eth"
	"github.com/tollgate-relay/tollgate/internal/chain/eth/ethtest"
	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/serve"
	"github.com/tollgate-relay/tollgate/internal/web/webtest"
)

type onNetwork struct {
	*gloasRelay
	network *eth.Network
}

func (r onNetwork) Network() *eth.Network { return r.network }

func TestWhatAProposerSignsWithBLSIsRefusedByNameInIzar(t *testing.T) {
	izar := ethtest.Network(eth.Izar, time.Now(), 12*time.Second)
	r := &gloasRelay{mux: webtest.NewMux()}
	defer serve.New(r.mux, onNetwork{r, izar}).Close()
	refused := func(reply webtest.Reply, what string) {
		t.Helper()
		require.Equal(t, http.StatusBadRequest, reply.Status)
		require.Contains(t, string(reply.Body), string(auction.UnknownFork))
		require.Contains(t, string(reply.Body), "is in izar, for which no spec says how a proposer signs "+what)
	}
	a, auth := ethtest.Attributes(izar, 1, auction.Hash{1}, 0), ethtest.RequestAuth(izar, 1, 0, ethtest.Host)
	short, _ := eth.AsPQ(a.Proposer)
	for _, key := range []fmt.Stringer{short, a.Proposer, ethtest.Validator(0).Public()} {
		named := fmt.Sprintf("/%d/%s/%s/%s", a.Slot, a.ParentHash, a.ParentRoot, key)
		refused(r.post(t, "/eth/v1/builder/execution_payload_bid"+named, "izar", ethtest.Encode(auth, true)), "a request to a builder")
		refused(r.answer(t, httptest.NewRequest(http.MethodGet, "/eth/v1/builder/execution_payload_bid_stream"+named, nil)), "a request to a builder")
		preferences := &builderapi.BuilderPreferencesRequest{Preferences: new(builderapi.BuilderPreferences), Auth: auth}
		refused(r.post(t, "/eth/v1/builder/builder_preferences/"+key.String(), "izar", ethtest.Encode(preferences, true)), "builder preferences")
	}
	refused(r.post(t, "/eth/v1/builder/validators", "izar", ethtest.Registration(izar, 0, time.Now()).SSZ()), "a registration")
	refused(r.post(t, builderapi.SignedTermsPath, "izar", []byte("terms")), "terms")
}

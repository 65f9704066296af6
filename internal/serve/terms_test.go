package serve_test

import (
	"context"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tollgate-relay/tollgate/internal/base/bubble"
	"github.com/tollgate-relay/tollgate/internal/base/wait"
	"github.com/tollgate-relay/tollgate/internal/chain/builderapi"
	"github.com/tollgate-relay/tollgate/internal/chain/eth"
	"github.com/tollgate-relay/tollgate/internal/chain/eth/ethtest"
	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/serve"
	"github.com/tollgate-relay/tollgate/internal/web/webtest"
)

// slowKeeper takes a second to set terms, and reports whether it did.
type slowKeeper struct {
	serve.TermsKeeper
	set chan bool
}

func (k slowKeeper) SetTerms(ctx context.Context, _ serve.TermsRequest) error {
	k.set <- wait.For(ctx, time.Second)
	return ctx.Err()
}

func TestARequestForTermsEndsWithItsSenderThoughItHasABody(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		keeper := slowKeeper{set: make(chan bool, 1)}
		conn := start(t, &fakeBackend{TermsKeeper: keeper}).Dial(t, 1)
		conn.Begin(t, builderapi.SetTermsPath+"/"+attributes.Proposer.String()+"?disable_optimistic=true", webtest.Headers{"X-Api-Key": "token"}, 2)
		conn.Send(t, []byte("{}"))
		time.Sleep(100 * time.Millisecond)
		require.NoError(t, conn.Close())
		require.False(t, <-keeper.set)
	})
}

func TestTermsThatWouldBeDroppedAreRefused(t *testing.T) {
	relay := start(t, &fakeBackend{TermsKeeper: slowKeeper{set: make(chan bool, 1)}, register: func([]eth.Registration) error { return nil }})
	path := builderapi.SetTermsPath + "/" + attributes.Proposer.String() + "?disable_optimistic=true&token=t"
	relay.Post(t, path, nil, []byte(`{"trusted_builders":["a"]}`)).RequireRefusal(t, http.StatusBadRequest, auction.Malformed)
	registration := ethtest.Registration(network, 0, network.GenesisTime).SSZ()
	relay.Post(t, "/eth/v1/builder/validators?token=t?trusted_builders=a", webtest.SendSSZ, registration).RequireRefusal(t, http.StatusBadRequest, auction.Malformed)
}

package gateway_test

import (
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tollgate-relay/tollgate/builder"
	"github.com/tollgate-relay/tollgate/internal/base/bubble"
	"github.com/tollgate-relay/tollgate/internal/chain/eth"
	"github.com/tollgate-relay/tollgate/internal/chain/eth/ethtest"
	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/gateway"
	"github.com/tollgate-relay/tollgate/internal/ingest/stream"
	"github.com/tollgate-relay/tollgate/internal/web/webtest"
)

// dated signs as an earlier release did.
func dated(owner, key *eth.SecretKey, lead time.Duration) stream.Authorization {
	return stream.Authorization{Gateway: key.Public(), Issued: time.Now().Add(lead).Unix()}.Signed(owner)
}

func TestARevocationEndsOpenStreams(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		r, key := startRelay(t, networkIn(eth.Electra)), eth.GenerateKey()
		old := gateway.Login{Key: key, Authorization: new(dated(ethtest.Builder(0), key, -time.Hour))}
		kept := authorized()
		revoked, current := startGateway(t, gateway.Config{Logins: []gateway.Login{old}}, r), startGateway(t, gateway.Config{Logins: []gateway.Login{kept}}, r)

		_, err := builder.Dialer{DialContext: bubble.Dial}.RevokeGateways(t.Context(), r.direct.URL, ethtest.Builder(0), *kept.Authorization)
		require.NoError(t, err)
		_, err = builder.Dialer{DialContext: bubble.Dial}.RevokeGateways(t.Context(), r.direct.URL, ethtest.Builder(0), *old.Authorization)
		require.ErrorContains(t, err, "cannot be kept")
		require.Eventually(t, func() bool { return strings.Contains(revoked.problems(), "revoked") }, soon, poll)
		require.Contains(t, revoked.bid(t, smallBid(r.network)).RequireRefusal(t, http.StatusForbidden, auction.BuilderNotAllowed), "revoked")
		current.requireSaved(t, smallBid(r.network), r)
	})
}

func TestARevocationVoidsAnAuthorizationThatWasShownBeforeItsDate(t *testing.T) {
	t.Parallel()
	r, key, owner := startRelay(t, networkIn(eth.Electra)), eth.GenerateKey(), ethtest.Builder(0)
	ahead := dated(owner, key, time.Hour)
	refusal := func() auction.Code {
		_, err := builder.Dialer{Authorization: &ahead}.Dial(t.Context(), r.direct.URL, key)
		var refused *builder.RefusedError
		require.ErrorAs(t, err, &refused)
		return refused.Code
	}
	require.Equal(t, auction.Malformed, refusal())
	_, err := builder.Dialer{}.RevokeGateways(t.Context(), r.direct.URL, owner)
	require.NoError(t, err)
	require.Equal(t, auction.BuilderNotAllowed, refusal())
}

func TestOnlyTheBuilderCanAuthorizeOrRevoke(t *testing.T) {
	t.Parallel()
	r, key, owner := startRelay(t, networkIn(eth.Electra)), eth.GenerateKey(), ethtest.Builder(0)
	refuses := func(want auction.Code, key *eth.SecretKey, authorization builder.Authorization) {
		t.Helper()
		_, err := builder.Dialer{Authorization: &authorization}.Dial(t.Context(), r.direct.URL, key)
		var refused *builder.RefusedError
		require.ErrorAs(t, err, &refused)
		require.Equal(t, want, refused.Code, refused.Detail)
	}
	good, selfMade := builder.Authorize(owner, key.Public()), builder.Authorize(key, key.Public())
	selfMade.Builder = owner.Public()
	renumbered := good
	renumbered.After++
	refuses(auction.BadSignature, key, selfMade)
	refuses(auction.BadSignature, key, renumbered)
	refuses(auction.BadSignature, eth.GenerateKey(), good)
	refuses(auction.Malformed, key, dated(owner, key, time.Hour))

	forged := stream.Revoke(key, 1)
	forged.Builder = owner.Public()
	post := func(body []byte) webtest.Reply { return r.direct.Post(t, stream.RevocationPath, webtest.SendSSZ, body) }
	post(forged.Bytes()).RequireRefusal(t, http.StatusBadRequest, auction.BadSignature)
	post(forged.Bytes()[1:]).RequireRefusal(t, http.StatusBadRequest, auction.Malformed)
	post(stream.Revoke(owner, uint32(time.Now().Unix())).Bytes()).RequireRefusal(t, http.StatusBadRequest, auction.Malformed)
	require.Nil(t, r.revoked.Load())

	r.unlisted.Store(true)
	refuses(auction.BuilderNotAllowed, key, good)
	startGateway(t, gateway.Config{Logins: []gateway.Login{{Key: owner}}}, r).requireSaved(t, smallBid(r.network), r)
}

func TestMistakesInTheConfigAreNamed(t *testing.T) {
	login := authorized()
	for want, config := range map[string]gateway.Config{
		"not a relay's URL":        {Relays: []string{"relay.example"}},
		"the relay's key":          {Relays: []string{"https://0x12@relay.example"}},
		"a.example is given twice": {Relays: []string{"https://a.example", " https://a.example/"}},
		"to 2 of 1 relays":         {Relays: []string{"https://a.example"}, SendTo: 2},
		"is given twice":           {Relays: []string{"https://a.example"}, Logins: []gateway.Login{login}},
	} {
		config.Logins, config.Logger = append(config.Logins, login), webtest.NewMux().Log
		_, err := gateway.New(config)
		require.ErrorContains(t, err, want)
	}
}

func TestALoginThatGetsUnavailableIsSoonTriedAgain(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		r := startRelay(t, networkIn(eth.Electra))
		r.unsure.Store(6) // which would take 12 s at the pace of a final refusal
		startGateway(t, gateway.Config{}, r).requireSaved(t, smallBid(r.network), r)
	})
}

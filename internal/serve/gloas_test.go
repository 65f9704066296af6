package serve_test

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"net/http"
	"net/http/httptest"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tollgate-relay/tollgate/internal/chain/builderapi"
	"github.com/tollgate-relay/tollgate/internal/chain/eth"
	"github.com/tollgate-relay/tollgate/internal/chain/eth/ethtest"
	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/payload"
	"github.com/tollgate-relay/tollgate/internal/serve"
	"github.com/tollgate-relay/tollgate/internal/web"
	"github.com/tollgate-relay/tollgate/internal/web/webtest"
)

var (
	gloas     = ethtest.Network(eth.Gloas, network.GenesisTime, 12*time.Second)
	gloasSlot = ethtest.Attributes(gloas, 7, ethtest.Hash("parent", 1), 0)
)

// gloasRelay is the API on a chain in Gloas, with no sockets.
type gloasRelay struct {
	fakeBackend
	mux *web.Mux
	api *serve.API
	// from is the address of the next stream.
	from string
}

func (*gloasRelay) Network() *eth.Network { return gloas }

func (*gloasRelay) SetPaymentCap(context.Context, auction.Slot, auction.PublicKey, eth.Gwei) (bool, error) {
	return true, nil
}

// newGloasRelay asks winner for the bid as of so many milliseconds into the slot.
func newGloasRelay(winner func(ms int) (*eth.SignedBuilderBid, error)) *gloasRelay {
	r := &gloasRelay{mux: webtest.NewMux()}
	r.header = func(_ auction.Key, _ auction.PublicKey, asOf time.Time) (*eth.SignedBuilderBid, error) {
		return winner(int(cmp.Or(asOf, time.Now()).Sub(intoSlot(0)).Milliseconds()))
	}
	r.api = serve.New(r.mux, r)
	r.api.Opened(gloasSlot.Opening())
	return r
}

func noBid(int) (*eth.SignedBuilderBid, error) { return nil, nil }

func intoSlot(ms int) time.Time {
	return gloas.SlotStart(gloasSlot.Slot).Add(time.Duration(ms) * time.Millisecond)
}

func gloasPath(endpoint string, a *eth.Attributes) string {
	return fmt.Sprintf("/eth/v1/builder/%s/%d/%s/%s/%s", endpoint, a.Slot, a.ParentHash, a.ParentRoot, a.Proposer)
}

func authFor(data string) *builderapi.SignedRequestAuth {
	return ethtest.RequestAuth(gloas, gloasSlot.Slot, 0, data)
}

func gloasBid(t testing.TB, gwei uint64) *eth.SignedBuilderBid {
	t.Helper()
	submitted := ethtest.NewBid(gloas, gloasSlot, ethtest.Builder(0), auction.Wei(gwei*1e9)).Submit(ethtest.NewBody(eth.Gloas, 1, 2000, 0))
	bid, err := eth.NewValidator(gloas).Validate(submitted.Trace, submitted.Payload, gloasSlot, ethtest.Registration(gloas, 0, gloas.GenesisTime))
	require.NoError(t, err)
	signed, err := ethtest.OnChainBuilder().SignBid(gloas, bid, eth.NoCap)
	require.NoError(t, err)
	return signed
}

func (r *gloasRelay) answer(t testing.TB, request *http.Request) webtest.Reply {
	t.Helper()
	recorder := httptest.NewRecorder()
	r.mux.ServeHTTP(recorder, request)
	return webtest.Reply{Status: recorder.Code, Header: recorder.Header(), Body: recorder.Body.Bytes()}
}

func (r *gloasRelay) post(t *testing.T, path, version string, body []byte) webtest.Reply {
	t.Helper()
	request := httptest.NewRequest(http.MethodPost, path, bytes.NewReader(body))
	request.Header = http.Header{"Content-Type": {webtest.SSZType}, "Eth-Consensus-Version": {version}, "Date-Milliseconds": {fmt.Sprint(time.Now().UnixMilli())}}
	return r.answer(t, request)
}

func (r *gloasRelay) prefer(t *testing.T, version string, auth *builderapi.SignedRequestAuth) webtest.Reply {
	t.Helper()
	body := &builderapi.BuilderPreferencesRequest{Preferences: new(builderapi.BuilderPreferences), Auth: auth}
	return r.post(t, "/eth/v1/builder/builder_preferences/"+gloasSlot.Proposer.String(), version, ethtest.Encode(body, true))
}

func (r *gloasRelay) ask(t *testing.T, query, version string, auth *builderapi.SignedRequestAuth) webtest.Reply {
	t.Helper()
	return r.post(t, gloasPath("execution_payload_bid", gloasSlot)+query, version, ethtest.Encode(auth, true))
}

// inSlot runs a test in fake time, from so many milliseconds into the slot.
func inSlot(t *testing.T, ms int, test func(*testing.T)) {
	t.Helper()
	synctest.Test(t, func(t *testing.T) {
		time.Sleep(time.Until(intoSlot(ms)))
		test(t)
	})
}

func TestAGloasBodyNamesAKnownFork(t *testing.T) {
	bid, err := ethtest.ParsePayloadBid(gloasBid(t, 1).SSZ(), true)
	require.NoError(t, err)
	block := bid.SignBlock(gloas, gloasSlot).SSZ()
	inSlot(t, 0, func(t *testing.T) {
		r, auth := newGloasRelay(noBid), authFor("relay.test")
		r.unblind = func(context.Context, *eth.SignedBlock, bool) (payload.Payload, error) { return nil, nil }
		const blocks = "/eth/v1/builder/beacon_blocks"
		for _, version := range []string{"zeta", ""} {
			r.ask(t, "", version, auth).RequireRefusal(t, http.StatusBadRequest, auction.UnknownFork)
			r.prefer(t, version, auth).RequireRefusal(t, http.StatusBadRequest, auction.UnknownFork)
			r.post(t, blocks, version, block).RequireRefusal(t, http.StatusBadRequest, auction.UnknownFork)
		}
		require.Equal(t, http.StatusNoContent, r.ask(t, "", "gloas", auth).Status)
		require.Equal(t, http.StatusAccepted, r.prefer(t, "gloas", auth).Status)
		require.Equal(t, http.StatusAccepted, r.post(t, blocks, "gloas", block).Status)
		require.Equal(t, http.StatusAccepted, r.prefer(t, "fulu", auth).Status, "they may be sent before the fork")
	})
}

func TestADelegateAsksForBidsAndSendsPreferences(t *testing.T) {
	inSlot(t, 0, func(t *testing.T) {
		r, auth := newGloasRelay(noBid), ethtest.DelegatedAuth(gloas, gloasSlot.Slot, 0, "relay.test")
		require.Equal(t, http.StatusNoContent, r.ask(t, "", "gloas", auth).Status)
		require.Equal(t, http.StatusAccepted, r.prefer(t, "gloas", auth).Status)
		r.ask(t, "", "gloas", ethtest.DelegatedAuth(gloas, gloasSlot.Slot, 0, "rival.test")).RequireRefusal(t, http.StatusBadRequest, "wrong_request_auth")
		r.prefer(t, "gloas", ethtest.DelegatedAuth(gloas, gloasSlot.Slot, 1, "relay.test")).RequireRefusal(t, http.StatusUnauthorized, web.Unauthorized)
		require.Contains(t, r.ask(t, "", "gloas", authFor("relay.test?delegate=0xAB")).RequireRefusal(t, http.StatusBadRequest, "wrong_request_auth"), "lower-case")
		r.ask(t, "", "gloas", authFor("relay.test?headerDelay=400&ofac=1")).RequireRefusal(t, http.StatusBadRequest, "wrong_request_auth")
	})
}

func TestPreferencesAreTakenFromTheCurrentSlotToTheEndOfTheLookahead(t *testing.T) {
	inSlot(t, 11_999, func(t *testing.T) {
		r, epoch := newGloasRelay(noBid), auction.Slot(gloas.SlotsPerEpoch)
		prefer := func(slot auction.Slot) webtest.Reply {
			return r.prefer(t, "gloas", ethtest.RequestAuth(gloas, slot, 0, "relay.test"))
		}
		prefer(gloasSlot.Slot-1).RequireRefusal(t, http.StatusBadRequest, auction.PastSlot)
		require.Equal(t, http.StatusAccepted, prefer(gloasSlot.Slot).Status)
		require.Equal(t, http.StatusAccepted, prefer(2*epoch-1).Status)
		prefer(2*epoch).RequireRefusal(t, http.StatusBadRequest, auction.WrongProposer)
		prefer(1<<64-1).RequireRefusal(t, http.StatusBadRequest, auction.WrongProposer)
		time.Sleep(time.Until(gloas.SlotStart(epoch).Add(-100 * time.Millisecond)))
		require.Equal(t, http.StatusAccepted, prefer(2*epoch).Status, "the proposer's clock is a little ahead")
	})
}

func TestAGloasRequestWaitsOnlyIfItAsksTo(t *testing.T) {
	for _, c := range []struct {
		query, data string
		asOf        int
	}{
		{"", "relay.test", 0},
		{"?headerDelay=450", "relay.test", 250},
		{"?headerDelay=2000", "relay.test", 300},
		{"", "relay.test?headerDelay=450", 250},
		{"?headerDelay=450", "https://relay.test?headerDelay=450", 250},
	} {
		inSlot(t, 0, func(t *testing.T) {
			r := newGloasRelay(func(ms int) (*eth.SignedBuilderBid, error) {
				require.Equal(t, c.asOf, ms, c)
				return nil, nil
			})
			require.Equal(t, http.StatusNoContent, r.ask(t, c.query, "gloas", authFor(c.data)).Status, c)
			require.WithinDuration(t, intoSlot(c.asOf), time.Now(), 0, c)
		})
	}
}

func TestAProposersAuthIsCheckedOnceAndIsGoodForNoOther(t *testing.T) {
	inSlot(t, 0, func(t *testing.T) {
		r, auth, rival := newGloasRelay(noBid), authFor("relay.test"), ethtest.Attributes(gloas, gloasSlot.Slot, ethtest.Hash("parent", 2), 1)
		r.api.Opened(rival.Opening())
		require.Equal(t, http.StatusNoContent, r.ask(t, "", "gloas", auth).Status)
		r.post(t, gloasPath("execution_payload_bid", rival), "gloas", ethtest.Encode(auth, true)).RequireRefusal(t, http.StatusUnauthorized, web.Unauthorized)
		for range 2 {
			r.ask(t, "", "gloas", ethtest.RequestAuth(gloas, gloasSlot.Slot, 1, "relay.test")).RequireRefusal(t, http.StatusUnauthorized, web.Unauthorized)
		}
		r.mux.Checks.Charge(web.Client{}, time.Minute)
		require.Equal(t, http.StatusNoContent, r.ask(t, "", "gloas", auth).Status)
		require.WithinDuration(t, intoSlot(0), time.Now(), 0, "it waited for a turn")
	})
}

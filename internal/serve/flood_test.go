package serve_test

import (
	"context"
	"fmt"
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tollgate-relay/tollgate/internal/chain/eth"
	"github.com/tollgate-relay/tollgate/internal/chain/eth/ethtest"
	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/payload"
	"github.com/tollgate-relay/tollgate/internal/web/webtest"
)

func accepting() *fakeBackend {
	return &fakeBackend{
		unblind:  func(context.Context, *eth.SignedBlock, bool) (payload.Payload, error) { return nil, nil },
		register: func([]eth.Registration) error { return nil },
	}
}

func TestStalledBodiesKeepNobodyOut(t *testing.T) {
	const size = 2 << 20
	for _, endpoint := range []struct {
		path   string
		body   []byte
		status int
	}{
		{blindedV2Path, signedBlock(t, smallBid(0, 100)).SSZ(), http.StatusAccepted},
		{validatorsPath, ethtest.Registration(network, 0, network.GenesisTime).SSZ(), http.StatusOK},
	} {
		for _, sent := range []int{0, size} {
			for _, addresses := range []int{1, 8} {
				t.Run(fmt.Sprintf("%s after %d bytes from %d addresses", endpoint.path, sent, addresses), func(t *testing.T) {
					relay := start(t, accepting())
					relay.Stall(t, endpoint.path, 40, addresses, size-2, make([]byte, max(sent-2, 0)))
					got := relay.Post(t, endpoint.path, webtest.SendSSZ, endpoint.body)
					require.Equal(t, endpoint.status, got.Status, "%s", got.Body)
				})
			}
		}
	}
}

func TestCompressedJunkCannotEvictABlockOnItsWay(t *testing.T) {
	relay, block := start(t, accepting()), signedBlock(t, smallBid(0, 100)).SSZ()
	proposer := relay.Dial(t, 1)
	proposer.Begin(t, blindedV2Path, webtest.Headers{"Content-Type": webtest.SSZType, "Expect": "100-continue"}, len(block))
	require.Equal(t, http.StatusContinue, proposer.Reply(t).Status)

	junk := webtest.Gzipped(t, make([]byte, 4<<20))
	for range 20 {
		c := relay.Dial(t, 1)
		c.Begin(t, blindedV2Path, webtest.SendGzipSSZ, len(junk))
		c.Send(t, junk[:len(junk)-1])
	}
	relay.Post(t, blindedV2Path, webtest.SendGzipSSZ, junk).RequireRefusal(t, 400, auction.Malformed)

	proposer.Send(t, block)
	require.Equal(t, http.StatusAccepted, proposer.Reply(t).Status)
}

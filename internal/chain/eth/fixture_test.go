package eth_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tollgate-relay/tollgate/internal/chain/eth"
	"github.com/tollgate-relay/tollgate/internal/chain/eth/ethtest"
	"github.com/tollgate-relay/tollgate/internal/core/auction"
)

const proposerIndex = 3

var genesis = time.Unix(1_700_000_000, 0)

// fixture is one open auction and a valid bid for it.
type fixture struct {
	fork         eth.Fork
	network      *eth.Network
	attributes   *eth.Attributes
	registration eth.Registration
	validator    *eth.Validator
	bid          ethtest.Bid
	body         ethtest.Body
}

func newFixture(fork eth.Fork, transactionBytes, blobs int) *fixture {
	network := ethtest.Network(fork, genesis, 12*time.Second)
	attributes := ethtest.Attributes(network, 100, ethtest.Hash("parent", 0), proposerIndex)
	bid := ethtest.NewBid(network, attributes, ethtest.Builder(0), auction.Wei(1e18))
	bid.Requests = ethtest.Requests(fork)
	if fork >= eth.Gloas {
		bid.AccessListBytes = 3000
	}
	registration := ethtest.Registration(network, proposerIndex, genesis)
	registration.Validator = attributes.Proposer
	return &fixture{
		fork:         fork,
		network:      network,
		attributes:   attributes,
		registration: registration,
		validator:    eth.NewValidator(network),
		bid:          bid,
		body:         ethtest.NewBody(fork, 1, transactionBytes, blobs),
	}
}

func (f *fixture) submit() ethtest.Submission { return f.bid.Submit(f.body) }

func (f *fixture) validate(s ethtest.Submission) (*auction.Bid, error) {
	return f.validator.Validate(s.Trace, s.Payload, f.attributes, f.registration)
}

// accept validates s and returns the header that a proposer would be served.
func (f *fixture) accept(tb testing.TB, s ethtest.Submission) (*auction.Bid, *eth.SignedBuilderBid) {
	tb.Helper()
	bid, err := f.validate(s)
	require.NoError(tb, err)
	served, err := eth.SignBid(f.network, ethtest.Relay(), bid)
	require.NoError(tb, err)
	return bid, served
}

func (f *fixture) signBlock(tb testing.TB, served *eth.SignedBuilderBid) ethtest.SignedBlock {
	tb.Helper()
	header, err := ethtest.ParseHeader(served.SSZ(), true)
	require.NoError(tb, err)
	return header.SignBlock(f.network, f.attributes)
}

// forEachFork runs a test for the forks that have blinded blocks.
func forEachFork(t *testing.T, test func(*testing.T, eth.Fork)) {
	t.Helper()
	for _, fork := range []eth.Fork{eth.Electra, eth.Fulu} {
		t.Run(fork.String(), func(t *testing.T) { test(t, fork) })
	}
}

func requireRefusal(tb testing.TB, err error, code auction.Code, cause string) {
	tb.Helper()
	var refusal *auction.Refusal
	require.ErrorAs(tb, err, &refusal)
	require.Equal(tb, code, refusal.Code, refusal.Detail)
	require.Contains(tb, refusal.Detail, cause)
}

package dataapi

import (
	"context"
	"encoding/json"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tollgate-relay/tollgate/internal/chain/eth"
	"github.com/tollgate-relay/tollgate/internal/chain/eth/ethtest"
	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/records/ledger"
	"github.com/tollgate-relay/tollgate/internal/web/webtest"
)

func TestDataQueriesAreParsed(t *testing.T) {
	q, err := parseQuery(ledger.Delivered, "cursor=9&limit=3&order_by=-value&block_number=7&slot=&id=scanner&_=17")
	require.NoError(t, err)
	require.Equal(t, ledger.Query{Kind: ledger.Delivered, Newest: 9, Limit: 3, Order: ledger.HighestFirst, BlockNumber: new(uint64(7))}, q)

	q, err = parseQuery(ledger.Received, "slot=4")
	require.NoError(t, err)
	require.Equal(t, ledger.Query{Kind: ledger.Received, Oldest: 4, Newest: 4, Limit: 500, PastFirstSlot: true}, q)

	q, err = parseQuery(ledger.Received, "slot=4&limit=500")
	require.NoError(t, err)
	require.False(t, q.PastFirstSlot)
}

func TestBadDataQueriesNameTheMistake(t *testing.T) {
	for text, want := range map[string]string{
		"slot=1&cursor=2":             "both slot and cursor",
		"limit=201":                   "maximum limit is 200",
		"proposer_fee_recipient=0x12": `no filter "proposer_fee_recipient"`,
		"Slot=1":                      `no filter "Slot"`,
		"slot=&slot=2":                "slot is given 2 times",
		"slot=1;limit=2":              "semicolon",
		"slot=%zz":                    "%zz",
		"slot=-1":                     "invalid slot",
		"order_by=slot":               "invalid order_by",
		"block_hash=0x12":             "invalid block_hash",
		"builder_pubkey=0x":           "invalid builder_pubkey",
	} {
		_, err := parseQuery(ledger.Delivered, text)
		require.ErrorContains(t, err, want)
	}
	_, err := parseQuery(ledger.Received, "limit=5")
	require.ErrorContains(t, err, "need to query for specific slot")
}

func FuzzDataQuery(f *testing.F) {
	f.Add("cursor=9&limit=3&order_by=value&block_hash=0x" + strings.Repeat("ab", 32))
	f.Fuzz(func(t *testing.T, text string) {
		if q, err := parseQuery(ledger.Delivered, text); err == nil {
			require.True(t, q.Oldest <= q.Newest && q.Limit >= 0 && q.Limit <= ledger.Delivered.MaxRows())
		}
	})
}

func TestRegistrationLookUp(t *testing.T) {
	const lookUpPath = "/relay/v1/data/validator_registration?pubkey="
	network := ethtest.Network(eth.Electra, time.Unix(1_700_000_000, 0), 12*time.Second)
	entry, stranger := ethtest.Registration(network, 0, network.GenesisTime), ethtest.Validator(1).Public()
	entryJSON, err := json.Marshal(entry)
	require.NoError(t, err)
	mux := webtest.NewMux()
	Route(mux, nil, func(_ context.Context, key auction.PublicKey) (eth.Registration, error) {
		if key != entry.Validator {
			return eth.Registration{}, auction.Refuse(auction.Unregistered, "no registration")
		}
		return entry, nil
	})
	relay := webtest.Serve(t, mux)

	require.JSONEq(t, string(entryJSON), string(relay.Get(t, lookUpPath+entry.Validator.String(), nil).Body))
	relay.Get(t, lookUpPath+stranger.String(), nil).RequireRefusal(t, 400, auction.Unregistered)
	relay.Get(t, lookUpPath+entry.Validator.String()+"&pubkey="+stranger.String(), nil).RequireRefusal(t, 400, auction.Malformed)
	relay.Get(t, lookUpPath, nil).RequireRefusal(t, 400, auction.Malformed)
}

package eth_test

import (
	"bytes"
	"encoding/json"
	"testing"
	"time"

	apiv1 "github.com/attestantio/go-eth2-client/api/v1"
	"github.com/stretchr/testify/require"

	"github.com/tollgate-relay/tollgate/internal/chain/eth"
	"github.com/tollgate-relay/tollgate/internal/chain/eth/ethtest"
	"github.com/tollgate-relay/tollgate/internal/core/auction"
)

func registrations(network *eth.Network, count int) []eth.Registration {
	list := make([]eth.Registration, count)
	for i := range list {
		list[i] = ethtest.Registration(network, i, genesis)
	}
	return list
}

func TestRegistrationsAgreeWithTheClientLibrary(t *testing.T) {
	network := ethtest.Network(eth.Fulu, genesis, time.Second)
	want := registrations(network, 2)
	text, err := json.Marshal(want)
	require.NoError(t, err)

	var theirs []*apiv1.SignedValidatorRegistration
	require.NoError(t, json.Unmarshal(text, &theirs))
	var ssz []byte
	for i, r := range theirs {
		root, err := r.Message.HashTreeRoot()
		require.NoError(t, err)
		require.True(t, eth.Verify(want[i].Validator, root, network.BuilderDomain(), eth.Signature(r.Signature)))
		ssz, err = r.MarshalSSZTo(ssz)
		require.NoError(t, err)
	}
	require.Equal(t, want[1].Append(want[0].SSZ()), ssz)
	text, err = json.Marshal(theirs)
	require.NoError(t, err)

	for isSSZ, body := range map[bool][]byte{true: ssz, false: text} {
		got, err := eth.ParseRegistrations(body, isSSZ)
		require.NoError(t, err)
		require.Equal(t, want, got)
		_, err = eth.ParseRegistrations(body[:len(body)-1], isSSZ)
		requireRefusal(t, err, auction.Malformed, "registration")
	}
	for _, bad := range [][]byte{[]byte("[null]"), []byte("[{}]"), bytes.Replace(text, []byte("gas_limit"), []byte("gas"), 1)} {
		_, err = eth.ParseRegistrations(bad, false)
		requireRefusal(t, err, auction.Malformed, "missing")
	}
}

func TestVerifyRegistrationsSinglesOutBadEntries(t *testing.T) {
	network := ethtest.Network(eth.Fulu, genesis, time.Second)
	valid := registrations(network, 70)
	for name, spoil := range map[string]func(a, b *eth.Registration){
		"changed fields": func(a, b *eth.Registration) { a.GasLimit++; b.Timestamp++ },
		"not points":     func(a, b *eth.Registration) { a.Signature, b.Validator = eth.Signature{}, auction.PublicKey{} },
		// The sum of the signatures is still right, which would fool a batch without weights.
		"swapped signatures": func(a, b *eth.Registration) { a.Signature, b.Signature = b.Signature, a.Signature },
		"points at infinity": func(a, b *eth.Registration) {
			a.Validator, a.Signature = auction.PublicKey{0xc0}, eth.Signature{0xc0}
			*b = *a
		},
	} {
		list := append([]eth.Registration(nil), valid...)
		spoil(&list[65], &list[67])
		verdicts := eth.VerifyRegistrations(network, list)
		require.Len(t, verdicts, len(list))
		for i, verdict := range verdicts {
			require.Equal(t, i == 65 || i == 67, verdict != nil, "%s: entry %d", name, i)
		}
	}
}

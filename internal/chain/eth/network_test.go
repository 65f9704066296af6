package eth_test

import (
	"encoding/hex"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tollgate-relay/tollgate/internal/chain/eth"
	"github.com/tollgate-relay/tollgate/internal/chain/eth/ethtest"
	"github.com/tollgate-relay/tollgate/internal/core/auction"
)

func TestMainnetBuilderDomain(t *testing.T) {
	domain := new(eth.Network).BuilderDomain()
	require.Equal(t, "00000001f5a5fd42d16a20302798ef6ed309979b43003d2320d9f0e8ea9831a9", hex.EncodeToString(domain[:]))
}

func TestScheduleOfForksAndBlobs(t *testing.T) {
	network := &eth.Network{
		SlotsPerEpoch: 10,
		Schedule: eth.Schedule{
			Forks: map[eth.Fork]eth.Activation{eth.Electra: {Epoch: 1}, eth.Fulu: {Epoch: 2, Version: eth.Version{6}}}, UnsupportedEpoch: 5,
			MaxBlobsElectra: 9, BlobSchedule: []eth.BlobLimit{{Epoch: 4, MaxBlobs: 21}, {Epoch: 3, MaxBlobs: 15}},
		},
	}
	for _, want := range []struct {
		slot  auction.Slot
		fork  eth.Fork
		blobs int
	}{{10, eth.Electra, 9}, {19, eth.Electra, 9}, {20, eth.Fulu, 9}, {30, eth.Fulu, 15}, {49, eth.Fulu, 21}} {
		fork, err := network.ForkAt(want.slot)
		require.NoError(t, err)
		require.Equal(t, want.fork, fork)
		require.Equal(t, want.blobs, network.MaxBlobs(want.slot))
	}
	for _, slot := range []auction.Slot{9, 50} {
		_, err := network.ForkAt(slot)
		requireRefusal(t, err, auction.UnknownFork, "unsupported")
	}
	require.NotEqual(t, network.ProposerDomain(19), network.ProposerDomain(20))
}

func TestSlotClock(t *testing.T) {
	network := ethtest.Network(eth.Fulu, genesis, 2*time.Second)
	require.Equal(t, genesis.Add(14*time.Second), network.SlotStart(7))
	require.Equal(t, auction.Slot(6), network.SlotAt(network.SlotStart(7).Add(-1)))
	require.Equal(t, auction.Slot(0), network.SlotAt(genesis.Add(-time.Hour)))
}

func TestAttributesSurviveAnOpening(t *testing.T) {
	want := newFixture(eth.Fulu, 0, 0).attributes
	opening := want.Opening()
	got, err := eth.ParseAttributes(opening)
	require.NoError(t, err)
	require.Equal(t, want, got)

	opening.Attributes = opening.Attributes[1:]
	_, err = eth.ParseAttributes(opening)
	require.Error(t, err)
}

func TestKeysAsText(t *testing.T) {
	key := eth.GenerateKey()
	parsed, err := eth.ParseSecretKey(key.Hex())
	require.NoError(t, err)
	public, err := eth.ParsePublicKey(parsed.Public().String())
	require.NoError(t, err)
	require.Equal(t, key.Public(), public)

	for _, bad := range []string{"", "0x12", strings.Repeat("00", 32), strings.Repeat("ff", 32), key.Hex() + "z"} {
		_, err := eth.ParseSecretKey(bad)
		require.Error(t, err, bad)
		_, err = eth.ParsePublicKey(bad)
		requireRefusal(t, err, auction.Malformed, "public key")
	}
}

func TestValidatorKeysAreThoseOfTheValidators(t *testing.T) {
	keys := ethtest.ValidatorKeys(5000)
	for _, i := range []int{0, 1, 4095, 4096, 4999} {
		require.Equal(t, ethtest.Validator(i).Public(), keys[i])
	}
}

package config

import (
	"os"
	"path/filepath"
	"reflect"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tollgate-relay/tollgate/internal/ops/config/tomlfile"
)

// staked is firstRoster with a builder, which lists a's machine and a load balancer.
func staked(t *testing.T, format uint8) *Roster {
	t.Helper()
	r := firstRoster(t)
	r.Format, r.OnChainBuilder = format, &OnChainBuilder{
		Key: PublicKey{0xb0}, URLs: []string{"https://a", "https://all.example"},
		WithdrawalAddress: &Address{1}, Wallet: &Address{2}, MaxStakeBid: new(InEther(5e8)),
	}
	return reread(t, r)
}

var moneyEdits = map[string]func(*Roster){
	"key":                func(r *Roster) { r.OnChainBuilder.Key[1]++ },
	"urls":               func(r *Roster) { r.Relays[1].URL = "https://b.example" },
	"index":              func(r *Roster) { r.OnChainBuilder.Index = new(uint64(0)) },
	"withdrawal_address": func(r *Roster) { r.OnChainBuilder.WithdrawalAddress[1]++ },
	"wallet":             func(r *Roster) { r.OnChainBuilder.Wallet[1]++ },
	"max_stake_bid_eth":  func(r *Roster) { r.OnChainBuilder.MaxStakeBid = new(InEther(1e9)) },
	"gossip_bids":        func(r *Roster) { r.OnChainBuilder.GossipBids = new(false) },
	"require_simulator":  func(r *Roster) { r.RequireSimulator = true },
	"close_at":           func(r *Roster) { r.CloseAt = &tomlfile.Duration{} },
}

func TestTheFingerprintCoversAllThatDecidesMoney(t *testing.T) {
	require.Len(t, moneyEdits, reflect.TypeFor[OnChainBuilder]().NumField()+reflect.TypeFor[Policy]().NumField()-1, "each key needs a case")
	for key, edit := range moneyEdits {
		r, earlier := staked(t, PolicyFormat), staked(t, 0)
		edit(r)
		edit(earlier)
		assert.NotEqual(t, staked(t, PolicyFormat).Fingerprint(), reread(t, r).Fingerprint(), key)
		assert.Equal(t, firstRoster(t).Fingerprint(), reread(t, earlier).Fingerprint(), "a stored roster must keep its fingerprint: %s", key)

		differences := r.Policy().Differences(staked(t, 0).Policy())
		require.Len(t, differences, 1)
		assert.Equal(t, key, differences[0].Key)
		adopted, err := ParsePolicy(r.Policy().Text())
		require.NoError(t, err)
		assert.Equal(t, r.Policy().Settings(), adopted.Settings())
		assert.NotEqual(t, staked(t, 0).Policy().Text(), adopted.Text())
	}
}

func TestFingerprintsNeverChange(t *testing.T) {
	assert.Equal(t, "25d9d6dd6484fa6f", staked(t, 0).Fingerprint().String(), "as v0.6.1 has it")
	r := staked(t, PolicyFormat)
	for _, edit := range moneyEdits {
		edit(r)
	}
	assert.Equal(t, "caf4b5dfd9eb61ad", r.Fingerprint().String())
}

func TestTheSameSettingsWrittenAnotherWayAreTheSamePolicy(t *testing.T) {
	r, other := staked(t, PolicyFormat), staked(t, PolicyFormat)
	other.OnChainBuilder.URLs, other.OnChainBuilder.GossipBids = []string{"https://all.example", "https://a", "https://a"}, new(true)
	r.CloseAt, other.CloseAt = &tomlfile.Duration{Duration: time.Second}, new(tomlfile.Duration)
	require.NoError(t, other.CloseAt.UnmarshalText([]byte("1000ms")))
	assert.Equal(t, r.Fingerprint(), other.Fingerprint())
	assert.Equal(t, r.Policy().Text(), other.Policy().Text())
}

func TestASuccessorCoversItsPolicyAndLendsItToNoEarlierRoster(t *testing.T) {
	first := staked(t, 0)
	next, err := first.Next(Change{Amendment: Amendment{Wallet: &Address{9}}})
	require.NoError(t, err)
	assert.True(t, next.CoversPolicy())
	assert.Equal(t, []Difference{{"wallet", Address{2}.String(), Address{9}.String()}}, first.Policy().Differences(next.Policy()))
	first.TakeEdits(next)
	assert.Equal(t, Address{2}, *first.OnChainBuilder.Wallet)

	third, err := next.Next(Change{Amendment: Amendment{NoStake: true}})
	require.NoError(t, err)
	assert.Nil(t, third.OnChainBuilder.Wallet)
	third.Format = 0
	assert.ErrorContains(t, third.File().CanReplace(next.File()), "no `format`")
}

func TestAMembersURLComesAndGoesWithIt(t *testing.T) {
	first, joiner := staked(t, PolicyFormat), memberIn("e", 9)
	_, err := first.Next(Change{Halves: halfOf(t, joiner)})
	require.ErrorContains(t, err, "e-1 has no URL")

	joiner.URL = "https://relay.e.example"
	next, err := first.Next(Change{Halves: halfOf(t, joiner), Remove: []string{"a-1"}})
	require.NoError(t, err)
	assert.Equal(t, []string{"https://all.example", joiner.URL}, next.Policy().URLs())

	rekeyed, err := next.Next(Change{Halves: halfOf(t, memberIn("e", 10))})
	require.NoError(t, err)
	assert.Empty(t, rekeyed.Policy().Differences(next.Policy()))

	last, err := next.Next(Change{Remove: []string{"e-1"}})
	require.NoError(t, err)
	assert.Equal(t, []string{"https://all.example"}, last.Policy().URLs())
}

func TestABadAmendmentIsRefusedWithItsCause(t *testing.T) {
	empty := filepath.Join(t.TempDir(), "builder.toml")
	require.NoError(t, os.WriteFile(empty, nil, 0o600))
	for cause, a := range map[string]Amendment{
		"no relay named":             {URLs: map[string]string{"z": "https://z"}},
		"is not a URL":               {URLs: map[string]string{"b-1": "b.example"}},
		"is not among":               {DropURLs: []string{"https://z"}},
		"list every URL":             {DropURLs: []string{"https://a", "https://all.example"}},
		"the most that one missed":   {MaxStakeBid: new(InEther(0))},
		"this file should hold the ": {BuilderFile: empty},
	} {
		_, err := staked(t, PolicyFormat).Next(Change{Amendment: a})
		assert.ErrorContains(t, err, cause)
	}
	_, err := firstRoster(t).Next(Change{Amendment: Amendment{Wallet: &Address{1}}})
	assert.ErrorContains(t, err, "--on-chain-builder")
}

func FuzzParsePolicy(f *testing.F) {
	f.Add("close_at = '1s'\n")
	f.Add((&Policy{OnChainBuilder: &OnChainBuilder{Key: PublicKey{1}, URLs: []string{"https://a"}, WithdrawalAddress: &Address{1}, Wallet: &Address{2}, MaxStakeBid: new(InEther(1))}}).Text())
	f.Fuzz(func(t *testing.T, text string) {
		if p, err := ParsePolicy(text); err == nil {
			p.Stake()
			again, err := ParsePolicy(p.Text())
			require.NoError(t, err)
			require.Equal(t, p.Settings(), again.Settings())
		}
	})
}

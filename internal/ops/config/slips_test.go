package config_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tollgate-relay/tollgate/internal/chain/eth"
	"github.com/tollgate-relay/tollgate/internal/ops/config"
)

func TestSettingsThatMeanSomethingElseAreRefused(t *testing.T) {
	for lines, want := range map[string]string{
		`retention = "3m"`:                         `relay.toml:3: retention: "3m" could be minutes or months`,
		`retention = "1y6m"`:                       `relay.toml:3: retention: "1y6m" could be minutes or months`,
		`Retention = "1.5m"`:                       `relay.toml:3: retention: "1.5m" could be minutes or months`,
		`trace_retention = "1y"`:                   `relay.toml:3: trace_retention: is shorter than retention`,
		"retention = '1s'\ntrace_retention = '6m'": `relay.toml:4: trace_retention: "6m" could be minutes or months`,
		`archive = "s3://bucket"`:                  `relay.toml:3: archive: is not a bucket's URL`,
		`archive = "https://s3.example/bucket"`:    `relay.toml:3: archive: is a bucket, and so needs archive_key_file`,
		"retention = '90d'\nRetention = '1h'":      `relay.toml:4: retention: is also set as "Retention"`,
		`trusted_proxies = ["0.0.0.0/0"]`:          `would let every client choose its own address`,
		`trusted_proxies = ["lb.internal"]`:        `"lb.internal" is not an IP address or network`,
		`data_dir = "/srv/$USER/data"`:             `data_dir: "/srv/$USER/data" is not expanded`,
		`data_dir = "~/data"`:                      `relay.toml:3: data_dir: "~/data" is not expanded`,
		`key_file = "$HOME/keys.toml"`:             `relay.toml:3: key_file: "$HOME/keys.toml" is not expanded`,
	} {
		_, err := config.Load(write(t, t.TempDir(), "relay.toml", minimal+lines))
		assert.ErrorContains(t, err, want)
	}
	for _, line := range []string{`retention = "1h30m"`, `retention = "3m0s"`, `Retention = "90d"`, `data_dir = "./~/data"`} {
		_, err := config.Load(write(t, t.TempDir(), "relay.toml", minimal+line))
		assert.NoError(t, err)
	}
}

func TestARosterInTheWrongUnitsIsRefusedUnlessItWasSaved(t *testing.T) {
	dir, key, address := t.TempDir(), eth.GenerateKey().Public(), "0x"+strings.Repeat("ab", 20)
	good := found(t, dir)
	stake := fmt.Sprintf("[on_chain_builder]\nkey = '%s'\nurls = ['https://a.example']\nwallet = %[2]q\nwithdrawal_address = %[2]q\n", key, address)
	for text, want := range map[string]string{
		"close_at = '-20s'\n" + good:                                                    "roster.toml:1: close_at: must be after -8s",
		"close_at = '500s'\n" + good:                                                    "roster.toml:1: close_at: must be after -8s",
		good + stake + "max_stake_bid_eth = '500000000'":                                "max_stake_bid_eth: 500000000 is over 100000 ETH",
		good + fmt.Sprintf("[[builders]]\nkey = '%s'\ncollateral_eth = '2000000'", key): "collateral_eth: 2000000 is over 100000 ETH",
		good + fmt.Sprintf("[[builders]]\nkey = '%s'\nmax_bid_eth = '2000000000'", key): "max_bid_eth: 2000000000 is over 100000 ETH",
	} {
		_, err := config.LoadRoster(write(t, dir, "roster.toml", text))
		assert.ErrorContains(t, err, want)
		_, err = config.ParseRoster("a saved roster", []byte(text))
		assert.NoError(t, err)
	}
}

func TestARelayWithNoSimulatorMustSaySo(t *testing.T) {
	dir := t.TempDir()
	write(t, dir, "roster.toml", found(t, dir))
	simulators := func(line string) ([]string, error) {
		setup, err := config.LoadSetup(write(t, dir, "relay.toml", minimal+"key_file = 'a.keys'\n"+line))
		if err != nil {
			return nil, err
		}
		return setup.Relay.Simulators, nil
	}
	t.Setenv("TOLLGATE_SIMULATOR", "")
	for _, line := range []string{"", "simulators = []", "simulator = ''"} {
		_, err := simulators(line)
		require.ErrorContains(t, err, `or set simulator = "none"`)
	}
	_, err := simulators("simulator = 'none'\nsimulators = ['http://a']")
	require.ErrorContains(t, err, "but simulators lists")
	urls, err := simulators("simulator = 'none'")
	require.NoError(t, err)
	require.Empty(t, urls)

	t.Setenv("TOLLGATE_SIMULATOR", "none")
	for line, want := range map[string][]string{"": nil, "simulators = ['http://a']": {"http://a"}, "simulator = 'http://b'": {"http://b"}} {
		urls, err := simulators(line)
		require.NoError(t, err)
		require.Equal(t, want, urls)
	}
}

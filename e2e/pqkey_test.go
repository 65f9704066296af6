package e2e

import (
	"fmt"
	"net/http"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tollgate-relay/tollgate/internal/lab/scenario"
	"github.com/tollgate-relay/tollgate/internal/ops/config"
	"github.com/tollgate-relay/tollgate/internal/ops/config/tomlfile"
	"github.com/tollgate-relay/tollgate/internal/ops/status"
)

func TestACoopMakesRegistersAndChecksItsPostQuantumKey(t *testing.T) {
	n := startNetwork(t, "chain.fork=heze", "chain.izar_epoch=1000", "chain.no_pq_key=true")
	n.awaitStatus(t, usEast, func(s status.Status) bool { return strings.Contains(fmt.Sprint(s.Problems), "it had none") })
	settings, err := config.Load(filepath.Join(n.Dir, "tokyo-1", "relay.toml"))
	require.NoError(t, err)
	sh := newShell(t)
	key := strings.TrimSpace(sh.run("builder-pq-key --chain-id 1337 --height 13 --key-file " + settings.BuilderKeyFile))
	settings.BuilderPQKeyFile = "builder-pq-key.toml"
	require.NoError(t, tomlfile.Create(filepath.Join(sh.dir, "tollgate.toml"), settings, 0o600))
	doctor := func() string {
		findings, _ := sh.command("doctor").Output() // what else it finds on this machine does not matter
		return string(findings)
	}
	register := func(flags string) {
		response, err := http.Post(n.BeaconURL(usEast)+"/register", jsonType, strings.NewReader(sh.run("builder-pq-register --beacon "+n.BeaconURL(usEast)+flags)))
		require.NoError(t, err)
		require.NoError(t, response.Body.Close())
		require.Equal(t, http.StatusOK, response.StatusCode)
	}
	require.Regexp(t, "WARN .*Izar will exit the builder.*it had none", doctor())

	sh.run("builder-pq-key --chain-id 1337 --height 13 --pq-key-file other.toml --key-file " + settings.BuilderKeyFile)
	register(" --pq-key-file other.toml")
	require.Regexp(t, "WARN .*but this relay holds "+key, doctor())

	register("")
	require.Regexp(t, "ok .*the chain has the post-quantum key "+key, doctor())
	n.breakNow(t, scenario.Kill, "tokyo-1")
	relay := sh.command("relay")
	require.NoError(t, relay.Start())
	t.Cleanup(func() { _ = relay.Wait() }) // the test's end kills it
	s := awaitStatusAt(t, settings.AdminListen, func(s status.Status) bool { return s.PQKey != nil })
	require.Empty(t, s.PQKey.Problem)
	require.Equal(t, key, s.PQKey.Registered.String())
}

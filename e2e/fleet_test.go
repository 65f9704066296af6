package e2e

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tollgate-relay/tollgate/internal/ops/config"
)

// fakeSSH runs a command in the host's folder, and records all that crosses the link.
const fakeSSH = `set -eo pipefail
chown() { :; }
systemctl() { :; }
ssh() {
	if [ "$1" = -n ]; then ssh "${@:2}" </dev/null; return; fi
	mkdir -p "$1"
	tee -a traffic | (eval "${2//\/etc\/tollgate/$1}") | tee -a traffic
}
`

func TestTheFleetsRecipeMovesNoSecret(t *testing.T) {
	t.Parallel()
	page, err := os.ReadFile("../docs/fleet.md")
	require.NoError(t, err)
	script := []string{fakeSSH, fmt.Sprintf(`tollgate() { %q "$@"; }`, binary)}
	for _, block := range regexp.MustCompile("(?s)```sh\n(.*?)```").FindAllSubmatch(page, -1) {
		script = append(script, string(block[1]))
	}
	var fleet strings.Builder
	for i := range 40 {
		fmt.Fprintf(&fleet, "relay-%d region-%d host-%[1]d.invalid %[3]s\n", i, i%5, strings.Repeat("--follower", i/35))
	}
	sh := &shell{t: t, dir: t.TempDir()}
	sh.write("fleet.txt", fleet.String())
	sh.write("builder-key.toml", "# the one key that all relays share\n")
	sh.write("common.toml", "beacon_nodes = ['http://localhost:5052']\nsimulator = 'none'\ntrusted_proxies = ['10.0.0.5', '10.0.1.0/28']\n")
	command := exec.CommandContext(t.Context(), "bash", "-c", strings.Join(script, "\n"))
	command.Dir = sh.dir
	output, err := command.CombinedOutput()
	require.NoError(t, err, "%s", output)
	require.Equal(t, 5, strings.Count(string(output), "7 voting, 1 following"))

	traffic, err := os.ReadFile(filepath.Join(sh.dir, "traffic"))
	require.NoError(t, err)
	for i := range 40 {
		setup, err := config.LoadSetup(filepath.Join(sh.dir, fmt.Sprintf("root@host-%d.invalid", i), "tollgate.toml"))
		require.NoError(t, err)
		require.Equal(t, "[10.0.0.5/32 10.0.1.0/28]", fmt.Sprint(setup.Relay.Proxies()))
		shared, err := os.Stat(filepath.Join(filepath.Dir(setup.Relay.KeyFile), config.BuilderKeysFolder, "builder-key.toml"))
		require.NoError(t, err)
		require.EqualValues(t, 0o600, shared.Mode())
		keys, err := os.ReadFile(setup.Relay.KeyFile)
		require.NoError(t, err)
		secrets := regexp.MustCompile("[0-9a-f]{64}").FindAllString(string(keys), -1)
		require.Len(t, secrets, 2)
		for _, secret := range secrets {
			require.NotContains(t, string(traffic), secret)
		}
	}
}

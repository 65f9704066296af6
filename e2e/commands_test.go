package e2e

import (
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tollgate-relay/tollgate/internal/ops/config"
)

// shell runs the binary in an empty folder, with a temporary folder of its own.
type shell struct {
	t         *testing.T
	dir, temp string
}

func newShell(t *testing.T) *shell {
	sideBySide(t)
	return &shell{t: t, dir: t.TempDir(), temp: t.TempDir()}
}

func (s *shell) command(args ...string) *exec.Cmd {
	cmd := exec.CommandContext(s.t.Context(), binary, args...)
	cmd.Dir, cmd.Env = s.dir, append(os.Environ(), "TMPDIR="+s.temp)
	return cmd
}

// run requires a command line to succeed, and returns what it printed.
func (s *shell) run(line string) string {
	s.t.Helper()
	cmd := s.command(strings.Fields(line)...)
	cmd.Stderr = s.t.Output()
	output, err := cmd.Output()
	require.NoError(s.t, err)
	return string(output)
}

func (s *shell) write(name, text string) string {
	s.t.Helper()
	path := filepath.Join(s.dir, name)
	require.NoError(s.t, os.WriteFile(path, []byte(text), 0o600))
	return path
}

// startIdle starts a devnet with no load, and returns its relays' URLs.
func (s *shell) startIdle() (*exec.Cmd, []string) {
	s.t.Helper()
	cmd := s.command("devnet", "--scenario", "default", "--no-load", "--endpoints", "endpoints.txt")
	cmd.Stdout, cmd.Stderr = s.t.Output(), s.t.Output()
	require.NoError(s.t, cmd.Start())
	var text []byte
	require.Eventually(s.t, func() bool {
		text, _ = os.ReadFile(filepath.Join(s.dir, "endpoints.txt"))
		return text != nil
	}, time.Minute, 50*time.Millisecond)
	return cmd, strings.Fields(string(text))
}

func serving(urls []string) (count int) {
	for _, url := range urls {
		if response, err := http.Get(url + "/eth/v1/builder/status"); err == nil {
			count++
			response.Body.Close()
		}
	}
	return count
}

func TestInterruptLeavesNothingBehind(t *testing.T) {
	sh := newShell(t)
	cmd, urls := sh.startIdle()
	require.Equal(t, 5, serving(urls))

	require.NoError(t, cmd.Process.Signal(os.Interrupt))
	require.NoError(t, cmd.Wait())
	assert.Zero(t, serving(urls))
	left, err := os.ReadDir(sh.temp)
	require.NoError(t, err)
	assert.Empty(t, left)
}

func TestRelaysDieWithAKilledDevnet(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("only Linux ties a child's life to its parent's")
	}
	cmd, urls := newShell(t).startIdle()
	require.Equal(t, 5, serving(urls))

	require.NoError(t, cmd.Process.Signal(syscall.SIGKILL))
	require.Error(t, cmd.Wait())
	assert.Eventually(t, func() bool { return serving(urls) == 0 }, 10*time.Second, 50*time.Millisecond)
}

func TestFoundingANetwork(t *testing.T) {
	sh := newShell(t)
	const ada = "keys --name ada --region eu --address ada.example:9063"
	half := sh.run(ada)
	assert.Equal(t, half, sh.run(ada), "a second run must keep the keys")
	sh.write("ada.toml", half)
	sh.write("bo.toml", sh.run("keys --name bo --region us --address bo.example:9063 --key-file bo.keys --signing-key-from keys.toml"))
	sh.write("cy.toml", sh.run("keys --name cy --region asia --address cy.example:9063 --key-file cy.keys"))
	sh.write("roster.toml", sh.run("roster assemble --name co-op ada.toml bo.toml cy.toml"))
	assert.Contains(t, sh.run("roster validate"), "needs 2 of its 3 regions")

	setup, err := config.LoadSetup(sh.write("relay.toml", "name = 'ada'\nsimulator = 'none'\nbeacon_nodes = ['http://localhost:5052']"))
	require.NoError(t, err)
	assert.Equal(t, setup.Self.SigningKey, setup.Roster.Relays[1].SigningKey)
	assert.NotEqual(t, setup.Self.SigningKey, setup.Roster.Relays[2].SigningKey)
}

func TestLayoutSharesOutTheRelays(t *testing.T) {
	sh := newShell(t)
	sh.run("layout --scenario kestrel --hosts a,b,c,d,e --beacon http://chain:5052 --out net")

	setup, err := config.LoadSetup(filepath.Join(sh.dir, "net", "us-west-2", "relay.toml"))
	require.NoError(t, err)
	assert.Len(t, setup.Roster.Relays, 40)
	assert.Equal(t, "b:9064", setup.Self.Address)
	assert.Equal(t, ":9064", setup.Relay.PeerListen)
	endpoints, err := os.ReadFile(filepath.Join(sh.dir, "net", "endpoints.txt"))
	require.NoError(t, err)
	assert.Contains(t, string(endpoints), "http://b:9064 us-west us-west-2\n")
}

func TestTheUsualWaysOfAskingForHelpWork(t *testing.T) {
	sh := newShell(t)
	assert.Contains(t, sh.run(""), "Run a relay.")
	assert.Equal(t, sh.run("--help"), sh.run("help"))
	assert.Equal(t, sh.run("builders block --help"), sh.run("help builders block"))
	assert.Equal(t, sh.run("version"), sh.run("--version"))
}

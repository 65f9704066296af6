package e2e

import (
	"cmp"
	"encoding/json"
	"errors"
	"net/http"
	"os"
	"os/exec"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tollgate-relay/tollgate/internal/chain/eth/ethtest"
	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/lab/scenario"
)

// builderMachine is the folder in which a builder follows docs/builders.md.
type builderMachine struct{ dir, listen, tcp, program string }

func (m *builderMachine) command(args ...string) *exec.Cmd {
	command := exec.Command(cmp.Or(m.program, checked), append([]string{"gateway"}, args...)...)
	command.Dir, command.Env = m.dir, append(os.Environ(), "TOLLGATE_LISTEN="+m.listen)
	return command
}

// withKey runs a command that needs the builder's secret key.
func (m *builderMachine) withKey(t testing.TB, args ...string) string {
	t.Helper()
	command := m.command(args...)
	command.Stdin = strings.NewReader(ethtest.Builder(0).Hex() + "\r\n")
	said, err := command.CombinedOutput()
	require.NoError(t, err, "%s", said)
	return string(said)
}

func (m *builderMachine) startGateway(t testing.TB, args ...string) {
	t.Helper()
	m.listen = "127.0.0.1:0"
	command := m.command(args...)
	logs, err := command.StderrPipe()
	require.NoError(t, errors.Join(err, command.Start()))
	t.Cleanup(func() { assert.NoError(t, errors.Join(command.Process.Signal(syscall.SIGTERM), command.Wait())) })
	var serving struct{ Address, TCP string }
	require.NoError(t, json.NewDecoder(logs).Decode(&serving))
	m.listen, m.tcp = serving.Address, serving.TCP
}

func (m *builderMachine) awaitStatus(t testing.TB, want string, times int) {
	t.Helper()
	require.EventuallyWithT(t, func(c *assert.CollectT) {
		said, _ := m.command("status").CombinedOutput()
		assert.Equal(c, times, strings.Count(string(said), want), "%s", said)
	}, 20*time.Second, 100*time.Millisecond)
}

func TestAnUnmodifiedBuilderWinsThroughAGatewayWhoseRelayIsKilled(t *testing.T) {
	n := startRegistered(t, "traffic.blobs=1", "chain.slot_length=6s")
	m, relays := &builderMachine{dir: t.TempDir()}, n.Relays()
	m.withKey(t, "authorize", "--firm-bids")
	file, err := os.ReadFile(m.dir + "/gateway-key.toml")
	require.NoError(t, err)
	require.NotContains(t, string(file), ethtest.Builder(0).Hex()[2:])
	m.startGateway(t, "--relay", relays[usEast].URL, "--relay", relays[usWest].URL, "--relay", relays[euWest].URL)
	m.awaitStatus(t, "standing by", 2)
	gateway := m.url()

	slot := n.nextAuction()
	parent, body := slot.Final(), n.body(slot.Number, 2)
	bid := func(wei uint64) ethtest.Submission { return n.newBid(parent, wei).Submit(body) }
	asRbuilder(t, gateway, 1, "", bid(100)).require(t, http.StatusOK)

	// The relay is frozen first, so that it dies with the bid unanswered.
	winner, answered := bid(200), make(chan answer)
	n.breakNow(t, scenario.Freeze, relays[usEast].Name)
	go func() {
		defer close(answered)
		answered <- asRbuilder(t, gateway, 2, "", winner)
	}()
	time.Sleep(50 * time.Millisecond)
	n.breakNow(t, scenario.Kill, relays[usEast].Name)
	saved := <-answered
	saved.require(t, http.StatusOK)
	require.Empty(t, saved.body)

	time.Sleep(settleTime)
	lower := asRbuilder(t, gateway, 3, "", bid(150))
	lower.requireRefusal(t, auction.Outbid)
	require.Contains(t, string(lower.body), `"message":"accepted bid below floor, skipped validation"`)
	header := n.header(t, euNorth, parent)
	require.Equal(t, winner.Trace.BlockHash, header.BlockHash())
	require.EqualValues(t, 200, header.Message.Value.Uint64())
	n.propose(t, tokyo, parent, header)

	m.withKey(t, "revoke", "--relay", relays[usEast].URL, "--relay", relays[tokyo].URL)
	m.awaitStatus(t, "the builder has revoked this gateway", 2)
	m.withKey(t, "authorize", "--key-file", "next.toml")
	m.startGateway(t, "--key-file", "next.toml", "--relay", relays[usWest].URL)
	m.awaitStatus(t, "in use", 1)
}

func TestAGatewayGoesRoundARelayThatHasLostItsPeers(t *testing.T) {
	n := startRegistered(t, "chain.slot_length=6s")
	m, relays := &builderMachine{dir: t.TempDir()}, n.Relays()
	m.withKey(t, "authorize", "--firm-bids")
	m.startGateway(t, "--relay", relays[usEast].URL, "--relay", relays[euWest].URL)
	m.awaitStatus(t, "standing by", 1)

	slot := n.nextAuction()
	parent, body := slot.Final(), n.body(slot.Number, 0)
	var sent int
	bidFor := func(span time.Duration) (took []int64) {
		for start := time.Now(); time.Since(start) < span; {
			sent++
			bid, at := n.newBid(parent, uint64(100+sent)).Submit(body), time.Now()
			asRbuilder(t, m.url(), sent, "", bid).require(t, http.StatusOK)
			took = append(took, time.Since(at).Milliseconds())
		}
		return took
	}
	t.Log("ms before the cut:", bidFor(500*time.Millisecond))
	n.breakNow(t, scenario.Cut, relays[usEast].Name)
	t.Log("ms after it:", bidFor(1500*time.Millisecond))
	m.awaitStatus(t, "standing by", 0)
}

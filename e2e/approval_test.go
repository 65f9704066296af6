package e2e

import (
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tollgate-relay/tollgate/internal/lab/scenario"
	"github.com/tollgate-relay/tollgate/internal/ops/config"
	"github.com/tollgate-relay/tollgate/internal/ops/status"
)

// approve has some relays' operators approve a roster. All relays share the file that this installs.
func (n *network) approve(sh *shell, roster string, relays ...int) {
	sh.write("approved.toml", roster)
	for _, relay := range relays {
		sh.run("roster approve approved.toml --config " + n.Roster.Relays[relay].Name + "/relay.toml")
	}
}

func TestAChangeIsApprovedAndWithdrawnByCommand(t *testing.T) {
	n := startRegistered(t)
	n.nextAuction()
	const at = " --config us-east-1/relay.toml"
	sh := &shell{t: t, dir: n.Dir, temp: t.TempDir()}
	sh.write("head.toml", sh.run("roster show"+at))
	sh.write("distant.toml", sh.run("roster next --from head.toml --first-slot 1000"))
	next := sh.run("roster next --from head.toml --remove tokyo-1")
	sh.write("next.toml", next)

	sh.run("roster approve distant.toml" + at)
	n.awaitStatus(t, usEast, func(s status.Status) bool {
		return s.Roster.Planned != "" && s.Roster.Waiting == 0 && s.Roster.ApprovesUntil > 1000
	})
	sh.run("roster withdraw" + at)
	settled := func(s status.Status) bool {
		return s.Roster.Planned == "" && s.Roster.Note == "" && s.Roster.Waiting == 0 && s.Roster.Approves == 0
	}
	n.awaitStatus(t, usEast, settled)

	// A tool installs a file that skips a version.
	sh.write("roster.toml", sh.run("roster next --from next.toml"))
	n.awaitStatus(t, usEast, func(s status.Status) bool { return s.Roster.Waiting == 3 && s.Roster.Approves == 0 })
	sh.run("roster withdraw" + at)
	n.awaitStatus(t, usEast, settled)

	// Every relay has the file, and three of five have approved it, but never at one time.
	sh.run("roster approve next.toml --for 1s" + at)
	n.awaitStatus(t, usEast, func(s status.Status) bool { return s.Roster.Waiting == 2 && s.Roster.Approves == 0 })
	n.nextAuction()
	n.nextAuction() // by when us-east-1 has stopped telling its peers of the approval
	n.approve(sh, next, usWest, euWest)
	require.NoError(t, n.breakNow(t, scenario.Kill, "eu-west-1")())
	n.awaitStatus(t, euWest, func(s status.Status) bool { return s.Ready && s.Roster.Approves == 2 })
	for range 3 {
		n.nextAuction()
	}
	require.Contains(t, sh.run("roster show"+at), "tokyo-1")

	n.approve(sh, next, usEast)
	n.awaitRoster(t, 2, usEast, usWest, euWest, euNorth)
	assert.NotContains(t, sh.run("roster show"+at), "tokyo-1")
	n.bid(t, usEast, n.nextAuction().Final(), 100)
	n.awaitStatus(t, tokyo, func(s status.Status) bool { return s.Started && !s.Voter })
	leaver, _ := sh.command("status", "--config", "tokyo-1/relay.toml").CombinedOutput() // it fails, as the relay serves nothing
	assert.Contains(t, string(leaver), "tokyo-1 (outside the roster, in tokyo")

	for want, args := range map[string][]string{
		"cannot follow version 2": {"roster", "approve", "distant.toml"},
		"at most 72h":             {"roster", "approve", "next.toml", "--for", "73h"},
		"approves no change":      {"roster", "withdraw"},
	} {
		output, err := sh.command(append(args, "--config", "us-east-1/relay.toml")...).CombinedOutput()
		require.Error(t, err)
		assert.Contains(t, string(output), want)
	}
}

func TestAVoterThatApprovesItsOwnRemovalCanRestart(t *testing.T) {
	n := startRegistered(t)
	n.nextAuction()
	sh := &shell{t: t, dir: n.Dir, temp: t.TempDir()}
	sh.write("head.toml", sh.run("roster show --config tokyo-1/relay.toml"))
	n.approve(sh, sh.run("roster next --from head.toml --remove tokyo-1 --first-slot 1000"), tokyo)

	_, err := config.LoadSetup(filepath.Join(n.Dir, "tokyo-1", "relay.toml"))
	require.NoError(t, err)
	require.NoError(t, n.breakNow(t, scenario.Kill, "tokyo-1")())
	n.awaitStatus(t, tokyo, func(s status.Status) bool { return s.Ready && s.Voter && s.Roster.Approves == 2 })
	n.bid(t, tokyo, n.nextAuction().Final(), 100)
}

func TestEditsOfAWaitingFileOutliveItsChange(t *testing.T) {
	n := startRegistered(t)
	n.nextAuction()
	const at = " --config us-east-1/relay.toml"
	sh := &shell{t: t, dir: n.Dir, temp: t.TempDir()}
	sh.write("head.toml", sh.run("roster show"+at))
	next := sh.run("roster next --from head.toml --remove eu-west-1 --first-slot 1000")
	n.approve(sh, next, usEast)

	// The same socket under another spelling, so that the network runs on.
	address := n.Roster.Relays[tokyo].Address
	moved := strings.Replace(address, ":", ":0", 1)
	sh.write("roster.toml", strings.Replace(next, address, moved, 1))
	assert.Contains(t, sh.run("roster show"+at), moved)

	sh.run("roster withdraw" + at)
	installed, err := config.LoadRoster(filepath.Join(n.Dir, "roster.toml"))
	require.NoError(t, err)
	assert.Equal(t, n.Roster.Fingerprint(), installed.Fingerprint())
	assert.Equal(t, moved, installed.Relays[tokyo].Address)
}

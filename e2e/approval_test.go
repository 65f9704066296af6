package e2e

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tollgate-relay/tollgate/internal/ops/status"
)

// The relays share one roster file, so a command at one speaks for all.
func TestAChangeIsApprovedAndWithdrawnByCommand(t *testing.T) {
	n := startRegistered(t)
	n.nextAuction()
	const at = " --config us-east-1/relay.toml"
	sh := &shell{t: t, dir: n.Dir, temp: t.TempDir()}
	sh.write("head.toml", sh.run("roster show"+at))
	sh.write("distant.toml", sh.run("roster next --from head.toml --first-slot 1000"))
	sh.write("next.toml", sh.run("roster next --from head.toml --remove tokyo-1"))

	sh.run("roster approve distant.toml" + at)
	n.awaitStatus(t, usEast, func(s status.Status) bool { return s.Roster.Planned != "" && s.Roster.Approves == 0 })
	sh.run("roster withdraw" + at)
	settled := func(s status.Status) bool {
		return s.Roster.Planned == "" && s.Roster.Note == "" && s.Roster.Approves == 0
	}
	n.awaitStatus(t, usEast, settled)

	// A tool installs a file that skips a version. It would take over as soon as next.toml had.
	sh.write("roster.toml", sh.run("roster next --from next.toml"))
	n.awaitStatus(t, usEast, func(s status.Status) bool { return s.Roster.Approves == 3 })
	sh.run("roster withdraw" + at)
	n.awaitStatus(t, usEast, settled)

	sh.run("roster approve next.toml" + at)
	n.awaitRoster(t, 2, usEast, usWest, euWest, euNorth)
	assert.NotContains(t, sh.run("roster show"+at), "tokyo-1")
	n.bid(t, usEast, n.nextAuction().Final(), 100)
	n.awaitStatus(t, tokyo, func(s status.Status) bool { return s.Started && !s.Voter })
	leaver, _ := sh.command("status", "--config", "tokyo-1/relay.toml").CombinedOutput() // it fails, as the relay serves nothing
	assert.Contains(t, string(leaver), "tokyo-1 (outside the roster, in tokyo")

	for want, args := range map[string][]string{"cannot follow version 2": {"roster", "approve", "distant.toml"}, "approves no change": {"roster", "withdraw"}} {
		output, err := sh.command(append(args, "--config", "us-east-1/relay.toml")...).CombinedOutput()
		require.Error(t, err)
		assert.Contains(t, string(output), want)
	}
}

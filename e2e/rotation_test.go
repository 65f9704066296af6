package e2e

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tollgate-relay/tollgate/internal/lab/scenario"
	"github.com/tollgate-relay/tollgate/internal/ops/config"
	"github.com/tollgate-relay/tollgate/internal/ops/status"
)

func TestARelayRestartsWhileItsNewKeyWaits(t *testing.T) {
	n := startRegistered(t)
	n.nextAuction()
	sh, m := &shell{t: t, dir: n.Dir, temp: t.TempDir()}, n.Roster.Relays[tokyo]
	sh.write("half.toml", newKeys(sh, m))
	n.approve(sh, sh.run("roster next half.toml --first-slot 1000"), usEast, usWest, euWest, euNorth, tokyo)
	require.NoError(t, n.breakNow(t, scenario.Kill, m.Name)())
	n.awaitStatus(t, tokyo, func(s status.Status) bool { return s.Ready && s.Roster.Version == 1 && s.Roster.Planned != "" })

	n.breakNow(t, scenario.Kill, "us-west-1", "eu-north-1") // so that a quorum needs its vote
	n.bid(t, tokyo, n.nextAuction().Final(), 100)
}

// Newcomers are numbered in order, so a file without the first gives the second another id.
func TestANewcomerThatRunsFollowsACorrectedPlan(t *testing.T) {
	n := startRegistered(t)
	n.nextAuction()
	sh := &shell{t: t, dir: n.Dir, temp: t.TempDir()}
	sh.write("eu-north-1.toml", newKeys(sh, n.Roster.Relays[euNorth]))
	n.rekey(t, sh, tokyo)
	corrected := sh.run("roster next tokyo-1.toml")
	n.approve(sh, sh.run("roster next eu-north-1.toml tokyo-1.toml --first-slot 1000"), usEast, usWest, euWest, euNorth, tokyo)
	require.NoError(t, n.breakNow(t, scenario.Kill, "tokyo-1")())
	n.awaitStatus(t, tokyo, func(s status.Status) bool { return s.Roster.Planned != "" })

	n.approve(sh, corrected, usEast, usWest, euWest, euNorth)
	n.awaitStatus(t, tokyo, func(s status.Status) bool { return s.Ready && s.Roster.Version == 2 && s.Roster.Note == "" })
	n.breakNow(t, scenario.Kill, "us-west-1", "eu-north-1") // so that a quorum needs its vote
	n.bid(t, tokyo, n.nextAuction().Final(), 100)
}

// It is heard only for repair once it has left, so no peer can tell it that it has been added.
func TestALeaverThatRunsComesBackWhenItIsAddedAgain(t *testing.T) {
	n := startRegistered(t)
	n.nextAuction()
	sh, m := &shell{t: t, dir: n.Dir, temp: t.TempDir()}, n.Roster.Relays[tokyo]
	sh.write("half.toml", sh.run(fmt.Sprintf("keys --name %s --region %s --address %s --key-file %[1]s/keys.toml", m.Name, m.Region, m.Address)))
	n.approve(sh, sh.run("roster next --remove tokyo-1"), usEast, usWest, euWest, euNorth, tokyo)
	n.awaitRoster(t, 2, usEast, usWest, euWest, euNorth)

	n.approve(sh, sh.run("roster next half.toml"), usEast, usWest, euWest, euNorth)
	n.awaitStatus(t, tokyo, func(s status.Status) bool { return s.Ready && s.Roster.Version == 3 && s.Roster.Note == "" })
	n.breakNow(t, scenario.Kill, "us-west-1", "eu-north-1") // so that a quorum needs its vote
	n.bid(t, tokyo, n.nextAuction().Final(), 100)
}

// The two still hear each other under their old ids.
func TestTwoLeaversComeBackTogether(t *testing.T) {
	n := startRegistered(t)
	n.nextAuction()
	sh := &shell{t: t, dir: n.Dir, temp: t.TempDir()}
	for _, m := range []config.Member{n.Roster.Relays[euNorth], n.Roster.Relays[tokyo]} {
		sh.write(m.Name+".toml", sh.run(fmt.Sprintf("keys --name %s --region %s --address %s --key-file %[1]s/keys.toml", m.Name, m.Region, m.Address)))
	}
	n.approve(sh, sh.run("roster next --remove eu-north-1 --remove tokyo-1"), usEast, usWest, euWest, euNorth, tokyo)
	n.awaitRoster(t, 2, usEast, usWest, euWest)

	n.approve(sh, sh.run("roster next eu-north-1.toml tokyo-1.toml"), usEast, usWest, euWest)
	n.awaitRoster(t, 3, euNorth, tokyo)
}

// newKeys writes a relay's next keys beside its present ones, and returns their public half.
func newKeys(sh *shell, m config.Member) string {
	return sh.run(fmt.Sprintf(
		"keys --name %s --region %s --address %s --key-file %[1]s/new.toml --signing-key-from %[1]s/keys.toml", m.Name, m.Region, m.Address))
}

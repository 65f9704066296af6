package e2e

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tollgate-relay/tollgate/internal/lab/scenario"
	"github.com/tollgate-relay/tollgate/internal/ops/status"
)

func TestARelayRestartsWhileItsNewKeyWaits(t *testing.T) {
	n := startRegistered(t)
	n.nextAuction()
	sh, m := &shell{t: t, dir: n.Dir, temp: t.TempDir()}, n.Roster.Relays[tokyo]
	sh.write("half.toml", sh.run(fmt.Sprintf(
		"keys --name %s --region %s --address %s --key-file %[1]s/new.toml --signing-key-from %[1]s/keys.toml", m.Name, m.Region, m.Address)))
	sh.write("roster.toml", sh.run("roster next half.toml --first-slot 1000"))
	require.NoError(t, n.breakNow(t, scenario.Kill, m.Name)())
	n.awaitStatus(t, tokyo, func(s status.Status) bool { return s.Ready && s.Roster.Version == 1 && s.Roster.Planned != "" })

	n.breakNow(t, scenario.Kill, "us-west-1", "eu-north-1") // so that a quorum needs its vote
	n.bid(t, tokyo, n.nextAuction().Final(), 100)
}

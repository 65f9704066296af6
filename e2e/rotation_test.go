package e2e

import (
	"fmt"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tollgate-relay/tollgate/internal/base/knownbug"
	"github.com/tollgate-relay/tollgate/internal/ops/config"
)

func TestARelayRestartsWhileItsNewKeyWaits(t *testing.T) {
	n := startNetwork(t)
	sh, m := &shell{t: t, dir: n.Dir, temp: t.TempDir()}, n.Roster.Relays[tokyo]
	sh.write("half.toml", sh.run(fmt.Sprintf(
		"keys --name %s --region %s --address %s --key-file %[1]s/new.toml --signing-key-from %[1]s/keys.toml", m.Name, m.Region, m.Address)))
	sh.write("roster.toml", sh.run("roster next half.toml --first-slot 1000"))
	_, err := config.LoadSetup(filepath.Join(n.Dir, m.Name, "relay.toml")) // a start's first step
	if err != nil {
		require.ErrorContains(t, err, "lists other keys")
	}
	knownbug.Expect(t, "N2", err)
}

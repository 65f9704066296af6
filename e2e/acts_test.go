package e2e

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tollgate-relay/tollgate/internal/chain/eth/ethtest"
	"github.com/tollgate-relay/tollgate/internal/lab/scenario"
	"github.com/tollgate-relay/tollgate/internal/ops/status"
)

func TestACommandThatIsRefusedBeforeItBeginsIsListedToo(t *testing.T) {
	n := startStaked(t)
	n.nextAuction()
	sh := &shell{t: t, dir: n.Dir, temp: t.TempDir()}
	sh.write("move.toml", sh.run("roster next --move-to-builder "+ethtest.Builder(41).Public().String()))
	sh.refuses("roster approve move.toml --config us-east-1/relay.toml")

	sh.write("validators.txt", ethtest.Validator(0).Public().String())
	sh.write("addresses.txt", "0x00000000000000000000000000000000000000aa")
	heal := n.breakNow(t, scenario.Cut, "eu-west-1")
	n.awaitStatus(t, euWest, func(s status.Status) bool { return !s.Ready })
	sh.refuses("terms revoke validators.txt --config eu-west-1/relay.toml")
	sh.refuses("terms addresses addresses.txt --config eu-west-1/relay.toml")
	require.NoError(t, heal())

	require.EventuallyWithT(t, func(c *assert.CollectT) {
		listed, _ := sh.command("acts", "--config", "tokyo-1/relay.toml").Output()
		assert.Regexp(c, `us-east-1 +roster approve .*refused.*\n.*eu-west-1 +terms revoke.*\n.*eu-west-1 +terms addresses`, string(listed))
	}, 20*time.Second, 200*time.Millisecond)
}

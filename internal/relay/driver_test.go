package relay

import (
	"os"
	"os/exec"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tollgate-relay/tollgate/internal/base/guard"
	"github.com/tollgate-relay/tollgate/internal/core/host"
	"github.com/tollgate-relay/tollgate/internal/core/membership"
	"github.com/tollgate-relay/tollgate/internal/core/node"
)

func idleDriver() *driver {
	return newDriver(nil, func() node.Time { return node.Time{} }, func() {}, nil, nil, nil)
}

func TestASecondAnswerIsDropped(t *testing.T) {
	d, heard := idleDriver(), 0
	answer := host.Answer{Request: d.newRequest(0, func(host.Effect) { heard++ })}
	require.NotPanics(t, func() { d.dispatch([]host.Effect{answer, answer}) })
	require.Equal(t, 1, heard)
}

func TestARelayDoesNotGoOnAfterAPanicInItsProtocol(t *testing.T) {
	const inChild = "TOLLGATE_TEST_PANIC"
	if os.Getenv(inChild) != "" {
		_ = guard.Run(func() error {
			idleDriver().inspect(func(*membership.Epochs, node.Time) { panic("half a step") })
			return nil
		})
		return
	}
	child := exec.CommandContext(t.Context(), os.Args[0], "-test.run=^"+t.Name()+"$")
	child.Env = append(os.Environ(), inChild+"=1")
	said, err := child.CombinedOutput()
	require.Error(t, err)
	require.Contains(t, string(said), "panic: half a step")
}

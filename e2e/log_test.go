package e2e

import (
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tollgate-relay/tollgate/internal/lab/scenario"
)

func TestARelayServesWhateverBecomesOfItsLogsReader(t *testing.T) {
	t.Parallel()
	for name, spoil := range map[string]func(t *testing.T, reader, writer *os.File){
		"stalled": func(t *testing.T, _, writer *os.File) {
			require.NoError(t, writer.SetWriteDeadline(time.Now().Add(time.Second)))
			_, err := writer.Write(make([]byte, 16<<20))
			require.ErrorIs(t, err, os.ErrDeadlineExceeded)
		},
		"gone": func(t *testing.T, reader, _ *os.File) { require.NoError(t, reader.Close()) },
	} {
		t.Run(name, func(t *testing.T) {
			n := startRegistered(t)
			n.breakNow(t, scenario.Kill, "tokyo-1")
			reader, writer, err := os.Pipe()
			require.NoError(t, err)
			defer reader.Close()
			defer writer.Close()
			spoil(t, reader, writer)

			relay := newShell(t).command("relay", "--config", filepath.Join(n.Dir, "tokyo-1", "relay.toml"))
			relay.Stderr = writer
			require.NoError(t, relay.Start())
			n.awaitReady(t, tokyo)
			n.bid(t, tokyo, n.nextAuction().Final(), 100)

			defer time.AfterFunc(time.Minute, func() { _ = relay.Process.Kill() }).Stop()
			require.NoError(t, relay.Process.Signal(syscall.SIGTERM))
			require.NoError(t, relay.Wait())
		})
	}
}

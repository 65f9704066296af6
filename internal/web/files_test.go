package web

import (
	"os"
	"os/exec"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestTooLowALimitOnOpenFilesIsNamed(t *testing.T) {
	if fileLimit() == 96 {
		require.ErrorContains(t, CheckFileLimit(), "at least 256 open files, and may have 96")
		return
	}
	require.NoError(t, CheckFileLimit())
	said, err := exec.CommandContext(t.Context(), "sh", "-c", `ulimit -n 96 && exec "$@"`, "sh", os.Args[0], "-test.run=^"+t.Name()+"$").CombinedOutput()
	require.NoError(t, err, "%s", said)
}

package kzg

import (
	"context"
	"os"
	"os/exec"
	"runtime"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func TestACheckGivesUpOnTheLibraryAndLeavesItLoadingAtTheUsualPriority(t *testing.T) {
	const asNobody = "KZG_TEST_AS_NOBODY"
	if os.Getenv(asNobody) != "" {
		_ = syscall.Setuid(65534) // any other user is an ordinary one already
	} else {
		child := exec.CommandContext(t.Context(), os.Args[0], "-test.run", "^"+t.Name()+"$")
		child.Env = append(os.Environ(), asNobody+"=1")
		output, err := child.CombinedOutput()
		require.NoError(t, err, "%s", output)
	}
	finish, nice := make(chan struct{}), 0
	l := newLoader(func() {
		runtime.LockOSThread()
		<-finish
		nice = niceOf(unix.Gettid())
	})
	l.start()
	require.False(t, l.wanted.Load())
	ended, cancel := context.WithCancel(t.Context())
	cancel()
	require.ErrorIs(t, l.await(ended), ErrNoTime)
	require.True(t, l.wanted.Load())

	close(finish)
	<-l.loaded
	require.Equal(t, niceOf(unix.Gettid()), nice)
	require.NoError(t, l.await(ended))
}

package heap

import (
	"fmt"
	"os"
	"reflect"
	"runtime"
	"strings"
	"testing"

	"github.com/prometheus/procfs"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

// flagsAt returns the kernel's flags for the mapping that has an address.
func flagsAt(t *testing.T, address uintptr) []string {
	t.Helper()
	maps, err := os.ReadFile("/proc/self/smaps")
	require.NoError(t, err)
	inside := false
	for line := range strings.Lines(string(maps)) {
		var from, to uintptr
		if _, err := fmt.Sscanf(line, "%x-%x", &from, &to); err == nil {
			inside = from <= address && address < to
		} else if inside && strings.HasPrefix(line, "VmFlags:") {
			return strings.Fields(line)
		}
	}
	return nil
}

var kept []byte

func peakBytes(t *testing.T) uint64 {
	t.Helper()
	self, err := procfs.Self()
	require.NoError(t, err)
	status, err := self.NewStatus()
	require.NoError(t, err)
	return status.VmHWM
}

func TestLaterObjectsMayHaveHugePagesAndAskingTakesNoMemory(t *testing.T) {
	if _, err := os.Stat("/sys/kernel/mm/transparent_hugepage"); err != nil {
		t.Skip("this kernel has none")
	}
	runtime.GC()                // its workers start now, and not above the next object
	kept = make([]byte, 16<<20) // so that the heap ends in pages that have been used
	kept = nil
	runtime.GC()
	before := peakBytes(t)
	PreferHugePages()
	require.Less(t, peakBytes(t), before+hugeBytes/4)

	for warmNext() {
	}
	if unix.Madvise(nil, unix.MADV_POPULATE_WRITE) == nil {
		require.GreaterOrEqual(t, peakBytes(t), before+warmAhead/2)
	}
	require.Less(t, peakBytes(t), before+hugeBytes/4)

	kept = make([]byte, 32<<20)
	require.Contains(t, flagsAt(t, reflect.ValueOf(&kept[len(kept)/2]).Pointer()), "hg")
}

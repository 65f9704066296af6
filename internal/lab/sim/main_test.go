package sim

import (
	"flag"
	"fmt"
	"runtime"
	"runtime/debug"
	"sync"
	"testing"
)

func TestMain(m *testing.M) {
	if flag.Parse(); testing.Short() {
		fmt.Println("-short skips the simulator")
		return
	}
	// Runs make much garbage, and keep little. Without the ballast a lone story would be collected hundreds of times.
	debug.SetGCPercent(400)
	ballast := make([]byte, 24<<20)
	m.Run()
	runtime.KeepAlive(ballast)
}

var parallelTests sync.Map

// sideBySide is t.Parallel for helpers, which a test may call several times.
func sideBySide(t *testing.T) {
	if _, already := parallelTests.LoadOrStore(t, true); !already {
		t.Parallel()
	}
}

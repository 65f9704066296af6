package sim

import (
	"flag"
	"fmt"
	"runtime/debug"
	"sync"
	"testing"
)

func TestMain(m *testing.M) {
	if flag.Parse(); testing.Short() {
		fmt.Println("-short skips the simulator")
		return
	}
	debug.SetGCPercent(400) // runs make much garbage, and keep little
	m.Run()
}

var parallelTests sync.Map

// sideBySide is t.Parallel for helpers, which a test may call several times.
func sideBySide(t *testing.T) {
	if _, already := parallelTests.LoadOrStore(t, true); !already {
		t.Parallel()
	}
}

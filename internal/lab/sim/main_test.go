package sim

import (
	"flag"
	"fmt"
	"sync"
	"testing"
)

func TestMain(m *testing.M) {
	flag.Uint64Var(&diceSet, "dice", 0, "draw everything anew, to see whether a story passes only by luck")
	if flag.Parse(); testing.Short() {
		fmt.Println("-short skips the simulator")
		return
	}
	CollectSeldom()
	m.Run()
}

var parallelTests sync.Map

// sideBySide is t.Parallel for helpers, which a test may call several times.
func sideBySide(t *testing.T) {
	if _, already := parallelTests.LoadOrStore(t, true); !already {
		t.Parallel()
	}
}

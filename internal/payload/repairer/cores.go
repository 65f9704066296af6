package repairer

import (
	"runtime"
	"time"
)

// corePatience keeps a write that hangs from stopping every other parcel.
const corePatience = 2 * time.Second

// cores leaves half of the relay's to the auction. A parcel takes one for up to 200 ms to wrap or store.
type cores chan struct{}

func newCores() cores { return make(cores, max(runtime.GOMAXPROCS(0)/2, 1)) }

func (c cores) take() (giveBack func()) {
	select {
	case c <- struct{}{}:
		return func() { <-c }
	case <-time.After(corePatience):
		return func() {}
	}
}

package kzg

import (
	"context"
	_ "embed"
	"os"
	"sync"
	"sync/atomic"
	"time"

	ckzg "github.com/ethereum/c-kzg-4844/v2/bindings/go"
)

// ceremony is the output of Ethereum's public KZG ceremony: the points of c-kzg's
// trusted_setup.txt, in that order, which a Go program cannot embed from there.
//
//go:embed ceremony.bin
var ceremony []byte

const (
	g1Bytes = 4096 * 48
	g2Bytes = 65 * 96
)

// idlePatience is how long the loading may go on in idle time, of which there may be none.
const idlePatience = 10 * time.Second

var library = newLoader(func() {
	lagrange, g2, monomial := ceremony[:g1Bytes], ceremony[g1Bytes:][:g2Bytes], ceremony[g1Bytes+g2Bytes:]
	if err := ckzg.LoadTrustedSetup(monomial, lagrange, g2, 0); err != nil {
		panic(err) // the points are part of the program
	}
})

// loader loads the library, which takes about 1.5 s of one core.
type loader struct {
	start  func() (hurry func())
	loaded chan struct{}
	wanted atomic.Bool
}

func newLoader(load func()) *loader {
	l := &loader{loaded: make(chan struct{})}
	work := func() {
		load()
		close(l.loaded)
	}
	// Idle time lets a relay that has restarted, and any beside it on the machine, vote
	// and serve meanwhile. It is safe only if the work can be hurried once a bid waits.
	l.start = sync.OnceValue(func() func() {
		if !mayHurry() {
			go work()
			return func() {}
		}
		const lowestPriority = 19
		raise := inIdleTime(lowestPriority, work)
		hurry := func() {
			if !l.ready() { // or another thread may have its ID
				raise()
			}
		}
		time.AfterFunc(idlePatience, hurry)
		return hurry
	})
	return l
}

func (l *loader) ready() bool {
	select {
	case <-l.loaded:
		return true
	default:
		return false
	}
}

func (l *loader) await(ctx context.Context) error {
	if l.ready() {
		return nil
	}
	l.wanted.Store(true)
	l.start()()
	select {
	case <-l.loaded:
		return nil
	case <-ctx.Done():
		return ErrNoTime
	}
}

// OnDemand names an environment variable. If it is set, the first check starts the loading, and waits for it.
// It saves 1.5 s of CPU at each start, and may cost the first bid with blobs its slot. So only a crowded
// devnet with no blobs sets it. See journal/bugs/n-faults-on-two-cores.md.
const OnDemand = "TOLLGATE_KZG_ON_DEMAND"

// Load starts to load the library in the background, unless that has begun or is left to the first check.
func Load() {
	if os.Getenv(OnDemand) == "" {
		library.start()
	}
}

// Ready reports whether the library has loaded, so that a check need not wait for it.
func Ready() bool { return library.ready() }

// Overdue reports whether a check has had to wait for the library, and it has still not loaded.
func Overdue() bool { return library.wanted.Load() && !library.ready() }

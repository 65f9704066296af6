package devnet

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"runtime/metrics"
	"runtime/pprof"
	"syscall"
	"time"

	"github.com/tollgate-relay/tollgate/internal/base/wait"
)

// The devnet's own process carries the chain, the clients and every link. When it stalls, the relays seem to have failed.
const stallBeat, stallLimit = 250 * time.Millisecond, 2 * time.Second

// usage is what this process has done by some time.
type usage struct {
	at          time.Time
	cpu         time.Duration
	collections uint64
}

func ownUsage() usage {
	var used syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &used) // it cannot fail for the caller
	collections := []metrics.Sample{{Name: "/gc/cycles/total:gc-cycles"}}
	metrics.Read(collections)
	return usage{time.Now(), time.Duration(used.Utime.Nano() + used.Stime.Nano()), collections[0].Value.Uint64()}
}

func (d *Devnet) reportStalls(ctx context.Context) { d.watchUsage(ctx, ownUsage) }

func (d *Devnet) watchUsage(ctx context.Context, read func() usage) {
	before := read()
	for range wait.Every(ctx, stallBeat) {
		now := read()
		if gap := now.at.Sub(before.at); gap > stallLimit {
			fmt.Fprintf(d.Out, "The devnet's own process stalled for %v, which cut every link. It used %v of CPU and collected garbage %d times.\n",
				gap.Round(time.Millisecond), (now.cpu - before.cpu).Round(time.Millisecond), now.collections-before.collections)
			d.dumpGoroutines()
		}
		before = now
	}
}

func (d *Devnet) dumpGoroutines() {
	file, err := os.Create(filepath.Join(d.Dir, "stall.txt"))
	if err != nil {
		return
	}
	defer file.Close()
	if pprof.Lookup("goroutine").WriteTo(file, 1) == nil {
		fmt.Fprintf(d.Out, "Its goroutines are in %s.\n", file.Name())
	}
}

// awaitRelays names any relay that holds the load up. The scripted chain does not wait, so that would pass for a stall of the load.
func (d *Devnet) awaitRelays(ctx context.Context) error {
	opens := d.network.SlotStart(d.firstScripted() - 1)
	for _, r := range d.relays {
		asked := time.Now()
		if err := r.admin.awaitReady(ctx); err != nil {
			return err
		}
		if late := time.Since(opens); d.Plan != nil && min(late, time.Since(asked)) > stallLimit {
			fmt.Fprintf(d.Out, "%s was ready only %v after the first auction opened, and no client starts before it. Its log is %s.\n",
				r.Name, late.Round(100*time.Millisecond), r.process.logPath())
		}
	}
	return nil
}

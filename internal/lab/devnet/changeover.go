package devnet

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"sync"
	"syscall"

	"github.com/tollgate-relay/tollgate/internal/lab/history"
)

// changeOver takes some relays from an earlier release to this one, as docs/upgrades.md tells their operators to.
func (d *Devnet) changeOver(ctx context.Context, relays group) (_ Heal, err error) {
	d.upgrading.Lock()
	defer d.upgrading.Unlock()
	next := d.NextBinary
	if next == "" {
		if next, err = os.Executable(); err != nil {
			return nil, err
		}
	}
	var recording sync.Mutex
	err = relays.together(func(r *Relay) error {
		if err := r.offer(0); err != nil {
			return err
		}
		if said, err := exec.CommandContext(ctx, next, "change-over", "--config", filepath.Join(r.process.dir, configFile)).CombinedOutput(); err != nil {
			return fmt.Errorf("the change-over of %s: %w\n%s", r.Name, err, said)
		}
		start, err := d.stop(history.Kill, group{r}, syscall.SIGTERM, func(r *Relay) error { r.process.install(next); return nil })
		if err != nil {
			return err
		}
		// Each changes sides while it is stopped, since one may be serving again before another has drained.
		recording.Lock()
		err = d.recordParting(group{r})
		recording.Unlock()
		if err != nil {
			return err
		}
		return start()
	})
	if err != nil {
		return nil, err
	}
	return healAll(), nil
}

// recordParting tells the checker that the two releases cannot talk. No packet is dropped.
func (d *Devnet) recordParting(relays group) (err error) {
	earlier := d.parted
	d.changedOver, d.parted = append(d.changedOver, relays...), nil
	if rest := d.relays.without(d.changedOver); len(rest) > 0 {
		parting := history.Fault{Kind: history.Partition, Relays: d.changedOver.names(), Others: rest.names(), Detail: "on different releases"}
		d.parted, err = d.recorded(parting, func() (Heal, error) { return healAll(), nil })
	}
	if err == nil && earlier != nil {
		err = earlier()
	}
	return err
}

// install replaces the program of a relay that is stopped.
func (p *process) install(binary string) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.binary = binary
}

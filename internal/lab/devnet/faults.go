package devnet

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"time"

	"github.com/tollgate-relay/tollgate/internal/core/roster"
	"github.com/tollgate-relay/tollgate/internal/lab/history"
	"github.com/tollgate-relay/tollgate/internal/lab/scenario"
	"github.com/tollgate-relay/tollgate/internal/lab/shaper"
)

// Heal ends a fault.
type Heal func() error

// Break applies a fault now, whatever its own timing says, and records it in
// the history. The fault may name no role but "all".
func (d *Devnet) Break(ctx context.Context, fault scenario.Fault) (Heal, error) {
	return d.breakWith(ctx, &fault, cast{})
}

func (d *Devnet) breakWith(ctx context.Context, f *scenario.Fault, c cast) (Heal, error) {
	relays := d.pick(f.Relays, c)
	fmt.Fprintf(d.Out, "  fault: %s\n", describe(f, relays))
	switch f.Kind {
	case scenario.Kill:
		return d.stop(history.Kill, relays, syscall.SIGKILL, nil)
	case scenario.Wipe:
		return d.stop(history.Wipe, relays, syscall.SIGKILL, func(r *Relay) error { return os.RemoveAll(r.process.dataPath()) })
	case scenario.Corrupt:
		return d.stop(history.Corrupt, relays, syscall.SIGKILL, func(r *Relay) error { return damagePayloads(r.process.dataPath()) })
	case scenario.Restart:
		return d.rollingRestart(ctx, relays, f.Level)
	case scenario.ChangeOver:
		return d.changeOver(ctx, relays)
	case scenario.Expel:
		return d.expel(relays)
	case scenario.Rollback:
		return d.rollBack(relays)
	case scenario.Freeze:
		return d.freeze(relays)
	case scenario.Starve:
		return d.recorded(history.Fault{Kind: history.Starve, Relays: relays.names()}, func() (Heal, error) {
			share, longestStop := cmp.Or(f.Loss, 0.75), cmp.Or(f.By.Duration, 36*time.Millisecond)
			return healAll(each(relays, func(r *Relay) func() { return r.process.starve(share, longestStop) })...), nil
		})
	case scenario.SlowDisk:
		return d.inject(ctx, history.Fault{Kind: history.SlowDisk, Delay: f.By.Duration}, relays, func(i *injected, sign int64) { i.DiskDelayMs += sign * f.By.Milliseconds() })
	case scenario.FailingDisk:
		return d.inject(ctx, history.Fault{Kind: history.FailingDisk}, relays, func(i *injected, sign int64) { i.DiskFails = sign > 0 })
	case scenario.ClockOffset:
		return d.inject(ctx, history.Fault{Kind: history.ClockOffset}, relays, func(i *injected, sign int64) { i.ClockOffsetMs += sign * f.By.Milliseconds() })
	case scenario.FeedStall:
		return d.stallFeeds(relays)
	case scenario.Cut, scenario.CutOneWay, scenario.Degrade:
		return d.breakLinks(f, relays, d.pick(f.Others, c))
	default:
		return nil, fmt.Errorf("unknown kind of fault %q", f.Kind)
	}
}

func describe(f *scenario.Fault, relays group) string {
	const mostNames = 6
	who := strings.Join(relays.names(), ", ")
	if len(relays) > mostNames {
		who = fmt.Sprintf("%d relays", len(relays))
	}
	text := fmt.Sprintf("%s %s", f.Kind, who)
	if f.By.Duration != 0 {
		text += fmt.Sprintf(" by %s", f.By)
	}
	if f.For.Duration != 0 && f.Kind != scenario.Restart {
		text += fmt.Sprintf(" for %s", f.For)
	}
	if f.Kind == scenario.Restart && f.Level != 0 {
		text += fmt.Sprintf(", to offer level %d", f.Level)
	}
	if f.On != "" {
		text += fmt.Sprintf(", on %s", f.On)
	}
	return text
}

// recorded brackets a fault with the times that the checker needs: it may be in
// force from Start to End, and certainly is from Applied to Lifting.
func (d *Devnet) recorded(record history.Fault, apply func() (Heal, error)) (Heal, error) {
	record.ID, record.Start = int(d.faultIDs.Add(1)), history.Now()
	d.Recorder.Record(record)
	heal, err := apply()
	if err != nil {
		return nil, err
	}
	record.Applied = history.Now()
	return func() error {
		record.Lifting = history.Now()
		if err := heal(); err != nil {
			return err
		}
		record.End = history.Now()
		d.Recorder.Record(record)
		return nil
	}, nil
}

// stop takes relays down together, and lets tamper at their disks.
func (d *Devnet) stop(kind history.FaultKind, relays group, signal syscall.Signal, tamper func(*Relay) error) (Heal, error) {
	return d.recorded(history.Fault{Kind: kind, Relays: relays.names()}, func() (Heal, error) {
		return relays.start, relays.together(func(r *Relay) error {
			r.process.stop(signal)
			if tamper == nil {
				return nil
			}
			return tamper(r)
		})
	})
}

// rollBack copies the disks now. Healing restarts the relays on those copies.
func (d *Devnet) rollBack(relays group) (Heal, error) {
	copyName := fmt.Sprintf("data-copy-%d", d.faultIDs.Add(1))
	copyOf := func(r *Relay) string { return filepath.Join(r.process.dir, copyName) }
	thawed, err := d.recorded(history.Fault{Kind: history.Freeze, Relays: relays.names(), Detail: "to copy the disk"}, func() (Heal, error) {
		return healAll(), relays.together(func(r *Relay) error { return r.process.copyDisk(copyOf(r)) })
	})
	if err != nil {
		return nil, err
	}
	return func() error {
		start, err := d.stop(history.Rollback, relays, syscall.SIGKILL, func(r *Relay) error {
			return errors.Join(os.RemoveAll(r.process.dataPath()), os.Rename(copyOf(r), r.process.dataPath()))
		})
		if err != nil {
			return err
		}
		return start()
	}, thawed()
}

// damagePayloads changes a byte in the middle of every pack, and tears off its end.
func damagePayloads(dataDir string) error {
	packs, err := filepath.Glob(filepath.Join(dataDir, "bids", "packs", "*", "*.pack"))
	open, _ := filepath.Glob(filepath.Join(dataDir, "bids", "open", "*.pack")) // fails only as the first does
	packs = append(packs, open...)
	for _, pack := range packs {
		data, readErr := os.ReadFile(pack)
		if err = errors.Join(err, readErr); len(data) > 0 {
			data[len(data)/2] ^= 1
			err = errors.Join(err, os.WriteFile(pack, data[:max(len(data)-4097, 0)], 0o600)) // more than its padding
		}
	}
	return err
}

func (d *Devnet) freeze(relays group) (Heal, error) {
	return d.recorded(history.Fault{Kind: history.Freeze, Relays: relays.names()}, func() (Heal, error) {
		return healAll(each(relays, func(r *Relay) func() { return r.process.freeze() })...), nil
	})
}

// inject has the relays fake a fault themselves. The change is made with a sign
// of 1, and undone with -1.
func (d *Devnet) inject(ctx context.Context, record history.Fault, relays group, change func(i *injected, sign int64)) (Heal, error) {
	set := func(sign int64) error {
		return relays.together(func(r *Relay) error {
			return r.admin.setFaults(ctx, func(i *injected) { change(i, sign) })
		})
	}
	record.Relays = relays.names()
	return d.recorded(record, func() (Heal, error) {
		return func() error { return set(-1) }, set(1)
	})
}

func (d *Devnet) stallFeeds(relays group) (Heal, error) {
	if d.Beacon != "" {
		return nil, errors.New("an outside beacon node cannot be stalled: leave out --beacon, or the feed_stall faults")
	}
	followers := d.relays.where(func(r *Relay) bool { return relays.hasRegion(r.Region) })
	return d.recorded(history.Fault{Kind: history.FeedStall, Relays: followers.names()}, func() (Heal, error) {
		return healAll(each(relays, func(r *Relay) func() { return d.feeds[r.Region].server.Stall() })...), nil
	})
}

func (d *Devnet) breakLinks(f *scenario.Fault, relays, others group) (Heal, error) {
	record := history.Fault{Kind: history.Partition, Relays: relays.names(), Others: others.without(relays).names(), OneWay: f.Kind == scenario.CutOneWay}
	if len(f.Others) == 0 {
		others = d.relays
	}
	apply := d.shaper.Cut
	switch f.Kind {
	case scenario.CutOneWay:
		apply = d.shaper.CutOneWay
	case scenario.Degrade:
		record.Kind, record.Delay, record.Loss, record.Mbit = history.Degrade, f.By.Duration, f.Loss, f.Mbit
		apply = func(a, b []roster.RelayID) func() {
			return d.shaper.Degrade(a, b, shaper.Link{Delay: f.By.Duration, Loss: f.Loss, BitsPerSecond: f.Mbit * 1e6})
		}
	}
	return d.recorded(record, func() (Heal, error) {
		return healAll(apply(relays.ids(), others.without(relays).ids())), nil
	})
}

func healAll(undo ...func()) Heal {
	return func() error {
		for _, f := range undo {
			f()
		}
		return nil
	}
}

package main

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"sort"
	"time"

	"github.com/prometheus/procfs"
	"github.com/prometheus/procfs/blockdevice"

	"github.com/tollgate-relay/tollgate/internal/lab/evidence"
	"github.com/tollgate-relay/tollgate/internal/lab/history"
)

// reading has a machine's running totals. Times are in seconds, and those of the CPU are for each core.
type reading struct {
	At                                      history.Time
	Computing, Stolen, AwaitingCore, OnDisk float64
	Written, Sent                           float64
	InKernel, Packets, Dropped              float64
}

func sample(out io.Writer) error {
	proc, err1 := procfs.NewDefaultFS()
	disks, err2 := blockdevice.NewDefaultFS()
	if err := errors.Join(err1, err2); err != nil {
		return err
	}
	for range time.Tick(100 * time.Millisecond) {
		stat, err1 := proc.Stat()
		pressure, err2 := proc.PSIStatsForResource("cpu")
		devices, err3 := disks.ProcDiskstats()
		interfaces, err4 := proc.NetDev()
		if err := errors.Join(err1, err2, err3, err4); err != nil {
			return err
		}
		cpu, cores := stat.CPUTotal, float64(len(stat.CPU))
		r := reading{
			At: history.Now(), Computing: (cpu.User + cpu.Nice + cpu.System + cpu.IRQ + cpu.SoftIRQ) / cores, Stolen: cpu.Steal / cores,
			AwaitingCore: float64(pressure.Some.Total) / 1e6, InKernel: (cpu.System + cpu.IRQ + cpu.SoftIRQ) / cores,
		}
		// The busiest of each, since one device may be built on another.
		for _, disk := range devices {
			r.OnDisk, r.Written = max(r.OnDisk, float64(disk.IOsTotalTicks)/1e3), max(r.Written, float64(disk.WriteSectors)*512)
		}
		for _, device := range interfaces {
			r.Sent, r.Packets = max(r.Sent, float64(device.TxBytes)), max(r.Packets, float64(device.TxPackets+device.RxPackets))
			r.Dropped += float64(device.TxDropped + device.RxDropped)
		}
		if err := json.NewEncoder(out).Encode(r); err != nil {
			return err
		}
	}
	return nil
}

type machine struct {
	name     string
	readings []reading
}

// rate returns how fast a total grew in the bursts, for each second.
func (m machine) rate(x *evidence.Index, total func(reading) float64) float64 {
	after := func(t history.Time) reading {
		return m.readings[sort.Search(len(m.readings)-1, func(i int) bool { return m.readings[i].At >= t })]
	}
	var grown, seconds float64
	for from, to := range bursts(x) {
		grown, seconds = grown+total(after(to))-total(after(from)), seconds+after(to).At.Sub(after(from).At).Seconds()
	}
	return grown / seconds
}

func printUse(x *evidence.Index, paths []string) error {
	var machines []machine
	for _, path := range paths {
		text, err := os.ReadFile(path) //nolint:gosec // the user names the files
		if err != nil {
			return err
		}
		m := machine{name: nameOf(path)}
		for line := range bytes.Lines(text) {
			var r reading
			if err := json.Unmarshal(line, &r); err != nil {
				return fmt.Errorf("%s: %w", path, err)
			}
			m.readings = append(m.readings, r)
		}
		if len(m.readings) > 0 {
			machines = append(machines, m)
		}
	}
	if len(machines) == 0 {
		return nil
	}
	heading("Machines in the bursts", "Middle", "90th percentile", "Most")
	line := func(name string, total func(reading) float64) {
		rates := each(machines, func(m machine) float64 { return m.rate(x, total) })
		most := slices.MaxFunc(machines, func(a, b machine) int { return cmp.Compare(a.rate(x, total), b.rate(x, total)) })
		fmt.Printf("| %s | %.0f | %.0f | %.0f, %s |\n", name, at(rates, .5), at(rates, .9), at(rates, 1), most.name)
	}
	line("Computing, % of the cores", func(r reading) float64 { return 100 * r.Computing })
	line("In the kernel, % of the cores", func(r reading) float64 { return 100 * r.InKernel })
	line("Taken by other tenants, %", func(r reading) float64 { return 100 * r.Stolen })
	line("A thread waits for a core, % of the time", func(r reading) float64 { return 100 * r.AwaitingCore })
	line("The disk is busy, % of the time", func(r reading) float64 { return 100 * r.OnDisk })
	line("Written, MB/s", func(r reading) float64 { return r.Written / 1e6 })
	line("Sent, Mbit/s", func(r reading) float64 { return r.Sent * 8 / 1e6 })
	line("Packets in and out, thousands a second", func(r reading) float64 { return r.Packets / 1e3 })
	line("Packets that interfaces dropped, a second", func(r reading) float64 { return r.Dropped })
	return nil
}

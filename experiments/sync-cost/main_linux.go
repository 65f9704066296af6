// Command sync-cost measures what a disk needs to make one write durable, for each way of laying out a log.
// The cheapest is the store's roofline.
//
//	go run ./experiments/sync-cost -kb 256
package main

import (
	"crypto/rand"
	"flag"
	"fmt"
	"log"
	"os"
	"slices"
	"strings"
	"time"

	"golang.org/x/sys/unix"
)

// A file grows, or has its blocks allocated ahead, or has had zeros written to them ahead.
var ways = []string{"two files", "append", "append direct", "allocated", "allocated direct", "zeroed", "zeroed direct"}

func main() {
	kb, writes := flag.Int("kb", 256, "KiB in each write, a multiple of 4"), flag.Int("writes", 100, "writes in each round")
	rounds, dir := flag.Int("rounds", 4, "rounds, in which the ways take turns"), flag.String("dir", "", "a folder on the disk to measure")
	flag.Parse()
	data := must(unix.Mmap(-1, 0, *kb<<10, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_ANON|unix.MAP_PRIVATE))
	must(rand.Read(data))
	latencies, cpu := map[string][]time.Duration{}, map[string]time.Duration{}
	for range *rounds {
		for _, way := range ways {
			took, used := measure(*dir, way, data, *writes)
			latencies[way], cpu[way] = append(latencies[way], took...), cpu[way]+used
		}
	}
	for _, way := range ways {
		took := slices.Sorted(slices.Values(latencies[way]))
		n := len(took)
		fmt.Printf("%-17s p50 %5d  p90 %5d  p99 %5d  cpu %4d µs\n", way,
			took[n/2].Microseconds(), took[n*9/10].Microseconds(), took[n*99/100].Microseconds(), cpu[way].Microseconds()/int64(n))
	}
}

func measure(dir, way string, data []byte, writes int) (latencies []time.Duration, cpu time.Duration) {
	file, index := must(os.CreateTemp(dir, "log")), must(os.CreateTemp(dir, "index"))
	defer discard(file, index)
	fd := int(file.Fd())
	if strings.HasSuffix(way, "direct") {
		must(unix.FcntlInt(file.Fd(), unix.F_SETFL, unix.O_DIRECT))
	}
	if strings.HasPrefix(way, "allocated") {
		check(unix.Fallocate(fd, 0, 0, int64(writes*len(data))))
	}
	if strings.HasPrefix(way, "zeroed") {
		for range writes {
			must(file.Write(data))
		}
	}
	check(file.Sync())
	before := cpuUsed()
	for i := range writes {
		start := time.Now()
		must(file.WriteAt(data, int64(i*len(data))))
		check(unix.Fdatasync(fd))
		if way == "two files" {
			must(index.Write(data[:2048]))
			check(unix.Fdatasync(int(index.Fd())))
		}
		latencies = append(latencies, time.Since(start))
	}
	return latencies, cpuUsed() - before
}

func discard(files ...*os.File) {
	for _, file := range files {
		check(file.Close())
		check(os.Remove(file.Name()))
	}
}

// cpuUsed leaves out the kernel's own threads, such as the file system's journal.
func cpuUsed() time.Duration {
	var u unix.Rusage
	check(unix.Getrusage(unix.RUSAGE_SELF, &u))
	return time.Duration(u.Utime.Nano() + u.Stime.Nano())
}

func must[T any](value T, err error) T {
	check(err)
	return value
}

func check(err error) {
	if err != nil {
		log.Fatal(err)
	}
}

// Command transports times one message after another over a shaped link, for each candidate transport.
package main

import (
	"context"
	"crypto/rand"
	"flag"
	"fmt"
	"log"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/tollgate-relay/tollgate/internal/lab/shaper"
)

var (
	names   = flag.String("candidates", "tollgate,quic,kcp,kcp-fec", "which transports to time")
	size    = flag.Int("size", 1_500_000, "bytes in a message")
	count   = flag.Int("count", 12, "messages for each transport and loss")
	idle    = flag.Duration("idle", 2*time.Second, "pause before each message")
	limit   = flag.Duration("limit", 8*time.Second, "a message slower than this ends its row")
	capMbit = flag.Int64("cap", 0, "the link's bandwidth in Mbit/s; 0 for no cap")
)

const roundTrip = 150 * time.Millisecond

// pipe is a candidate, connected through the shaper. Arrived gets a value for each whole message.
type pipe struct {
	send    func(msg []byte)
	arrived chan struct{}
	shaper  *shaper.Shaper
}

var candidates = map[string]func(context.Context, shaper.Link) pipe{
	"tollgate": tollgatePipe,
	"quic":     quicPipe,
	"kcp":      kcpPipe(0, 0),
	"kcp-fec":  kcpPipe(20, 4),
}

func main() {
	flag.Parse()
	fmt.Println("| Transport | Loss | Median ms | Worst ms | Needed a second trip | Bytes sent per byte |\n|---|---|---|---|---|---|")
	for name := range strings.SplitSeq(*names, ",") {
		if candidates[name] == nil {
			log.Fatalf("no transport is called %q", name)
		}
		losses := []float64{0, 0.005, 0.03}
		rows := make([]string, len(losses))
		var group sync.WaitGroup
		for i, loss := range losses {
			group.Go(func() { rows[i] = fmt.Sprintf("| %s | %g%% | %s |", name, 100*loss, measure(name, loss)) })
		}
		group.Wait()
		fmt.Println(strings.Join(rows, "\n"))
	}
}

// measure times each message from the call that sends it until the receiver has all of it.
func measure(name string, loss float64) string {
	ctx, cancel := context.WithCancel(context.Background())
	defer cancel()
	p := candidates[name](ctx, shaper.Link{Delay: roundTrip / 2, Jitter: time.Millisecond, Loss: loss, BitsPerSecond: *capMbit * 1e6})
	msg := make([]byte, *size)
	_, _ = rand.Read(msg)
	time.Sleep(time.Second) // for the handshake
	var times []time.Duration
	for range *count {
		time.Sleep(*idle)
		start := time.Now()
		go p.send(msg)
		select {
		case <-p.arrived:
			times = append(times, time.Since(start))
		case <-time.After(*limit):
			return fmt.Sprintf("%v, then over %v | | |", milliseconds(times...), *limit)
		}
	}
	slices.Sort(times)
	prompt, _ := slices.BinarySearch(times, roundTrip*3/2)
	return fmt.Sprintf("%d | %d | %d of %d | %.2f", times[len(times)/2].Milliseconds(), slices.Max(times).Milliseconds(),
		len(times)-prompt, len(times), float64(p.shaper.Stats().CrossRegionBytes)/float64(*size**count))
}

func milliseconds(times ...time.Duration) (ms []int64) {
	for _, t := range times {
		ms = append(ms, t.Milliseconds())
	}
	return ms
}

// shape puts a link between two real addresses.
func shape(ctx context.Context, link shaper.Link, sender, receiver string) *shaper.Shaper {
	s := must(shaper.Listen(shaper.Config{
		Relays: []shaper.Relay{{ID: 0, Region: 0, Address: sender}, {ID: 1, Region: 1, Address: receiver}},
		Link:   everywhere(link),
		Seed:   uint64(time.Now().UnixNano()),
	}))
	go func() { _ = s.Run(ctx) }()
	return s
}

func must[T any](value T, err error) T {
	if err != nil {
		log.Fatal(err)
	}
	return value
}

// Crowds plays crowds of honest clients against a devnet on this machine, and prints what they got.
//
//	crowds -beacon URL -relays URL,URL -n 1000 tops | builders | poll | streams | resign | sign
//	crowds -n 1000000 table DIR
//
// play.sh starts a devnet and runs it. journal/crowds.md has the results.
package main

import (
	"context"
	"flag"
	"fmt"
	"io"
	"log"
	"log/slog"
	"maps"
	"net"
	"net/http"
	"regexp"
	"slices"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tollgate-relay/tollgate/internal/chain/beacon"
	"github.com/tollgate-relay/tollgate/internal/chain/eth"
)

var (
	beaconURL = flag.String("beacon", "", "the scripted chain")
	relayList = flag.String("relays", "", "relays' URLs, split by commas")
	n         = flag.Int("n", 1000, "clients or validators")
	span      = flag.Duration("for", 20*time.Second, "how long a crowd stays")
	rate      = flag.Float64("rate", 2, "polls a second for each sidecar, or registrations a second in all")
	batch     = flag.Int("batch", 500, "registrations in a request")
	filled    = flag.Bool("filled", false, "the relays began with a table, so validators sign only the second time")
	cache     = flag.String("cache", "", "a folder that keeps signed registrations between runs")

	ctx     = context.Background()
	relays  []string
	network *eth.Network

	mu      sync.Mutex
	times   = map[string][]time.Duration{}
	numbers = regexp.MustCompile(`0x[0-9a-f]+|\b[0-9]{4,}\b`)
)

func main() {
	flag.Parse()
	if flag.Arg(0) == "table" {
		writeTable(flag.Arg(1))
		return
	}
	play := map[string]func(){"tops": subscribe, "builders": followAsBuilders, "poll": poll, "streams": streamBids, "resign": signAgain, "sign": signAhead}[flag.Arg(0)]
	if play == nil {
		log.Fatal("name a crowd: tops, builders, poll, streams, resign or sign")
	}
	relays = strings.Split(*relayList, ",")
	network = must(beacon.Connect(ctx, []string{*beaconURL}, slog.New(slog.DiscardHandler))).Network()
	play()
	mu.Lock()
	defer mu.Unlock()
	alike := map[string][]time.Duration{}
	for what, t := range times {
		what = numbers.ReplaceAllString(strings.TrimSpace(what[:min(len(what), 110)]), "N")
		alike[what] = append(alike[what], t...)
	}
	for _, what := range slices.Sorted(maps.Keys(alike)) {
		t := slices.Sorted(slices.Values(alike[what]))
		fmt.Printf("%s: n=%d p50=%d p99=%d max=%d ms  %s\n", flag.Arg(0), len(t), t[len(t)/2].Milliseconds(), t[len(t)*99/100].Milliseconds(), t[len(t)-1].Milliseconds(), what)
	}
}

func must[T any](v T, err error) T {
	if err != nil {
		log.Fatal(err)
	}
	return v
}

func note(what string, took time.Duration) {
	mu.Lock()
	defer mu.Unlock()
	times[what] = append(times[what], took)
}

func noteError(err error, took time.Duration) {
	note("error"+err.Error()[max(strings.LastIndex(err.Error(), ":"), 0):], took)
}

func each(count, atOnce int, do func(i int)) {
	var all errgroup.Group
	all.SetLimit(atOnce)
	for i := range count {
		all.Go(func() error { do(i); return nil })
	}
	_ = all.Wait()
}

// dialer gives each client a loopback address of its own.
func dialer(i int) *net.Dialer {
	return &net.Dialer{LocalAddr: &net.TCPAddr{IP: net.IPv4(127, byte(1+i%200), byte(i/200), 9)}}
}

func client(i int) *http.Client {
	return &http.Client{Transport: &http.Transport{DialContext: dialer(i).DialContext}}
}

func send(c *http.Client, label string, request *http.Request) {
	start := time.Now()
	if response, err := c.Do(request); err != nil {
		noteError(err, time.Since(start))
	} else {
		noteAnswer(label, response, start)
	}
}

// noteAnswer returns the body of a 200.
func noteAnswer(label string, response *http.Response, start time.Time) []byte {
	defer response.Body.Close()
	body, _ := io.ReadAll(response.Body)
	if response.StatusCode == http.StatusOK {
		note(label+"200", time.Since(start))
		return body
	}
	note(fmt.Sprint(label, response.StatusCode, " ", string(body)), time.Since(start))
	return nil
}

// Command naive-gossip models fanout-3 gossip of bid headers under Kestrel's
// burst. The bids and links are the scenario's, and each step of handling a
// message takes the CPU time that the real code takes on this machine.
package main

import (
	"flag"
	"fmt"
	"log"
	"os"
	"runtime"
	"text/tabwriter"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/lab/load/traffic"
	"github.com/tollgate-relay/tollgate/internal/lab/scenario"
)

func main() {
	slots := flag.Int("slots", 20, "slots to play for each row")
	seed := flag.Uint64("seed", 1, "seed of the bids, the choice of peers and the losses")
	flag.Parse()
	if *slots < 1 {
		log.Fatal("-slots must be at least 1")
	}
	if err := run(*slots, *seed); err != nil {
		log.Fatal(err)
	}
}

func run(slots int, seed uint64) error {
	kestrel, err := scenario.Load("kestrel")
	if err != nil {
		return err
	}
	runtime.GOMAXPROCS(kestrel.Relay.Cores)
	checked, err := measureCosts(len(kestrel.Network.Relays()))
	if err != nil {
		return err
	}
	fmt.Printf("CPU per header: hop %v, decode %v, signature %v\n\n", checked.hop, checked.decode, checked.verify)
	unchecked := checked
	unchecked.verify = 0

	table := tabwriter.NewWriter(os.Stdout, 0, 0, 2, ' ', 0)
	_, _ = fmt.Fprintln(table, "values\tchecked\tforward\t"+figureNames)
	for _, values := range []traffic.Values{traffic.Tight, traffic.Rising} {
		kestrel.Traffic.Values = values
		for _, c := range []costs{checked, unchecked} {
			for _, p := range []policy{forwardAll, forwardIfBetter} {
				f, err := trial{kestrel, c, p}.play(slots, seed)
				if err != nil {
					return err
				}
				_, _ = fmt.Fprintf(table, "%s\t%t\t%s\t%v\n", values, c.verify > 0, p, f)
			}
		}
	}
	return table.Flush()
}

// trial is one row of the table.
type trial struct {
	*scenario.Scenario
	costs  costs
	policy policy
}

// play runs each slot on an idle network, so no backlog carries over.
func (t trial) play(slots int, seed uint64) (*figures, error) {
	var relays []traffic.Relay
	for _, r := range t.Network.Relays() {
		relays = append(relays, traffic.Relay{Name: r.Name, Region: r.RegionName})
	}
	source, err := traffic.NewSource(t.Traffic, relays, seed, 1)
	if err != nil {
		return nil, err
	}
	f := new(figures)
	for slot := range auction.Slot(slots) {
		m := newModel(t, source.Bids(slot+1), traffic.Rand(seed, "gossip", uint64(slot)))
		m.run()
		f.add(m)
	}
	return f, nil
}

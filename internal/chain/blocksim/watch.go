package blocksim

import (
	"context"
	"net/url"
	"slices"
	"sync"
	"time"

	"github.com/tollgate-relay/tollgate/internal/base/wait"
	"github.com/tollgate-relay/tollgate/internal/chain/eth"
)

const pingEvery = 2 * time.Second

// NodeStatus is the state of one simulator.
type NodeStatus struct {
	// URL is the node's scheme and host, without the parts that may be secret.
	URL string `json:"url"`
	// Problem is empty unless the node failed its last ping.
	Problem string `json:"problem,omitempty"`
	// Unready is empty unless it does not know a fork that is scheduled.
	Unready string `json:"unready,omitempty"`
}

// Watcher pings simulators, so that a dead one is found before a bid needs it.
type Watcher struct {
	urls  []string
	mu    sync.Mutex
	nodes []NodeStatus
}

// NewWatcher takes each node to be well until Run finds otherwise.
func NewWatcher(urls []string) *Watcher {
	w := &Watcher{urls: urls}
	for _, address := range urls {
		parsed, _ := url.Parse(address) // the config has been validated
		w.nodes = append(w.nodes, NodeStatus{URL: parsed.Scheme + "://" + parsed.Host})
	}
	return w
}

// Run pings each node for the fork of the next slot and those to come, until ctx ends.
func (w *Watcher) Run(ctx context.Context, network *eth.Network) {
	var pingers sync.WaitGroup
	defer pingers.Wait()
	for i, address := range w.urls {
		pingers.Go(func() {
			for again := true; again; again = wait.For(ctx, pingEvery) {
				slot := network.SlotAt(time.Now()) + 1
				if _, err := network.ForkAt(slot); err != nil {
					continue
				}
				if err := PingFor(ctx, address, network, slot); err != nil {
					w.note(i, err.Error(), "")
				} else if unknown := Unready(ctx, address, network, slot); unknown != nil {
					w.note(i, "", unknown.Error())
				} else {
					w.note(i, "", "")
				}
			}
		})
	}
}

func (w *Watcher) note(node int, problem, unready string) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.nodes[node].Problem, w.nodes[node].Unready = problem, unready
}

// Status describes each node, in the configured order.
func (w *Watcher) Status() []NodeStatus {
	w.mu.Lock()
	defer w.mu.Unlock()
	return slices.Clone(w.nodes)
}

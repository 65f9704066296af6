package doctor

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net/url"
	"strings"
	"sync"
	"time"

	"github.com/tollgate-relay/tollgate/internal/chain/beacon"
	"github.com/tollgate-relay/tollgate/internal/chain/blocksim"
	"github.com/tollgate-relay/tollgate/internal/chain/eth"
	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/ops/rules"
	"github.com/tollgate-relay/tollgate/internal/records/datadir"
)

const (
	connectTimeout = 3 * time.Second
	// A node announces an auction in each slot, late in it if the slot is missed.
	attributeSlots = 2
)

// beaconFinding is what one node showed. Its network is nil if it did not answer.
type beaconFinding struct {
	network      *eth.Network
	client       *beacon.Client
	finding, fix string
}

// checkBeaconNodes returns the chain that the first node to answer follows, or nil.
func (e *exam) checkBeaconNodes(ctx context.Context) (network *eth.Network) {
	addresses := e.setup.Relay.BeaconNodes
	findings := make([]beaconFinding, len(addresses))
	var checks sync.WaitGroup
	for i, address := range addresses {
		checks.Go(func() { findings[i] = e.examineBeaconNode(ctx, address) })
	}
	checks.Wait()
	for i, f := range findings {
		if network == nil {
			network, e.beacon = f.network, f.client
		}
		switch name := hostOf(addresses[i]); {
		case f.fix != "":
			e.fail("beacon", name+": "+f.finding, f.fix)
		case !f.network.GenesisTime.Equal(network.GenesisTime) || f.network.GenesisValidatorsRoot != network.GenesisValidatorsRoot:
			e.fail("beacon", name+" follows another chain than the nodes before it", "list nodes of one chain in beacon_nodes")
		default:
			e.pass("beacon", name+" "+f.finding)
		}
	}
	e.compareRules(findings)
	if e.setup.Relay.UnsafePublishing {
		e.warn("beacon", "nodes that do not validate blocks are allowed, so an invalid block could expose a payload", "remove unsafe_publishing")
	}
	if network != nil {
		e.checkFork(network)
	}
	return network
}

// compareRules is for a relay that is not running. One that runs knows other relays' nodes too, and has reported.
func (e *exam) compareRules(findings []beaconFinding) {
	var nodes []beacon.NodeStatus
	var known eth.Rules
	for _, f := range findings {
		if f.client != nil && e.running == nil {
			nodes, known = append(nodes, f.client.Status()...), known.With(f.client.Rules())
		}
	}
	for _, gap := range rules.Gaps(nodes, known) {
		e.warn("beacon", gap.String(), "upgrade the node")
	}
}

func (e *exam) examineBeaconNode(ctx context.Context, address string) beaconFinding {
	connecting, cancel := context.WithTimeout(ctx, connectTimeout)
	defer cancel()
	client, err := beacon.Connect(connecting, []string{address}, slog.New(slog.DiscardHandler))
	if refusal, ok := errors.AsType[*auction.Refusal](err); ok && refusal.Code == auction.UnknownFork {
		return beaconFinding{finding: err.Error(), fix: "use a version of Tollgate that supports this chain's fork"}
	} else if err != nil {
		cause, _, _ := strings.Cut(err.Error(), "\n")
		return beaconFinding{finding: cause, fix: "start the node with its HTTP API on, or correct beacon_nodes"}
	}
	for _, key := range e.setup.BuilderKeys.PQ {
		client.KnowAs(auction.PublicKey(key.Builder), key.Public)
	}
	client.TrustClients(e.setup.Relay.TrustedClients)
	if e.setup.Relay.UnsafePublishing {
		client.AllowUnsafePublishing()
	}
	f := beaconFinding{network: client.Network(), client: client}
	switch node := awaitAttributes(ctx, client); {
	case node.Slot > 0:
		f.finding = fmt.Sprintf("sends payload attributes, for slot %d", node.Slot)
	case node.Problem == beacon.ErrOldLodestar.Error():
		f.finding, f.fix = node.Problem, "upgrade it"
	case node.Problem == beacon.ErrNoValidation.Error():
		f.finding, f.fix = node.Problem, "use another client, or on a test chain set unsafe_publishing"
	case strings.HasSuffix(node.Problem, beacon.ErrUnknownClient.Error()):
		f.finding, f.fix = node.Problem, "use a client that docs/beacon-nodes.md lists, or add this one's name to trusted_clients"
	case time.Now().Before(f.network.GenesisTime):
		f.finding = "answers, but its chain has not begun"
	case node.Problem != "" && !strings.Contains(node.Problem, "payload attributes"):
		f.finding, f.fix = node.Problem, "see the node's own log, and wait until it and its execution node are in sync"
	default:
		f.finding = beacon.WhySilent(node.HeadSlot, f.network.SlotAt(time.Now())).Error()
		f.fix = "see the node's own log, and docs/beacon-nodes.md"
	}
	return f
}

func awaitAttributes(ctx context.Context, client *beacon.Client) beacon.NodeStatus {
	ctx, cancel := context.WithTimeout(ctx, attributeSlots*client.Network().SlotDuration)
	defer cancel()
	client.Follow(ctx, func(view auction.FeedView) {
		if len(view.Openings) > 0 {
			cancel()
		}
	})
	return client.Status()[0]
}

func (e *exam) checkFork(network *eth.Network) {
	const setUpGloas = "agree on a builder and share its key, as docs/gloas.md says: deposit only after the fork, or the deposit can be lost"
	_, noBuilder := e.setup.BuilderKeys.Of(e.setup.Roster.Policy())
	if err := e.setup.BuilderKeyProblem; err != nil {
		e.warn("builder keys", err.Error(), "mend or remove the file")
	}
	if network.UnsupportedEpoch != 0 {
		name := strings.TrimSpace("the fork " + network.UnsupportedName)
		e.warn("fork", fmt.Sprintf("this version cannot serve %s at epoch %d", name, network.UnsupportedEpoch), "upgrade Tollgate before then")
	}
	switch fork, err := network.ForkAt(network.SlotAt(time.Now()) + 1); {
	case err != nil:
		e.fail("fork", err.Error(), "use a version of Tollgate that supports this fork")
	case network.Start(eth.Gloas) != eth.Never && noBuilder != nil && fork >= eth.Gloas:
		e.fail("fork", "the chain is on Gloas, but "+noBuilder.Error(), setUpGloas)
	case network.Start(eth.Gloas) != eth.Never && noBuilder != nil:
		e.warn("fork", fmt.Sprintf("Gloas comes at epoch %d, and %v", network.Start(eth.Gloas), noBuilder), setUpGloas)
	default:
		e.pass("fork", fmt.Sprintf("the chain is on %s, with slots of %s", fork, network.LengthOf(network.SlotAt(time.Now()))))
	}
}

func (e *exam) checkSimulator(ctx context.Context, network *eth.Network) {
	addresses, listed := e.setup.Relay.Simulators, len(e.setup.Roster.Builders)
	// The file's builders count only at a founding.
	known := e.setup.Roster.Version <= 1 && !datadir.HasRun(e.setup.Relay.DataDir)
	if e.running != nil && e.running.Started {
		listed, known = e.running.Builders.Listed, true
	}
	switch {
	case len(addresses) == 0 && !known:
		e.warn("simulator", "there is none, so only listed builders may bid, and their blocks are taken on trust. The list is checked only while the relay runs", "set simulators")
	case len(addresses) == 0 && listed == 0:
		e.fail("simulator", "there is none and no builder is listed, so nobody may bid", "set simulators, or run `tollgate builders add` once the relay runs")
	case len(addresses) == 0:
		e.warn("simulator", fmt.Sprintf("there is none, so only the listed builders (%d) may bid, and their blocks are taken on trust", listed), "set simulators")
	}
	fork := eth.Fulu
	if network != nil {
		if current, err := network.ForkAt(network.SlotAt(time.Now()) + 1); err == nil {
			fork = current
		}
	}
	for _, address := range addresses {
		if err := blocksim.Ping(ctx, address, fork); err != nil {
			e.fail("simulator", hostOf(address)+": "+err.Error(), "point simulators at execution nodes that serve the flashbots JSON-RPC namespace")
		} else {
			e.checkSimulatorsForks(ctx, address, network, fork)
		}
	}
}

// checkSimulatorsForks is for a simulator that has the present fork's method.
func (e *exam) checkSimulatorsForks(ctx context.Context, address string, network *eth.Network, fork eth.Fork) {
	const fix = "upgrade the execution node, and turn on its eth and flashbots namespaces"
	if network != nil {
		slot := network.SlotAt(time.Now()) + 1
		if err := blocksim.PingFor(ctx, address, network, slot); err != nil {
			e.fail("simulator", hostOf(address)+": "+err.Error(), fix)
			return
		}
		if unknown := blocksim.Unready(ctx, address, network, slot); unknown != nil {
			e.warn("simulator", hostOf(address)+": "+unknown.Error(), fix)
		}
	}
	e.pass("simulator", hostOf(address)+" validates "+fork.String()+" blocks")
}

// hostOf leaves out the parts of a URL in which hosted nodes carry a secret.
func hostOf(address string) string {
	u, _ := url.Parse(address) // the config has been validated
	return u.Host
}

package devnet

import (
	"cmp"
	"fmt"
	"net"
	"path/filepath"
	"slices"
	"strconv"

	"github.com/tollgate-relay/tollgate/internal/chain/eth/ethtest"
	"github.com/tollgate-relay/tollgate/internal/lab/scenario"
	"github.com/tollgate-relay/tollgate/internal/ops/config"
)

// Deployment places a scenario's relays on separate machines, with no shaper.
type Deployment struct {
	Scenario *scenario.Scenario
	// Hosts share out the relays in order, region by region.
	Hosts []string
	// Beacons holds one beacon node URL for all regions, or one for each.
	Beacons   []string
	Simulator string
	// A host's first relay takes FirstPort for HTTP and UDP, and the next port
	// for its admin listener. Its second relay takes the next two, and so on.
	FirstPort int
	// DataRoot, if set, holds the relays' data folders.
	DataRoot string
}

// Write fills a folder with the roster and a folder for each relay. It adds
// endpoints.txt for the load, and for each host a list of the relays to run there.
func (d *Deployment) Write(root string) error {
	relays, regions := d.Scenario.Network.Relays(), d.Scenario.Network.Regions
	if len(d.Beacons) != 1 && len(d.Beacons) != len(regions) {
		return fmt.Errorf("give one beacon node, or one for each of the regions %q", regions)
	}
	var (
		sites     []site
		endpoints []string
		tenants   = map[string][]string{}
	)
	for i, relay := range relays {
		host := d.hostOf(relays, i)
		s := d.site(root, relay, host, d.FirstPort+2*len(tenants[host]))
		sites = append(sites, s)
		endpoints = append(endpoints, fmt.Sprintf("http://%s %s %s", s.address, relay.RegionName, relay.Name))
		tenants[host] = append(tenants[host], relay.Name)
	}
	if _, err := writeNetwork(root, d.Scenario, sites, &Options{BuilderKey: ethtest.OnChainBuilder().Key}); err != nil {
		return err
	}
	for host, names := range tenants {
		if err := writeLines(filepath.Join(root, host+".relays"), names); err != nil {
			return err
		}
	}
	return writeLines(filepath.Join(root, "endpoints.txt"), endpoints)
}

// hostOf deals a region's relays out over its share of the hosts, so that its
// voters, which come first, do not crowd onto one machine.
func (d *Deployment) hostOf(relays []scenario.Relay, i int) string {
	inRegion := func(r scenario.Relay) bool { return r.Region == relays[i].Region }
	first := slices.IndexFunc(relays, inRegion)
	end := first + len(slices.DeleteFunc(slices.Clone(relays), func(r scenario.Relay) bool { return !inRegion(r) }))
	from, to := first*len(d.Hosts)/len(relays), end*len(d.Hosts)/len(relays)
	return d.Hosts[from+(i-first)%max(to-from, 1)]
}

func (d *Deployment) site(root string, relay scenario.Relay, host string, port int) site {
	s := newSite(d.Scenario, relay, root)
	s.address = net.JoinHostPort(host, strconv.Itoa(port))
	s.settings.Listen = fmt.Sprintf(":%d", port)
	s.settings.PeerListen = s.settings.Listen
	s.settings.AdminListen = loopback(port + 1)
	s.settings.BeaconNodes = []string{d.Beacons[int(relay.Region)%len(d.Beacons)]}
	s.settings.Simulator = cmp.Or(d.Simulator, config.NoSimulator)
	if d.DataRoot != "" {
		s.settings.DataDir = filepath.Join(d.DataRoot, relay.Name)
	}
	return s
}

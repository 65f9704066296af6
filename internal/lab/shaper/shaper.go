// Package shaper is a proxy that gives loopback the delay, loss and faults of long links,
// and the bandwidth of a relay's interface.
//
// Each relay has a public port here, which the roster names in place of its own. The shaper knows
// who sent a packet by its source port, and decides the fate of each 1,500-byte packet on its own.
package shaper

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"github.com/tollgate-relay/tollgate/internal/core/roster"
)

// Shaper forwards packets between relays.
type Shaper struct {
	ports    map[roster.RelayID]*port
	bySource map[int]*port             // by the number of the relay's real port
	fronts   map[roster.RelayID]*front // none if interfaces have no cap
	links    [roster.MaxRegions][roster.MaxRegions]link

	faultsMu sync.Mutex // serialises changes to faults
	faults   atomic.Pointer[[]*fault]
}

// Listen binds a public port for each relay.
func Listen(config Config) (*Shaper, error) {
	s := &Shaper{ports: map[roster.RelayID]*port{}, bySource: map[int]*port{}, fronts: map[roster.RelayID]*front{}}
	s.Heal()
	regions := map[roster.Region]bool{}
	for _, relay := range config.Relays {
		err := s.addPort(relay, config.Seed)
		if err == nil && config.InterfaceBitsPerSecond > 0 {
			err = s.capInterface(s.ports[relay.ID], config.InterfaceBitsPerSecond)
		}
		if err != nil {
			return nil, errors.Join(fmt.Errorf("shaping relay %d: %w", relay.ID, err), s.Close())
		}
		regions[relay.Region] = true
	}
	if config.Link != nil {
		for from := range regions {
			for to := range regions {
				s.links[from][to].Link = config.Link(from, to)
			}
		}
	}
	return s, nil
}

func (s *Shaper) addPort(relay Relay, seed uint64) error {
	target, err := net.ResolveUDPAddr("udp", relay.Address)
	switch {
	case err != nil:
		return err
	case !target.IP.IsLoopback() || target.Port == 0:
		return fmt.Errorf("%s is not a port on loopback", relay.Address)
	case s.ports[relay.ID] != nil || s.bySource[target.Port] != nil:
		return errors.New("another relay has the same id or port")
	case relay.Region >= roster.MaxRegions:
		return fmt.Errorf("region %d is past the limit of %d", relay.Region, roster.MaxRegions)
	}
	relay.Public = cmp.Or(relay.Public, net.JoinHostPort(target.IP.String(), "0"))
	p, err := openPort(s, relay, target, seed)
	if err != nil {
		return err
	}
	s.ports[relay.ID], s.bySource[target.Port] = p, p
	return nil
}

func (s *Shaper) capInterface(p *port, bitsPerSecond int64) error {
	p.in.BitsPerSecond, p.out.BitsPerSecond = bitsPerSecond, bitsPerSecond
	listener, err := net.ListenTCP("tcp", &net.TCPAddr{IP: p.target.IP})
	if err == nil {
		s.fronts[p.relay.ID] = &front{port: p, listener: listener}
	}
	return err
}

// ClientAddress returns the host:port at which clients should connect to a known relay.
func (s *Shaper) ClientAddress(id roster.RelayID) string {
	if f := s.fronts[id]; f != nil {
		return f.listener.Addr().String()
	}
	return s.ports[id].relay.Address
}

// Address returns the host:port that the roster should name for a relay, or "" for an unknown one.
func (s *Shaper) Address(id roster.RelayID) string {
	if p := s.ports[id]; p != nil {
		return p.conn.LocalAddr().String()
	}
	return ""
}

// Run forwards packets until ctx ends, then closes the ports and returns nil.
func (s *Shaper) Run(ctx context.Context) error {
	group, ctx := errgroup.WithContext(ctx)
	// Each place in a batch takes 64 KB, so a large network reads smaller batches.
	batch := min(max(640/max(len(s.ports), 1), 1), 16)
	for _, p := range s.ports {
		group.Go(func() error { return p.receive(batch) })
		group.Go(func() error { p.forwardOnTime(); return nil })
	}
	for _, f := range s.fronts {
		group.Go(func() error { return f.serve(ctx) })
	}
	<-ctx.Done()
	closeErr := s.Close()
	return cmp.Or(group.Wait(), closeErr)
}

// Close releases the ports of a shaper that will not be run.
func (s *Shaper) Close() (err error) {
	for _, p := range s.ports {
		err = errors.Join(err, p.close())
	}
	for _, f := range s.fronts {
		_ = f.listener.Close() // fails only if it is closed already
	}
	return err
}

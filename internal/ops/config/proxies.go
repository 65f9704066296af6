package config

import (
	"fmt"
	"net/netip"
)

// Senders is one IP address, or a network of them.
type Senders struct{ netip.Prefix }

// UnmarshalText implements encoding.TextUnmarshaler.
func (s *Senders) UnmarshalText(text []byte) (err error) {
	if address, err := netip.ParseAddr(string(text)); err == nil {
		s.Prefix = netip.PrefixFrom(address.Unmap(), address.Unmap().BitLen())
		return nil
	}
	if s.Prefix, err = netip.ParsePrefix(string(text)); err != nil {
		return fmt.Errorf(`%q is not an IP address or network: write one like "10.0.0.5" or "10.0.0.0/28"`, text)
	}
	if s.Bits() == 0 {
		return fmt.Errorf("%q would let every client choose its own address: name only your proxies", text)
	}
	return nil
}

// Proxies returns the trusted proxies' networks.
func (r *Relay) Proxies() (networks []netip.Prefix) {
	for _, s := range r.TrustedProxies {
		networks = append(networks, s.Prefix)
	}
	return networks
}

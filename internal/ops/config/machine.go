package config

import (
	"cmp"
	"net"
)

// RelaysOnMachine counts the relays, this one included, that the roster puts on this one's host.
func (s *Setup) RelaysOnMachine() (count int) {
	for _, m := range s.Roster.Relays {
		if m.hosts() == s.Self.hosts() {
			count++
		}
	}
	return max(count, 1)
}

// hosts includes the local address, which tells apart machines that share a public one.
func (m Member) hosts() (hosts [2]string) {
	for i, address := range []string{m.Address, cmp.Or(m.LocalAddress, m.Address)} {
		hosts[i], _, _ = net.SplitHostPort(address) // checked when the roster was read
	}
	return hosts
}

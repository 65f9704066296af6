package eth

import "github.com/tollgate-relay/tollgate/internal/core/auction"

// InIzar reports whether slot is in Izar or a later fork, in which keys and signatures are post-quantum.
func (n *Network) InIzar(slot auction.Slot) bool { return n.Epoch(slot) >= n.Current().Start(Izar) }

// HasPreferences reports whether a slot's proposer can gossip any. Izar draws new proposers for its first epoch, too late for that.
func (n *Network) HasPreferences(slot auction.Slot) bool {
	return n.InGloas(slot) && (n.Epoch(slot) == 0 || n.Epoch(slot) != n.Current().Start(Izar))
}

// NeedsBLS refuses what a proposer vouches for with a BLS signature, from Izar on. No spec says what replaces that.
func (n *Network) NeedsBLS(slot auction.Slot, what string) error {
	if !n.InIzar(slot) {
		return nil
	}
	return auction.Refuse(auction.UnknownFork, "slot %d is in %s, for which no spec says how a proposer signs %s: this network's bids are on the gossip network",
		slot, n.Current().ForkIn(n.Epoch(slot)), what)
}

// IsKeyOf reports whether a validator's key is of the kind that a slot's state has.
func (n *Network) IsKeyOf(slot auction.Slot, key auction.PublicKey) bool {
	_, pq := AsPQ(key)
	return pq == n.InIzar(slot)
}

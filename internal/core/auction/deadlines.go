package auction

import "time"

// DeliveryTime is how soon a signed block is promised its payload.
const DeliveryTime = time.Second

// Deadlines are how far into a slot each step toward a payload may be taken. They are chosen together, so that a
// proposer that is served has time to sign, its block then has its second, and that ends before attestations are due.
type Deadlines struct {
	// Header is the last moment at which a proposer is served.
	Header time.Duration
	// Block leaves a signed block a 24th of the slot to be published and to spread.
	Block time.Duration
	// Release is when a payload may no longer leave, unless its block is known to stay on the chain.
	Release time.Duration
}

// DeadlinesOf returns 2 s, 3.5 s and 4 s for a 12 s slot, and from Gloas on 2.25 s, 2.5 s and 3 s.
// A Gloas block that misses them is not lost, since it gets its envelope on its votes.
func DeadlinesOf(slotDuration, attestationsDue time.Duration, gloas bool) Deadlines {
	signing := slotDuration / 12
	d := Deadlines{Header: attestationsDue * 3 / 4, Block: attestationsDue - slotDuration/24, Release: attestationsDue}
	if !gloas && signing >= DeliveryTime { // a shorter slot has no room for both
		d.Header = d.Release - DeliveryTime - signing
	}
	return d
}

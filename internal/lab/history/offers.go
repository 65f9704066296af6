package history

import "time"

// GossipTime is how long the scripted chain takes to bring a bid or a block to its other nodes.
const GossipTime = 100 * time.Millisecond

// Offer is a bid that a relay sent without a request for it: a message on a bid stream, or one for the gossip network.
type Offer struct {
	// From is the relay of a stream, or the region whose beacon node was given the bid.
	From string `json:"from"`
	// Since is when a stream was asked for, and At when the bid arrived.
	Since Time `json:"since,omitzero"`
	At    Time `json:"at"`
	Key
	Served Rank `json:"served,omitzero"`
	// Flaw says why no proposer could take it, such as a bad signature or too little stake.
	Flaw   string  `json:"flaw,omitempty"`
	Gossip *Gossip `json:"gossip,omitempty"`
}

// Gossip is what a beacon node made of an Offer.
type Gossip struct {
	ParentRoot Hash `json:"parent_root"`
	// Limit is how many bids the builder may make for the slot and parent.
	Limit int `json:"limit"`
	// Ignored says why the bid was not passed on.
	Ignored string `json:"ignored,omitempty"`
}

package auction

// Opening is a beacon node's announcement that a block can be built for a key.
// Only openings start auctions; a builder cannot.
type Opening struct {
	Key      Key
	Proposer PublicKey
	// Attributes are what a valid block must match. Only package eth reads them.
	Attributes []byte
}

// FeedView is what a relay's own beacon nodes say about the latest slots.
// Each view replaces the one before.
type FeedView struct {
	// Connected is false while no beacon node is reachable and in sync.
	Connected bool
	// Openings has, for each slot and parent, at most one that is not abandoned.
	Openings []Opening
	// Abandoned lists the auctions whose parent a reorg has taken off the
	// chain. A reorg back removes them from the list.
	Abandoned []Key
	// OnChain lists the auctions that opened before the nodes were listened to, and whose parent is on their chain.
	OnChain []Key
}

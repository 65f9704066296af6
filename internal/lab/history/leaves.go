package history

// Leaf is a valid signature by the builder's post-quantum key, as a beacon node or a client saw it.
type Leaf struct {
	// From is the region of the node, or the relay that gave it to the client.
	From string `json:"from"`
	At   Time   `json:"at"`
	Slot uint64 `json:"slot"`
	// Index is the leaf's place in the key, and Root the signing root of the message.
	Index    uint32 `json:"index"`
	Root     Hash   `json:"root"`
	Envelope bool   `json:"envelope,omitempty"`
}

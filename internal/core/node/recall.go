package node

// Recalls reports whether this voter knows what it promised before it restarted.
func (n *Node) Recalls() bool {
	_, known := n.recovery.Untouched()
	return known
}

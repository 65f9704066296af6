package payload

// Namer gathers pieces as they come, and names them in batches.
type Namer struct {
	Pieces Payload
	// Named, unless nil, is given each piece in order, once it has its name.
	Named   func(Piece)
	flushed int
}

// Add takes the next piece. One that has a name, or no data, stays as it is.
func (n *Namer) Add(piece Piece) { n.Pieces = append(n.Pieces, piece) }

// Flush names what has been added. Call it before any wait for more.
func (n *Namer) Flush() {
	batch := n.Pieces[n.flushed:]
	n.flushed = len(n.Pieces)
	if batch.NameAll(); n.Named != nil {
		for _, piece := range batch {
			n.Named(piece)
		}
	}
}

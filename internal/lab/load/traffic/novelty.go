package traffic

// Size counts a payload's transactions and blobs, or a part of them.
type Size struct{ TxBytes, Blobs int }

// Bytes is how much they take in SSZ, near enough.
func (s Size) Bytes() int { return s.TxBytes + s.Blobs*blobBytes }

// Size returns the size of the bid's payload.
func (b *Bid) Size() Size {
	size := Size{Blobs: len(b.Blobs)}
	for _, tx := range b.Txs {
		size.TxBytes += int(tx.Size)
	}
	return size
}

// Seen is a set of one slot's transactions and blobs. The zero value is empty.
type Seen struct{ txs, blobs []bool }

// Add puts a bid's payload in the set, and returns the part that was new.
func (s *Seen) Add(bid *Bid) (added Size) {
	for _, tx := range bid.Txs {
		if s.AddTx(tx) {
			added.TxBytes += int(tx.Size)
		}
	}
	for _, blob := range bid.Blobs {
		if mark(&s.blobs, blob) {
			added.Blobs++
		}
	}
	return added
}

// AddTx puts one transaction in the set, and reports whether it was new.
func (s *Seen) AddTx(tx Tx) bool { return mark(&s.txs, int(tx.ID)) }

func mark(set *[]bool, id int) (wasNew bool) {
	if missing := id + 1 - len(*set); missing > 0 {
		*set = append(*set, make([]bool, missing)...)
	}
	wasNew, (*set)[id] = !(*set)[id], true
	return wasNew
}

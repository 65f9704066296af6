package stream

import (
	"bytes"
	"slices"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
)

// WhichRoot asks on which of some parent beacon roots a bid is built.
type WhichRoot struct {
	Fork  string
	Roots []auction.Hash
}

// Record encodes the question.
func (w WhichRoot) Record(id uint64) Record {
	body := []byte(w.Fork + " ")
	for _, root := range w.Roots {
		body = append(body, root[:]...)
	}
	return Record{Kind: KindWhichRoot, ID: id, Body: body}
}

// ParseWhichRoot decodes the body of a KindWhichRoot record.
func ParseWhichRoot(body []byte) (WhichRoot, error) {
	fork, roots, _ := bytes.Cut(body, []byte(" "))
	w := WhichRoot{Fork: string(fork)}
	for root := range slices.Chunk(roots, len(auction.Hash{})) {
		if err := checkSize("root", root, len(auction.Hash{})); err != nil {
			return WhichRoot{}, err
		}
		w.Roots = append(w.Roots, auction.Hash(root))
	}
	return w, nil
}

package abridge

import (
	"crypto/sha256"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
)

// generationBytes is ten of the largest parts.
const generationBytes = 16 << 20

type part struct {
	name auction.Hash
	data string
}

// parts keeps those that were used lately. Once the young generation is full, the old one is dropped.
type parts struct{ young, old generation }

type generation struct {
	byName map[auction.Hash]*part
	// byData spares the sender a SHA-256 for every mention.
	byData map[string]*part
	bytes  int
}

func (ps *parts) add(data []byte) (p *part, isNew bool) {
	if p = ps.young.byData[string(data)]; p != nil {
		return p, false
	}
	p = ps.old.byData[string(data)]
	if isNew = p == nil; isNew {
		p = &part{sha256.Sum256(data), string(data)}
	}
	ps.keep(p)
	return p, isNew
}

func (ps *parts) named(name auction.Hash) *part {
	if p := ps.young.byName[name]; p != nil {
		return p
	}
	p := ps.old.byName[name]
	if p != nil {
		ps.keep(p)
	}
	return p
}

func (ps *parts) keep(p *part) {
	if ps.young.byName == nil || ps.young.bytes+len(p.data) > generationBytes {
		ps.old, ps.young = ps.young, generation{byName: map[auction.Hash]*part{}, byData: map[string]*part{}}
	}
	ps.young.byName[p.name], ps.young.byData[p.data] = p, p
	ps.young.bytes += max(len(p.data), leastPart)
}

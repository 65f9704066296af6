package membership

import (
	"slices"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/core/message"
	"github.com/tollgate-relay/tollgate/internal/core/roster"
)

// Link is a roster that is sure to take over. Its slots end before Until, which is Undecided while it has no successor.
type Link struct {
	*File
	Until auction.Slot
}

// chain is the rosters that have been agreed, in order and with no gap. All before its first are drained: no bid depends on them.
//
// A roster enters as the successor of the last, or with a peer's whole chain. So a relay
// that knows of a roster also knows every earlier one whose voters may have the last copy of a bid.
type chain struct {
	links []Link
	// partial is set if links may be missing. Only the folder of a release before v0.6.0 begins such a chain.
	partial bool
}

func (c chain) index(of roster.Fingerprint) int {
	return slices.IndexFunc(c.links, func(link Link) bool { return link.Fingerprint == of })
}

func (c chain) head() *File { return c.links[len(c.links)-1].File }

// start returns the roster before which all are known to be drained, if there is one.
func (c chain) start() roster.Fingerprint {
	if c.partial || len(c.links) == 0 {
		return 0
	}
	return c.links[0].Fingerprint
}

// extended returns the chain with a successor to its head.
func (c chain) extended(next *File, from auction.Slot) chain {
	c.links = append(slices.Clone(c.links), Link{next, Undecided})
	c.links[len(c.links)-2].Until = from
	return c
}

// merged returns what two chains know: from the later start to the later head.
func (c chain) merged(other chain) chain {
	if len(c.links) == 0 {
		return other
	}
	all := chain{links: slices.Clone(c.links), partial: true}
	for _, link := range other.links {
		if at, known := slices.BinarySearchFunc(all.links, link.File, Link.Compare); known {
			all.links[at].Until = min(all.links[at].Until, link.Until)
		} else {
			all.links = slices.Insert(all.links, at, link)
		}
	}
	for _, part := range []chain{c, other} {
		if !part.partial {
			all.links = all.links[max(all.index(part.start()), 0):]
			all.partial = all.partial && part.head().Fingerprint != all.head().Fingerprint
		}
	}
	return all
}

// rival returns a roster of another chain that cannot be in this one, if there is any. The network is then split.
func (c chain) rival(other chain) roster.Fingerprint {
	for _, theirs := range other.links {
		if slices.ContainsFunc(c.links, func(ours Link) bool {
			return ours.Version == theirs.Version && ours.Listing().Fingerprint != theirs.Listing().Fingerprint ||
				ours.Compare(theirs.File) == 0 && ours.Fingerprint != theirs.Fingerprint
		}) {
			return theirs.Fingerprint
		}
	}
	return 0
}

// sourcesBefore returns the links before one that may have the last copy of a bid. Those with their successor's quorums add nothing.
func (c chain) sourcesBefore(at int) (former []Link) {
	for i, link := range c.links[:at] {
		if c.partial || !link.Members.SameQuorums(c.links[i+1].Members) {
			former = append(former, link)
		}
	}
	return former
}

// Head returns the newest roster that is sure to take over, or nil if this relay knows of none.
func (l *Epochs) Head() *File {
	if t := l.latest(); t != nil {
		return t.File
	}
	return nil
}

func writeLinks(links []Link) (written []message.Link) {
	for _, link := range links {
		written = append(written, message.Link{Document: link.Document, Seating: link.Seating, Until: link.Until})
	}
	return written
}

func (l *Epochs) readChain(written []message.Link, partial bool) (chain, error) {
	c := chain{partial: partial}
	for _, link := range written {
		file, err := l.read(link.Document, link.Seating)
		if err != nil {
			return c, err
		}
		c.links = append(c.links, Link{file, link.Until})
	}
	slices.SortFunc(c.links, func(a, b Link) int { return a.Compare(b.File) })
	return c, nil
}

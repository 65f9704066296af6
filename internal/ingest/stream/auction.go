package stream

import (
	"slices"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
)

const auctionSize = 8 + 3*len(auction.Hash{})

// Auction is an auction's whole name. Several may share a slot and a parent hash.
type Auction struct {
	Key auction.Key
	// ParentRoot is zero if the relay has yet to hear it.
	ParentRoot auction.Hash
}

// Record encodes the name.
func (a Auction) Record() Record {
	return Record{Kind: KindAuction, Body: slices.Concat(order.AppendUint64(nil, uint64(a.Key.Slot)), a.Key.Parent[:], a.Key.Attributes[:], a.ParentRoot[:])}
}

// ParseAuction decodes the body of a KindAuction record.
func ParseAuction(b []byte) (Auction, error) {
	if err := checkSize("auction", b, auctionSize); err != nil {
		return Auction{}, err
	}
	key := auction.Key{Slot: auction.Slot(order.Uint64(b)), Parent: auction.Hash(b[8:]), Attributes: auction.Hash(b[40:])}
	return Auction{Key: key, ParentRoot: auction.Hash(b[72:])}, nil
}

// Auctions are the latest to be named, oldest first. A list is never modified.
type Auctions []Auction

// maxAuctions is well above what two slots ever have.
const maxAuctions = 32

// With returns a list that has an auction, and none from before the slot that precedes it.
func (all Auctions) With(a Auction) Auctions {
	if slices.Contains(all, a) {
		return all
	}
	all = append(slices.DeleteFunc(slices.Clone(all), func(old Auction) bool { return old.Key == a.Key || old.Key.Slot+1 < a.Key.Slot }), a)
	return all[max(len(all)-maxAuctions, 0):]
}

// Named returns the auction with a key.
func (all Auctions) Named(key auction.Key) Auction {
	if at := slices.IndexFunc(all, func(a Auction) bool { return a.Key == key }); at >= 0 {
		return all[at]
	}
	return Auction{Key: key}
}

// Roots returns those that are known for a slot and parent hash.
func (all Auctions) Roots(slot auction.Slot, parent auction.Hash) (roots []auction.Hash) {
	for _, a := range all {
		if a.Key.Slot == slot && a.Key.Parent == parent && a.ParentRoot != (auction.Hash{}) {
			roots = append(roots, a.ParentRoot)
		}
	}
	return roots
}

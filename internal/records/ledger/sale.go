package ledger

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/fxamacker/cbor/v2"

	"github.com/tollgate-relay/tollgate/internal/base/wait"
	"github.com/tollgate-relay/tollgate/internal/chain/eth"
	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/core/roster"
)

// The sale's part of a slot's record. Each relay notes what it did itself: which bids it took, offered and published.

const (
	// maxOffers is how many of a relay's last offers are noted, besides the sold block's. Anyone may ask for headers, and facts are kept for long.
	maxOffers = 32
	// salePatience is for how many slots a relay remembers its part, in case the row is late.
	salePatience = 64
)

// Part is one relay's part in one bid. Its fields are a stored format.
type Part struct {
	BlockHash auction.Hash `cbor:"1,keyasint"`
	// Value and AtMs are zero for a publication, which is the same at each of a block's values, and may be repeated.
	Value auction.Value `cbor:"2,keyasint,omitzero"`
	// AtMs is the network time of the first such event at that relay, in Unix milliseconds.
	AtMs int64 `cbor:"3,keyasint"`
	// LastMs is that of the last, if there were several.
	LastMs int64          `cbor:"4,keyasint,omitzero"`
	By     roster.RelayID `cbor:"-"`
	// Name is that relay's, since the record outlasts the roster.
	Name string `cbor:"5,keyasint,omitzero"`
	// Via is set for an offer, unless v0.7.0 noted it.
	Via Via `cbor:"6,keyasint,omitzero"`
}

// Via says how a header left its relay. The values are stored.
type Via string

// The ways.
const (
	ByRequest Via = "request"
	ByGossip  Via = "gossip"
)

// Payment says how a sold block paid its proposer. Its fields are a stored format.
type Payment struct {
	BlockHash auction.Hash `cbor:"1,keyasint"`
	// Root is the signed block's.
	Root  auction.Hash  `cbor:"2,keyasint"`
	Value auction.Value `cbor:"3,keyasint"`
	Sure  bool          `cbor:"4,keyasint"`
	// FromStake is set if the network's stake paid the proposer. The block then paid the wallet, which is Payee.
	FromStake bool        `cbor:"5,keyasint"`
	Payee     eth.Address `cbor:"6,keyasint"`
}

// Dealings is what a slot's record says of its sale.
type Dealings struct {
	// Sold has a row for each delivered block.
	Sold                        []Row
	Payments                    []Payment
	Entered, Offered, Published []Part
	// Names has what the relays in those parts were called, where the record says.
	Names map[roster.RelayID]string
}

// parts are those that this relay has yet to note, since it does not know which block is sold.
type parts struct {
	mu     sync.Mutex
	bySlot map[auction.Slot]*slotParts
}

type slotParts struct {
	entered, offered []Part
	offersNoted      bool
}

// Took says that a bid entered here, and may be served. It never blocks.
func (l *Ledger) Took(bid *auction.Bid, at time.Time) {
	l.parts.edit(bid.Key.Slot, func(p *slotParts) { p.entered = withPart(p.entered, bid, at, "") })
}

// Offered says that this relay gave out a bid's header. It never blocks.
func (l *Ledger) Offered(bid *auction.Bid, at time.Time, gossiped bool) {
	via := ByRequest
	if gossiped {
		via = ByGossip
	}
	l.parts.edit(bid.Key.Slot, func(p *slotParts) { p.offered = withPart(p.offered, bid, at, via) })
}

// Published says that this relay's beacon nodes have broadcast a bid's payload. It never blocks.
func (l *Ledger) Published(bid *auction.Bid) {
	l.noteParts(bid.Key.Slot, Published, []Part{{BlockHash: bid.Rank.BlockHash}})
}

// withPart keeps the parts in order of their last times.
func withPart(known []Part, bid *auction.Bid, at time.Time, via Via) []Part {
	for i, p := range slices.Backward(known) {
		if p.BlockHash == bid.Rank.BlockHash && p.Value == bid.Rank.Value && p.Via == via {
			p.LastMs = at.UnixMilli()
			return append(slices.Delete(known, i, i+1), p)
		}
	}
	return append(known, Part{BlockHash: bid.Rank.BlockHash, Value: bid.Rank.Value, AtMs: at.UnixMilli(), Via: via})
}

func (p *parts) edit(slot auction.Slot, change func(*slotParts)) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.bySlot == nil {
		p.bySlot = map[auction.Slot]*slotParts{}
	}
	if p.bySlot[slot] == nil {
		p.bySlot[slot] = &slotParts{}
	}
	change(p.bySlot[slot])
}

func (l *Ledger) noteParts(slot auction.Slot, kind FactKind, parts []Part) {
	for _, part := range parts {
		part.Name = l.config.Name
		body, _ := cbor.Marshal(part) // numbers and bytes always encode
		l.Note(slot, kind, body)
	}
}

func (l *Ledger) keepNotingParts(ctx context.Context) {
	for range wait.Every(ctx, closePoll) {
		l.noteClosedParts()
	}
}

func (l *Ledger) noteClosedParts() {
	closed := l.config.Closed()
	l.parts.mu.Lock()
	slots := slices.Collect(maps.Keys(l.parts.bySlot))
	l.parts.mu.Unlock()
	for _, slot := range slices.DeleteFunc(slots, func(slot auction.Slot) bool { return slot > closed }) {
		row, sold := l.DeliveredIn(slot)
		unsold := func(p Part) bool { return p.BlockHash != row.Rank.BlockHash }
		l.parts.edit(slot, func(p *slotParts) {
			if !p.offersNoted {
				p.offersNoted = true
				for _, via := range []Via{ByRequest, ByGossip} {
					offered := slices.DeleteFunc(slices.Clone(p.offered), func(p Part) bool { return p.Via != via })
					l.noteParts(slot, Offered, offered[max(len(offered)-maxOffers, 0):])
				}
			}
			if sold {
				l.noteParts(slot, Offered, slices.DeleteFunc(p.offered, unsold))
				l.noteParts(slot, Entered, slices.DeleteFunc(p.entered, unsold))
			}
			if sold || slot+salePatience < closed {
				delete(l.parts.bySlot, slot)
			}
		})
	}
}

// Paid notes how a block was paid. Call it before Sold, since no relay records a block again once it has a row.
func (l *Ledger) Paid(sale Sale) {
	header, err := eth.ParseHeader(sale.Bid)
	if err != nil {
		return // its row could not have been made
	}
	body, _ := cbor.Marshal(Payment{ // numbers and bytes always encode
		BlockHash: sale.Bid.Rank.BlockHash, Root: sale.Root, Value: sale.Value, Sure: sale.Sure, FromStake: header.Unsigned().Staked, Payee: header.Trace().Payee(),
	})
	ctx, cancel := context.WithTimeout(context.Background(), callTimeout)
	defer cancel()
	_ = l.NoteNow(ctx, sale.Bid.Key.Slot, Sold, body) // which keeps trying
}

// Dealings reads a slot's sale from a quorum, or refuses. It counts as a query.
func (l *Ledger) Dealings(ctx context.Context, slot auction.Slot) (d Dealings, err error) {
	q := All(Delivered)
	q.Oldest, q.Newest = slot, slot
	if d.Sold, err = l.Find(ctx, q); err != nil {
		return d, err
	}
	facts, err := l.Facts(ctx, slot)
	d.add(facts)
	return d, err
}

// Credit is what the record says of one of its sold blocks.
type Credit struct {
	// Payment is nil if an earlier release recorded the block, or the record has expired.
	Payment                        *Payment
	TakenBy, ServedBy, PublishedBy []roster.RelayID
	Names                          map[roster.RelayID]string
}

// Credit says how a block was paid for, and who took part in its sale.
func (d *Dealings) Credit(row Row) Credit {
	// If the value is unknown, a relay's part in any of the block's bids may have been its part in the sale.
	relaysIn := func(parts []Part, anyValue bool) (relays []roster.RelayID) {
		for _, p := range parts {
			if p.BlockHash == row.Rank.BlockHash && (anyValue || p.Value == row.Rank.Value) && !slices.Contains(relays, p.By) {
				relays = append(relays, p.By)
			}
		}
		return relays
	}
	c := Credit{TakenBy: relaysIn(d.Entered, row.IsInferred()), ServedBy: relaysIn(d.Offered, row.IsInferred()), PublishedBy: relaysIn(d.Published, true), Names: d.Names}
	for _, p := range d.Payments {
		if p.BlockHash == row.Rank.BlockHash && p.Value == row.Rank.Value {
			c.Payment = &p
		}
	}
	return c
}

// add passes over what it cannot read, which a later release may have written.
func (d *Dealings) add(facts []Fact) {
	lists := map[FactKind]*[]Part{Entered: &d.Entered, Offered: &d.Offered, Published: &d.Published}
	d.Names = map[roster.RelayID]string{}
	for _, fact := range facts {
		var payment Payment
		part := Part{By: fact.By}
		if list := lists[fact.Kind]; list != nil && cbor.Unmarshal(fact.Body, &part) == nil {
			*list = append(*list, part)
			d.Names[part.By] = cmp.Or(part.Name, d.Names[part.By])
		} else if fact.Kind == Sold && cbor.Unmarshal(fact.Body, &payment) == nil && !slices.Contains(d.Payments, payment) {
			d.Payments = append(d.Payments, payment)
		}
	}
	for _, list := range lists {
		slices.SortStableFunc(*list, func(a, b Part) int { return cmp.Compare(a.AtMs, b.AtMs) })
	}
}

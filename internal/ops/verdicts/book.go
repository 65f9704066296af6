// Package verdicts answers a listed builder's "why did my bid lose?". Each relay keeps in memory
// what it answered the bids that came in there, and a look-up asks every relay.
//
// A relay either has a bid's verdict, or knows that it may have lost it: whatever drops
// an entry, or fails to make one, leaves a mark that a look-up reports as a stream.Gap.
//
// Most bids are refused with no check of their signatures. So only a bid that came on its builder's
// stream, or was saved, is proven, and may displace another. The rest are claims. A claim
// displaces nothing, and its signature is checked when it is looked up.
package verdicts

import (
	"errors"
	"hash/maphash"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tollgate-relay/tollgate/internal/chain/eth"
	"github.com/tollgate-relay/tollgate/internal/core/auction"
)

const (
	// maxProven is shared by all builders. When it is reached, the one with the most loses its oldest.
	maxProven = 1 << 16
	// Claims stay for claimSlots slots.
	claimSlots = 32
	// maxHomes is how many addresses are remembered as a builder's own.
	maxHomes  = 16
	maxDetail = 240
	// lead is how many slots before its own a bid can come and still be accounted for. No auction opens sooner.
	lead = 2
	// marks is the size of the tables that are indexed by a bid's name. A collision only adds a gap.
	marks = 1 << 16
)

// quota is how many claims are kept in one slot, of a class of senders and of each one in it.
type quota struct{ all, each int }

var homeQuota, strangerQuota = quota{2048, 1024}, quota{1024, 256}

// Ref is what a builder looks a bid up by.
type Ref struct {
	Slot    auction.Slot
	Block   auction.Hash
	Builder auction.PublicKey
}

func refOf(t *eth.SignedTrace) Ref { return Ref{t.Slot, t.BlockHash, t.Builder} }

// Bid is a bid as it came in.
type Bid struct {
	Trace *eth.SignedTrace
	// ParentRoot is zero unless the bid names one.
	ParentRoot auction.Hash
	Sender     string
	// Listed is set if the co-op knows the builder, and Authenticated if the sender has proved to be it.
	Listed, Authenticated bool
	Replaceable           bool
}

type account struct {
	proven shelf
	// homes are the addresses from which the builder has had a bid saved, or has looked one up, oldest first.
	homes []uint64
	// wholeFrom is the first slot of which no entry has aged out.
	wholeFrom auction.Slot
}

func (a *account) addHome(sender uint64) {
	a.homes = append(slices.DeleteFunc(a.homes, func(home uint64) bool { return home == sender }), sender)
	a.homes = a.homes[max(len(a.homes)-maxHomes, 0):]
}

// page has the claims that came during one slot.
type page struct {
	slot             auction.Slot
	claims           shelf
	homes, strangers int
	// taken counts by builder for claims from its homes, and otherwise by address.
	taken map[uint64]int
}

// Book is one relay's verdicts. It is safe for concurrent use. The methods that
// record do no I/O and check no signature, so the auction may call them under its lock.
type Book struct {
	network *eth.Network
	now     func() time.Time
	seed    maphash.Seed
	started time.Time
	// inFlight counts the bids that await their answers.
	inFlight [marks]atomic.Int32

	mu       sync.Mutex
	accounts map[auction.PublicKey]*account
	chunks   int
	pages    [claimSlots]page
	// claimsFrom is the first slot of which no claim has aged out.
	claimsFrom auction.Slot
	// unkept is one past the last slot for which a bid got no entry.
	unkept   [marks]auction.Slot
	contests [contestSlots]contests
}

// NewBook takes the time as most voters have it.
func NewBook(network *eth.Network, now func() time.Time) *Book {
	return &Book{network: network, now: now, seed: maphash.MakeSeed(), started: time.Now(), accounts: map[auction.PublicKey]*account{}}
}

func (b *Book) name(bid Ref) uint64 { return maphash.Comparable(b.seed, bid) }

func (b *Book) account(builder auction.PublicKey) *account {
	a := b.accounts[builder]
	if a == nil {
		a = &account{}
		b.accounts[builder] = a
	}
	return a
}

// Arrived notes a bid. Answered must follow, once.
func (b *Book) Arrived(trace *eth.SignedTrace) { b.inFlight[b.name(refOf(trace))%marks].Add(1) }

// Hold counts a bid as in flight while it waits to be offered.
func (b *Book) Hold(trace *eth.SignedTrace) (done func()) {
	count := &b.inFlight[b.name(refOf(trace))%marks]
	count.Add(1)
	return func() { count.Add(-1) }
}

// Answered records what a bid was told, some time after it arrived.
func (b *Book) Answered(bid Bid, after time.Duration, err error) {
	now, name := b.now(), b.name(refOf(bid.Trace))
	current := b.network.SlotAt(now)
	slot := min(bid.Trace.Slot, current+lead)
	e := answered{entry{*bid.Trace, bid.ParentRoot, maphash.String(b.seed, bid.Sender), now.Add(-after).UnixMilli(), now.UnixMilli(), bid.Replaceable}, refusalOf(err)}

	b.mu.Lock()
	defer b.mu.Unlock()
	b.inFlight[name%marks].Add(-1)
	var place shelf
	if bid.Listed {
		a := b.account(bid.Trace.Builder)
		switch {
		case bid.Authenticated:
			place = b.placeProven(a)
		case err == nil && !a.hasSaved(name, bid.Trace): // whoever has a whole bid can have it acknowledged again and again
			a.addHome(e.sender)
			place = b.placeProven(a)
		default:
			place = b.placeClaim(a, &e.entry, current)
		}
	}
	if place == nil {
		b.unkept[name%marks] = max(b.unkept[name%marks], slot+1)
		return
	}
	place.add(name, slot, &e)
}

func refusalOf(err error) *auction.Refusal {
	refusal, refused := errors.AsType[*auction.Refusal](err)
	switch {
	case err == nil:
		return nil
	case !refused:
		return auction.Refuse(auction.Unavailable, "the relay gave up")
	case len(refusal.Detail) > maxDetail:
		return auction.Refuse(refusal.Code, "%s…", strings.ToValidUTF8(refusal.Detail[:maxDetail], ""))
	}
	return refusal
}

func (a *account) hasSaved(name uint64, trace *eth.SignedTrace) bool {
	recent := len(a.proven)
	for recent > 0 && a.proven[recent-1].newest >= trace.Slot {
		recent--
	}
	for e := range a.proven[recent:].find(name, refOf(trace)) {
		if e.refusal == nil && e.trace.Signature == trace.Signature {
			return true
		}
	}
	return false
}

// placeProven returns a builder's shelf, with room for an entry.
func (b *Book) placeProven(a *account) shelf {
	switch {
	case !a.proven.isFull():
	case b.chunks < maxProven/chunkSize:
		b.chunks++
		a.proven = append(a.proven, new(chunk))
	default:
		most := a
		for _, other := range b.accounts {
			if len(other.proven) > len(most.proven) {
				most = other
			}
		}
		oldest := most.proven[0]
		most.proven, most.wholeFrom = most.proven[1:], max(most.wholeFrom, oldest.newest+1)
		oldest.used, oldest.newest = 0, 0
		a.proven = append(a.proven, oldest)
	}
	return a.proven
}

// placeClaim returns the current slot's shelf with room for an entry, or nil if the sender has had its share.
func (b *Book) placeClaim(a *account, e *entry, current auction.Slot) shelf {
	p := &b.pages[current%claimSlots]
	if p.slot != current || p.taken == nil {
		for _, c := range p.claims {
			b.claimsFrom = max(b.claimsFrom, c.newest+1)
		}
		*p = page{slot: current, taken: map[uint64]int{}}
	}
	limit, all, payer := strangerQuota, &p.strangers, e.sender
	if slices.Contains(a.homes, e.sender) {
		limit, all, payer = homeQuota, &p.homes, maphash.Comparable(b.seed, e.trace.Builder)
	}
	if *all == limit.all || p.taken[payer] == limit.each {
		return nil
	}
	*all++
	p.taken[payer]++
	if p.claims.isFull() {
		p.claims = append(p.claims, new(chunk))
	}
	return p.claims
}

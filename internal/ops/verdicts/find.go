package verdicts

import (
	"hash/maphash"
	"slices"
	"time"

	"github.com/tollgate-relay/tollgate/internal/chain/eth"
	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/ingest/stream"
)

// For one look-up, a relay gives at most maxFound proven entries. It checks at most maxChecked claims from the builder's homes, and as many others.
const maxFound, maxChecked = 64, 8

// question is a look-up by a builder that has proved who it is.
type question struct {
	Ref
	// Asker is the address that it came from.
	Asker string
}

// held is what a book has under one name. Each list has at most one entry more than is used.
type held struct {
	proven, fromHome, fromElsewhere []answered
	gaps                            []string
}

func (b *Book) gather(q question) (h held) {
	name := b.name(q.Ref)
	gapIf := func(holds bool, reason string) {
		if holds {
			h.gaps = append(h.gaps, reason)
		}
	}
	// The start is dated by the present clock, since a relay that starts has only its own.
	gapIf(q.Slot <= b.network.SlotAt(b.now().Add(-time.Since(b.started)))+lead, restarted)

	b.mu.Lock()
	defer b.mu.Unlock()
	a := b.account(q.Builder)
	a.addHome(maphash.String(b.seed, q.Asker))
	for e := range a.proven.find(name, q.Ref) {
		if h.proven = append(h.proven, e); len(h.proven) > maxFound {
			break
		}
	}
	for i := range b.pages {
		for e := range b.pages[i].claims.find(name, q.Ref) {
			list := &h.fromElsewhere
			if slices.Contains(a.homes, e.sender) {
				list = &h.fromHome
			}
			// The earliest are checked, since a forger learns a hash only from the true bid.
			at, _ := slices.BinarySearchFunc(*list, e.arrived, func(other answered, at int64) int { return int(other.arrived - at) })
			*list = slices.Insert(*list, at, e)
			*list = (*list)[:min(len(*list), maxChecked+1)]
		}
	}
	gapIf(q.Slot < max(a.wholeFrom, b.claimsFrom), agedOut)
	gapIf(q.Slot < b.unkept[name%marks], notKept)
	gapIf(b.inFlight[name%marks].Load() > 0, inFlight)
	gapIf(len(h.proven) > maxFound || max(len(h.fromHome), len(h.fromElsewhere)) > maxChecked, tooMany)
	return h
}

// find returns this relay's part of a report. It tells of rivals only in the auctions whose best bids are public.
func (b *Book) find(q question, public func(auction.Key) bool) (r stream.Verdicts) {
	h, contests := b.gather(q), b.contestsIn(q.Slot)
	signed := func(claims []answered) []answered {
		return slices.DeleteFunc(claims[:min(len(claims), maxChecked)], func(e answered) bool {
			if e.trace.Signature == (eth.Signature{}) {
				h.gaps = append(h.gaps, unsigned)
			}
			return e.trace.Verify(b.network) != nil
		})
	}
	tell := func(entries []answered) (verdicts []stream.Verdict) {
		for _, e := range entries {
			v, rank := e.verdict(), e.trace.Rank()
			if c := contestOf(&e.entry, contests); c != nil && public(c.key) {
				v.Ranked, v.BestAt, v.BeatenBy = true, c.ledAt(rank), c.firstAbove(rank, e.arrived)
			}
			verdicts = append(verdicts, v)
		}
		return verdicts
	}
	r.Bids = tell(slices.Concat(h.proven[:min(len(h.proven), maxFound)], signed(h.fromHome)))
	r.Unattributed = tell(signed(h.fromElsewhere))
	for _, reason := range slices.Compact(h.gaps) {
		r.Gaps = append(r.Gaps, stream.Gap{Reason: reason})
	}
	return r
}

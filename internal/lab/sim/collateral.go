package sim

import (
	"slices"
	"time"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/core/collateral"
	"github.com/tollgate-relay/tollgate/internal/core/headers"
	"github.com/tollgate-relay/tollgate/internal/core/host"
	"github.com/tollgate-relay/tollgate/internal/core/node"
	"github.com/tollgate-relay/tollgate/internal/core/replication"
	"github.com/tollgate-relay/tollgate/internal/core/trust"
)

// The promises about bids that stand on collateral.
const (
	Withdrawn Property = "P9-withdrawn"
	// Secured is broken if a builder's invalid blocks cost more than its collateral.
	Secured Property = "P9-secured"
)

const (
	// Seeds from pledgingFrom up to replacingFrom have collateral, and so do those as far beyond each other range's start.
	pledgingFrom = replacingFrom / 2
	// withdrawnBy is how long a steady network may serve a pledge that has no verdict.
	withdrawnBy = collateral.Patience + time.Second
)

// pledging is the truth about collateral.
type pledging struct {
	lodged map[auction.PublicKey]auction.Value
	// lost has each builder's invalid block that was served and then released.
	lost map[auction.PublicKey]*block
	// listsReadyAt is when restarted relays' lists of builders have caught up.
	listsReadyAt time.Duration
}

// pledge is what has become of a bid that was offered on collateral.
type pledge struct {
	// offeredAt is the latest time that it was, and failedAt the first that its builder heard that it was invalid.
	offeredAt, failedAt time.Duration
	// sequence is the one with which it failed.
	sequence uint64
}

func (w *world) lodge(builder int, wei uint64) {
	w.pledging.lodged[builderKey(builder)] = auction.Wei(wei)
	for _, r := range w.relays {
		r.book.Merge(r.book.Enact(trust.Decision{Builder: builderKey(builder), Kind: trust.Listing, Terms: trust.Terms{Collateral: auction.Wei(wei)}})...)
	}
}

// planCollateral gives some to an honest builder, a little to another, and some to one whose blocks fail.
func (w *world) planCollateral() {
	w.lodge(1, 1000)
	w.lodge(2, 60)
	w.lodge(honestBuilders, 1000)
}

// pledgeInvalid has that builder top an auction with an invalid block.
func (w *world) pledgeInvalid(slot auction.Slot) {
	b := w.newBid(pick(w.dice, w.chain.head[slot], pick(w.dice, w.chain.parents[slot]...)), 900+w.random.Uint64N(120), honestBuilders)
	if b.flaw = pick(w.dice, reverts, hangs); w.replacing && w.chance(0.5) {
		w.sequence(b)
	}
	w.offer(b, pick(w.dice, w.relays...))
}

func (r *relay) covers(rank *auction.Rank) bool {
	return r.book.Standing(rank.Builder).Covers(rank.Value)
}

func (p *process) lodged(rank *auction.Rank) (within, known bool) {
	known = p.world.now >= p.world.pledging.listsReadyAt
	return known && p.book.Standing(rank.Builder).Lodged(rank.Value), known
}

// isCovered leaves out a block that pays less than it is bid at, which validation can see.
func (u *upload) isCovered() bool {
	b := u.bid
	invalid := (b.flaw == reverts || b.flaw == hangs) && len(u.world.ledger.byBlock[b.Rank.BlockHash]) == 1
	return u.covers(&b.Rank) && (b.flaw == nil || invalid)
}

func (u *upload) pledge(upload replication.Upload) {
	if u.bid.pledge == nil {
		u.bid.pledge = &pledge{failedAt: never}
	}
	u.bid.pledge.offeredAt = u.world.now
	u.step(node.Staged{Request: u.job.Request, Upload: upload, Pledge: true})
}

// takeLien writes to this relay's book alone, since the bound on the loss must not rest on how lists spread.
func (p *process) takeLien(e collateral.Lien) {
	p.world.count("collateral: lien")
	p.world.after(p.diskTime(ms), func() {
		p.run(func() {
			synced := !p.disk.failing.active()
			if synced {
				p.book.Merge(trust.LienOn(e.Pledge))
			}
			p.step(node.Liened{Pledge: e.Pledge, Synced: synced})
		})
	})
}

func (p *process) discharge(e collateral.Discharge) {
	w := p.world
	if slices.ContainsFunc(w.ledger.byBlock[e.Rank.BlockHash], func(b *bid) bool { return b.flaw != nil && b.pledge != nil }) {
		w.violate(Secured, "%v discharged the lien for an invalid block of slot %d", p, e.Slot)
	}
	for _, r := range w.relays {
		r.book.Merge(trust.Discharge(e.Pledge))
	}
}

func (p *process) forfeit(e collateral.Forfeit) {
	if b := p.world.ledger.find(e.Bid); b.flaw != reverts {
		p.world.violate(Blameless, "%v blamed %v, which did not fail its simulation", p, b)
	}
	p.book.Merge(trust.ForfeitFor(e.Bid.Pledge(), "", e.Verdict))
}

func (w *world) noteFailure(b *bid, sequence uint64, a host.Answer) {
	if a.Refusal == reverts && b.pledge != nil && b.pledge.failedAt == never {
		b.pledge.failedAt, b.pledge.sequence = w.now, sequence
		w.askAllWhenDue(b.Key)
	}
}

// isSecured reports whether an invalid bid may be served for a while.
func (w *world) isSecured(b *bid) bool {
	return b.pledge != nil && auction.Span{Most: w.pledging.lodged[b.Rank.Builder]}.Has(b.Rank.Value)
}

func (w *world) checkWithdrawn(p *process, q headers.Query, served *bid) {
	if served == nil || served.flaw == nil || served.pledge == nil {
		return
	}
	w.count("collateral: an invalid bid is served")
	date, failedAt := w.now, served.pledge.failedAt
	if q.Moment != nil {
		date = *q.Moment
	}
	switch since := date - withdrawnBy; {
	case q.Firm:
		w.violate(Withdrawn, "%v gave %v as a firm bid", p, served)
	case q.Moment != nil && !w.keepsTimeSince(min(failedAt, since)):
	case failedAt <= date-staleLimit && served.sequence == served.pledge.sequence:
		w.violate(Withdrawn, "%v served %v, %v after its builder heard that it had failed", p, served, date-failedAt)
	case served.pledge.offeredAt <= since && w.steadySince(since):
		w.violate(Withdrawn, "%v served %v, which has had no verdict for %v", p, served, date-served.pledge.offeredAt)
	}
}

func (w *world) checkLoss(p *process, released *block) {
	b := released.bid
	if b.flaw == nil || b.pledge == nil || !b.served {
		return
	}
	w.count("collateral: an invalid block is released")
	if earlier := w.pledging.lost[b.Rank.Builder]; earlier != nil && earlier.turn() != released.turn() {
		w.violate(Secured, "%v released %v, though its builder's collateral is spent on %v", p, b, earlier.bid)
	}
	w.pledging.lost[b.Rank.Builder] = released
}

package sim

import (
	"slices"
	"time"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/core/collateral"
	"github.com/tollgate-relay/tollgate/internal/core/headers"
	"github.com/tollgate-relay/tollgate/internal/core/host"
	"github.com/tollgate-relay/tollgate/internal/core/level"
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
	// tableWrite is how long a quorum takes to confirm a write, on links of full length.
	tableWrite = 200 * ms
)

// pledging is the truth about collateral.
type pledging struct {
	// lodged is the most that each builder has had.
	lodged map[auction.PublicKey]auction.Value
	// lost has each builder's invalid block that was served and then released.
	lost map[auction.PublicKey]*block
	// listsReadyAt is when restarted relays' lists of builders have caught up.
	listsReadyAt time.Duration
	// stored has each lien that a relay has synced, and refilledAt is when a list was last compared with its peers.
	stored     []storedLien
	refilledAt time.Duration
}

type storedLien struct {
	auction.Pledge
	at *relay
}

// pledge is what has become of a bid that was offered on collateral.
type pledge struct {
	// offeredAt is the latest time that it was, and failedAt the first that its builder heard that it was invalid.
	offeredAt, failedAt time.Duration
	// sequence is the one with which it failed. Below level 9 no other is withdrawn.
	sequence uint64
}

func (w *world) lodge(builder int, wei uint64) {
	w.pledging.lodged[builderKey(builder)] = auction.Wei(max(wei, w.pledging.lodged[builderKey(builder)].Big().Uint64()))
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

func (p *process) lodged(rank *auction.Rank) trust.Lodging {
	if ready := p.world.pledging.listsReadyAt; ready > 0 && p.world.now < ready {
		return trust.Unknown
	}
	return p.book.Lodged(rank)
}

// isCovered leaves out a block that pays less than it is bid at, which validation can see.
func (u *upload) isCovered() bool {
	b := u.bid
	invalid := (b.flaw == reverts || b.flaw == hangs) && !slices.ContainsFunc(u.world.ledger.byBlock[b.Rank.BlockHash], func(same *bid) bool { return same.flaw != b.flaw })
	return u.covers(&b.Rank) && (b.flaw == nil || invalid)
}

func (u *upload) pledge(upload replication.Upload) {
	if u.bid.pledge == nil {
		u.bid.pledge = &pledge{failedAt: never}
	}
	u.bid.pledge.offeredAt = u.world.now
	u.step(node.Staged{Request: u.job.Request, Upload: upload, Pledge: true})
}

// takeLien writes to no more books than it must, since the bound on the loss must not rest on how lists spread.
func (p *process) takeLien(e collateral.Lien) {
	w, began, takes := p.world, p.world.now, p.diskTime(ms)
	if w.count("collateral: lien"); e.ToQuorum {
		w.count("collateral: lien taken to a quorum")
		takes += tableWrite * time.Duration(w.linkPercent) / 100
	}
	w.after(takes, func() {
		p.run(func() {
			synced := !p.disk.failing.active()
			if synced {
				p.storeLien(e.Pledge)
			}
			if synced && e.ToQuorum {
				synced = p.confirmLien(e.Pledge, began)
			}
			p.step(node.Liened{Lien: e, Synced: synced, SinceRefill: w.now - w.pledging.refilledAt})
		})
	})
}

// confirmLien is a write to a table, which only the newest roster's voters take, and none that has accepted a successor.
func (p *process) confirmLien(pledge auction.Pledge, began time.Duration) (confirmed bool) {
	w := p.world
	newest, side := w.latestRoster(), w.side(p.relay, began)
	takes := func(r *relay) bool {
		return side(r) && newest.Members.Votes(r.ID) && r.recordOf(newest.File).Paxos.Accepted.To == 0
	}
	for _, r := range w.list(takes) {
		r.storeLien(pledge)
	}
	return w.inMostRegionsOf(newest.Members, takes, most)
}

func (r *relay) storeLien(pledge auction.Pledge) {
	r.book.Merge(trust.LienOn(pledge))
	r.world.pledging.stored = append(r.world.pledging.stored, storedLien{pledge, r})
}

func (r *relay) loseLiens() {
	kept := slices.DeleteFunc(r.book.Entries(), func(e trust.Entry) bool { return e.Kind != trust.Listing && e.InForce() })
	r.book = trust.Book{}
	r.book.Merge(kept...)
}

// refillLiens brings only those that other relays have synced by now.
func (r *relay) refillLiens() {
	r.world.pledging.refilledAt = r.world.now
	for _, lien := range r.world.pledging.stored {
		if lien.at != r {
			r.book.Merge(trust.LienOn(lien.Pledge))
		}
	}
}

func (p *process) discharge(e collateral.Discharge) {
	w := p.world
	mayCost := func(b *bid) bool {
		released := w.ledger.released[turn{e.Slot, proposerOf(b.Key)}]
		return b.flaw != nil && b.pledge != nil && (released == nil || released.BlockHash == b.Rank.BlockHash)
	}
	if slices.ContainsFunc(w.ledger.byBlock[e.Rank.BlockHash], mayCost) {
		w.violate(Secured, "%v discharged the lien for an invalid block of slot %d", p, e.Slot)
	}
	for _, r := range w.relays {
		r.book.Merge(trust.Discharge(e.Pledge))
	}
}

// inquire has no receipts or transactions to go by, so that no hold's end rests on them.
func (p *process) inquire(q collateral.Inquiry) {
	w := p.world
	unseen := func(*auction.Bid) bool { return false }
	e := collateral.Evidence{Paid: unseen, Underpays: unseen, AwaitsVerdict: p.book.AwaitsVerdict}
	e.Valid, e.Staged = p.copiesOf(q.Slot, q.Rank.BlockHash)
	e.Lost = func(b *auction.Bid) bool {
		return slices.ContainsFunc(w.ledger.recorded, func(sold *bid) bool {
			return turnOf(sold.Key) == turnOf(b.Key) && sold.Rank.BlockHash != b.Rank.BlockHash
		})
	}
	e.Simulate = func(b *auction.Bid, _ auction.Hash) *auction.Refusal {
		w.count("collateral: a sold block is run again")
		return w.ledger.find(b).flaw
	}
	for _, finding := range q.Conclude(e) {
		p.perform(finding)
	}
}

func (p *process) forfeit(e collateral.Forfeit) {
	if b := p.world.ledger.find(e.Bid); b.flaw != reverts {
		p.world.violate(Blameless, "%v blamed %v, which did not fail its simulation", p, b)
	}
	p.book.Merge(trust.ForfeitFor(e.Bid.Pledge(), "", e.Verdict, e.Cause))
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
	case q.Firm || q.Passed:
		w.violate(Withdrawn, "%v gave %v as a bid that has passed", p, served)
	case q.Moment != nil && !w.keepsTimeSince(min(failedAt, since)):
	case failedAt <= date-staleLimit && (served.sequence == served.pledge.sequence || w.rosterOf(served.Key.Slot).Level >= level.Facts):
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

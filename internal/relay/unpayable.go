package relay

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/tollgate-relay/tollgate/internal/base/wait"
	"github.com/tollgate-relay/tollgate/internal/chain/beacon"
	"github.com/tollgate-relay/tollgate/internal/chain/eth"
	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/core/delivery"
	"github.com/tollgate-relay/tollgate/internal/core/roster"
	"github.com/tollgate-relay/tollgate/internal/peer/rpc"
	"github.com/tollgate-relay/tollgate/internal/records/quorum"
)

const judgePaymentsEvery = 50 * time.Millisecond

// branch names the block on which a slot's duties depend.
type branch struct {
	Slot auction.Slot
	Root auction.Hash
}

var errOtherBranch = errors.New("its duties are another branch's")

// payments is the last judgement of the replaceable Gloas bids, by ID.
// It may take a read of a quorum, and so cannot be made under the protocol's lock.
type payments map[auction.Hash]delivery.Payment

// knownPayment never waits.
func (r *Relay) knownPayment(bid auction.Bid) (payment delivery.Payment) {
	if bid.Header == nil {
		return payment
	}
	isJudged := false
	if judged := r.payments.Load(); judged != nil {
		payment, isJudged = (*judged)[bid.ID]
	}
	if book := r.stakeBook.Book(); payment.WhyNot() == nil && (book.Stopped() || !isJudged && bid.Pledged && r.network.InGloas(bid.Key.Slot)) {
		header, err := eth.ParseHeader(new(bid))
		payment = delivery.Payment{Staked: err == nil && header.Unsigned().Staked, Stake: book}
	}
	return payment
}

func (r *Relay) judgePayments(ctx context.Context) {
	for range wait.Every(ctx, judgePaymentsEvery) {
		r.treasury.Follow(r.Serves)
		found, agreed := payments{}, map[auction.Slot]bool{}
		for bid := range r.headers.snapshot.Load().Replaceable() {
			slot := bid.Key.Slot
			if _, judged := found[bid.ID]; judged || !r.network.InGloas(slot) {
				continue
			}
			payment := r.paymentOf(bid)
			if _, asked := agreed[slot]; !asked && payment.WhyNot() != nil {
				agreed[slot] = r.quorumAgrees(ctx, slot)
				payment = r.paymentOf(bid)
			}
			payment.Confirmed = agreed[slot]
			found[bid.ID] = payment
		}
		r.payments.Store(&found)
	}
}

func (r *Relay) paymentOf(bid *auction.Bid) delivery.Payment {
	header, err := eth.ParseHeader(bid)
	if err != nil {
		return delivery.Payment{} // it cannot be signed either
	}
	offer := header.Unsigned()
	return delivery.Payment{Staked: offer.Staked, Stake: r.stakeBook.Book(), OtherWishes: asRefusal(r.checkWishes(bid.Key, offer))}
}

// quorumAgrees brings the stake's book up to date, and reports whether a quorum is on this relay's branch.
func (r *Relay) quorumAgrees(ctx context.Context, slot auction.Slot) bool {
	ctx, cancel := context.WithTimeout(ctx, dutiesLimit)
	defer cancel()
	own, book := branch{slot, r.beacon.DependentRoot(slot)}, make(chan error, 1)
	go func() { book <- r.stakeBook.ConfirmBook(ctx, 0) }()
	return own.hasQuorum(ctx, r.calls, r.stakeBook.Roster(), r.setup.Self.ID) && <-book == nil && own.Root == r.beacon.DependentRoot(slot)
}

func (b branch) hasQuorum(ctx context.Context, peers rpc.Peers, members *roster.Roster, self roster.RelayID) bool {
	_, err := quorum.Call(ctx, members.AllVoters(), members.IsQuorum, 0, func(voter roster.RelayID) (struct{}, error) {
		if voter == self {
			return struct{}{}, nil
		}
		lent, err := askDuties.Call(ctx, peers, voter, struct{}{})
		if err == nil && !slices.ContainsFunc(lent.Duties, func(d beacon.Duty) bool { return branch{d.Slot, d.DependentRoot} == b }) {
			err = errOtherBranch
		}
		return struct{}{}, err
	})
	return err == nil
}

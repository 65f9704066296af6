package onchain

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/tollgate-relay/tollgate/internal/chain/eth"
	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/core/stake"
)

// NotCounted refuses a block that pays its proposer more than the proposer counts.
const NotCounted auction.Code = "payment_not_counted"

// auditPatience is how long an auction's first bids wait for its account.
const auditPatience = time.Second

// bookAge is how old a quorum's word may be that the stake has not stopped, as it may on a branch that this relay never sees.
const bookAge = time.Second

// bookPatience lets a bid wait out a change of roster, during which no quorum can give that word.
const bookPatience = 2 * time.Second

// What status and doctor say of a network, or a relay, that bids no stake.
const (
	NoStake     = "the network bids no stake, so in Gloas proposers on default settings will take none of its bids"
	NoSimulator = "this relay has no simulator, so it takes no bid in a network that bids stake"
	// NoGossip is said from Izar on.
	NoGossip = "the network has gossip_bids = false, and from Izar on proposers can take only gossiped bids"
	// SimulatorRequired holds in every fork.
	SimulatorRequired = "the roster has require_simulator, and this relay has none, so it takes no bid"
	Outvoted          = "this relay has no simulator, and takes no bid until it hears that a quorum of voters has none either"
)

var (
	errUnagreed = auction.Refuse(auction.Unavailable, "the relays have yet to agree on the network's settings, so they take only a block that pays its proposer within the proposer's cap")
	errOutdated = auction.Refuse(auction.Unavailable, "the network's wallet for this slot has changed: read the duties again")
)

// Treasury says which bids the stake may back, and which may compete with those. It is safe for concurrent use.
//
// A bid enters only if its proposer counts all of it. Ranking by the value that builders signed then
// is ranking by what the proposer counts, though a cap reaches relays at different times.
type Treasury struct {
	*Accounts
	// Simulated is set if this relay has a block simulator.
	Simulated bool
	// MayTrust reports whether the network goes without simulators.
	MayTrust func() bool
	// PaymentCap returns the cap that a slot's proposer has sent, if it has.
	PaymentCap func(auction.Slot, auction.PublicKey) (eth.Gwei, bool)
}

// Wallet returns the address that a slot's blocks may pay in place of their proposer, or zero.
func (t *Treasury) Wallet(slot auction.Slot) (wallet eth.Address) {
	if t.id.Network.InGloas(slot) {
		wallet, _ = t.id.stake(slot)
	}
	return wallet
}

func (t *Treasury) isUnagreed(slot auction.Slot) bool {
	_, agreed := t.id.Policy(slot)
	return !agreed && t.id.Network.InGloas(slot)
}

// counted is the most that a proposer counts of a block's own payment. The builder specs take no cap to mean zero.
func (t *Treasury) counted(slot auction.Slot, proposer auction.PublicKey) eth.Gwei {
	if paymentCap, sent := t.PaymentCap(slot, proposer); sent {
		return paymentCap
	}
	return 0
}

// Screen refuses what it can from a trace alone, and never waits. Such a bid must not queue, since nothing would outbid it.
func (t *Treasury) Screen(trace *eth.SignedTrace) *auction.Refusal {
	policy, agreed := t.id.Policy(trace.Slot)
	wallet, _ := policy.Stake()
	switch {
	case policy.RequireSimulator && !t.Simulated:
		return auction.Refuse(auction.Unavailable, SimulatorRequired)
	case !t.Simulated && !t.MayTrust():
		return auction.Refuse(auction.Unavailable, Outvoted)
	case !t.id.Network.InGloas(trace.Slot) || agreed && wallet == (eth.Address{}):
		return nil
	}
	counted := t.counted(trace.Slot, trace.Proposer)
	isCounted := counted > 0 && eth.InGwei(trace.Value) <= counted
	switch {
	case !agreed && (trace.Pays(wallet) || !isCounted): // other relays may know of a wallet already
		return errUnagreed
	case wallet != (eth.Address{}) && !t.Simulated: // whoever an invalid block pays, its missed payload stops the stake
		return auction.Refuse(stake.Refused, NoSimulator)
	case trace.Pays(wallet):
	case isCounted:
		return nil
	default:
		return auction.Refuse(NotCounted, "this proposer counts at most %d gwei of a block's own payment: pay %s instead, as the duties say, and send the bid with X-Bid-Type: trustless-full", counted, wallet)
	}
	refusal := t.check(trace, nil)
	for _, au := range t.find(func(au *audit) bool { return au.key.Bare() == trace.Key() }) {
		if refusal = t.check(trace, au.account); refusal == nil {
			break
		}
	}
	return refusal
}

// Admit is the check that bounds the loss. Every bid passes it, on its own auction's branch, before it is called valid.
func (t *Treasury) Admit(trace *eth.SignedTrace, attributes *eth.Attributes, registration eth.Registration) error {
	if registration.Wallet != t.Wallet(trace.Slot) { // the block is judged by the registration's
		return errOutdated
	} else if !trace.Pays(registration.Wallet) {
		return asError(t.Screen(trace))
	}
	account := t.await(attributes.Opening().Key, auditPatience)
	switch {
	case !t.Simulated:
		return auction.Refuse(stake.Refused, NoSimulator)
	case account == nil:
		return errUnaudited
	case t.confirmBook(bookAge) != nil:
		return auction.Refuse(auction.Unavailable, "too few regions answered to know whether the stake has stopped")
	}
	go t.confirmBook(bookAge / 2) //nolint:errcheck // it only spares later bids the wait
	return asError(t.check(trace, account))
}

func (t *Treasury) confirmBook(maxAge time.Duration) error {
	ctx, cancel := context.WithTimeout(context.Background(), bookPatience)
	defer cancel()
	return t.books.ConfirmBook(ctx, maxAge)
}

// WhyNotSign is a second opinion on a bid that another relay may have admitted, by what this one knows.
func (t *Treasury) WhyNotSign(key auction.Key, header *eth.SignedBuilderBid) error {
	if err := t.id.checkActive(key); err != nil || !header.Staked {
		return err
	}
	var account *stake.Account
	for _, au := range t.find(func(au *audit) bool { return au.key == key }) {
		account = au.account
	}
	if refusal := t.check(&header.Trace, account); refusal != nil {
		return auction.Refuse(auction.Unavailable, "%v", refusal)
	}
	return nil
}

// WhyNotCovered is a second region's opinion of the balance, so that one beacon node that overstates it costs no proposer its block.
// It objects to nothing until this relay has the auction's account.
func (t *Treasury) WhyNotCovered(key auction.Key, value eth.Gwei) error {
	for _, au := range t.find(func(au *audit) bool { return au.key == key && au.account != nil && au.isOf(t.id.policy(key.Slot)) }) {
		return asError(stake.Within(value, au.account.Free()))
	}
	return nil
}

// check says why the stake may not back a bid. With no account, it leaves out what only the branch can tell.
func (t *Treasury) check(trace *eth.SignedTrace, account *stake.Account) *auction.Refusal {
	wallet, maxBid := t.id.stake(trace.Slot)
	book, value := t.books.Book(), eth.InGwei(trace.Value)
	switch notOurs := t.id.checkOwner(trace.Slot); {
	case !trace.Pays(wallet):
		return auction.Refuse(stake.Refused, "the block pays %s, which is not the wallet that the members have agreed", trace.Payee())
	case notOurs != nil:
		return auction.Refuse(stake.Refused, "%v", notOurs)
	case account != nil:
		return account.Admit(book, trace.Parent, value, maxBid)
	case book.Stopped():
		return book.WhyStopped()
	}
	return stake.Within(value, maxBid)
}

func asError(refusal *auction.Refusal) error {
	if refusal == nil {
		return nil
	}
	return refusal
}

// Terms tells builders how a slot's proposer can be paid, or returns nil before Gloas.
func (t *Treasury) Terms(slot auction.Slot, proposer auction.PublicKey) *eth.PaymentTerms {
	if !t.id.Network.InGloas(slot) {
		return nil
	}
	terms := &eth.PaymentTerms{MaxExecutionPayment: t.counted(slot, proposer)}
	if s := t.statusIn(slot); s.MaxBid > 0 {
		terms.Wallet = t.Wallet(slot).String()
		if s.Stopped == "" && s.Problem == "" {
			terms.MaxStakeBid = min(s.MaxBid, s.Free)
		}
	}
	return terms
}

// Resume accepts the missed payloads and strays that this relay knows of, for every relay.
func (t *Treasury) Resume(ctx context.Context) (Stake, error) {
	account, _ := t.newest()
	if t.isUnagreed(t.id.onSale()) {
		return Stake{}, errors.New("the relays have yet to agree on the stake's settings: see `tollgate status`")
	} else if account == nil {
		return Stake{}, errors.New("this relay has yet to read the stake from the chain")
	}
	known := *account
	known.Book = known.Book.Merge(t.books.Book())
	resumed, news := known.Resume(), stake.History{Accepted: t.books.History().Unaccepted()}
	if resumed.Audited > known.Book.Audited && t.Sales.MayHaveSoldIn(known.Book.Audited+1, resumed.Audited+1) {
		news.Uncounted = resumed.Audited
	}
	t.books.Note(news)
	if err := t.books.Record(ctx, resumed); err != nil {
		return Stake{}, fmt.Errorf("this relay has resumed, and will keep trying to pass that on, but no quorum has stored it: %w", err)
	}
	return t.Status(), nil
}

// Stake is the builder's money as of the newest auction, in gwei.
type Stake struct {
	// MaxBid is zero if the network bids no stake.
	MaxBid eth.Gwei `json:"max_bid_gwei"`
	// Read is false until the chain has given the four amounts that follow.
	Read    bool     `json:"read"`
	Balance eth.Gwei `json:"balance_gwei"`
	Owed    eth.Gwei `json:"owed_gwei"`
	Free    eth.Gwei `json:"free_gwei"`
	Takings eth.Gwei `json:"takings_gwei"`
	// Partial is set if the takings may be more, since this relay has yet to learn which blocks the relays sold, or a resume passed over some.
	Partial bool `json:"takings_partial,omitzero"`
	// Pace is what a slot has lately cost. Runway is how many more can have a bid of MaxBid, and is nil while none costs anything.
	Pace   eth.Gwei      `json:"pace_gwei"`
	Runway *auction.Slot `json:"runway_slots,omitempty"`
	// Missed is the latest slot whose payload was missed. Resumed is set once an operator has accepted that.
	Missed  auction.Slot `json:"missed_slot,omitzero"`
	Resumed bool         `json:"resumed,omitzero"`
	// Stray is the latest slot whose block took stake, and that the relays did not sell. It moves to Accepted when an operator accepts that.
	Stray    auction.Slot `json:"stray_slot,omitzero"`
	Accepted auction.Slot `json:"accepted_stray_slot,omitzero"`
	// Stopped says why an operator must resume, and Problem why else this relay takes no bid on the stake.
	Stopped string `json:"stopped,omitempty"`
	Problem string `json:"problem,omitempty"`
}

// Status describes the stake.
func (t *Treasury) Status() Stake { return t.statusIn(t.id.onSale()) }

func (t *Treasury) statusIn(slot auction.Slot) (s Stake) {
	var account stake.Account
	newest, partial := t.newest()
	if newest != nil {
		account, s.Read = *newest, newest.Balance > 0
	}
	book, history := t.books.Book().Merge(account.Book), t.books.History()
	_, s.MaxBid = t.id.stake(slot)
	s.Balance, s.Owed, s.Free, s.Takings = account.Balance, account.Owed, account.Free(), max(account.Takings, book.Takings)
	s.Partial = s.Read && (partial || history.Uncounted > 0 || account.Takings < book.Takings) // the audit may have begun with an empty book
	if slots, ends := account.Runway(s.MaxBid); ends && s.Read && s.MaxBid > 0 {
		s.Pace, s.Runway = account.Pace, &slots
	}
	s.Missed, s.Resumed = book.Missed, book.Missed > 0 && !book.Stopped()
	s.Stray, s.Accepted = slices.Max(append(history.Unaccepted(), 0)), slices.Max(append([]auction.Slot{0}, history.Accepted...))
	if stopped := account.WhyStopped(book); stopped != nil {
		s.Stopped = stopped.Detail
	}
	if err := t.id.checkOwner(slot); err != nil {
		s.Problem = err.Error()
	} else if s.MaxBid > 0 && !t.Simulated {
		s.Problem = NoSimulator
	} else if s.MaxBid > 0 && t.id.Network.InIzar(slot) && !t.id.policy(slot).GossipsBids() {
		s.Problem = NoGossip
	}
	return s
}

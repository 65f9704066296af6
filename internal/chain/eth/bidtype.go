package eth

import (
	"cmp"
	"math"

	"github.com/tollgate-relay/tollgate/internal/chain/submission"
	"github.com/tollgate-relay/tollgate/internal/core/auction"
)

// WrongBidType refuses a bid for its X-Bid-Type.
const WrongBidType auction.Code = "wrong_bid_type"

// Payee returns the account that the block must pay.
func (t SignedTrace) Payee() Address { return cmp.Or(t.Wallet, t.FeeRecipient) }

// Pays reports whether the block pays the network's wallet, which is zero if it has none.
func (t SignedTrace) Pays(wallet Address) bool { return wallet != Address{} && t.Payee() == wallet }

// asSigned leaves out what the builder did not sign.
func (t SignedTrace) asSigned() SignedTrace {
	t.Wallet = Address{}
	return t
}

// checkBidType lets a block have only one type. The type is not signed, so whoever has seen
// a bid can send it again with the other, and a simulator would take any income of the other payee for the payment.
func (n *Network) checkBidType(trace SignedTrace, wallet Address, frame Frame, b *submission.Body) error {
	if wallet == (Address{}) || trace.FeeRecipient == wallet {
		return nil
	}
	frame.Trace.FeeRecipient = wallet
	// A simulator takes a last transfer for the payment, even if a contract passes it on and so has no change of balance.
	last := lastTransaction(b)
	switch trustless := trace.Pays(wallet); {
	case (n.paymentFlaw(&frame, b) == "") == trustless:
		return nil
	case !trustless:
		return auction.Refuse(WrongBidType, "the block pays the network's wallet, so its bid type must be trustless-full")
	case last != nil && last.To() != nil && Address(*last.To()) == trace.FeeRecipient:
		return auction.Refuse(WrongBidType, "the block pays the proposer, so its bid type must be trusted")
	}
	// An access list has no opening balances, so any change may be the whole value.
	if changed, _ := balancesAround(b, trace.FeeRecipient, math.MaxInt); changed != nil {
		return auction.Refuse(WrongBidType, "the block may pay the proposer: end it with a transfer to the wallet, or name the wallet in its trace")
	}
	return nil
}

// BidCaps tell builders how large a trustless bid may be, in ultra sound's form.
type BidCaps struct {
	Slot auction.Slot `json:"slot"`
	// StateSlot is the slot at whose end the chain had this stake.
	StateSlot auction.Slot `json:"state_slot"`
	Relay     StakeCap     `json:"relay"`
	// MappedWallets is always empty, since relays hold no builder's own stake.
	MappedWallets [0]StakeCap `json:"mapped_wallets"`
}

// StakeCap is the largest bid that an on-chain builder backs.
type StakeCap struct {
	Index     uint64 `json:"builder_index"`
	Key       string `json:"pubkey"`
	Available Gwei   `json:"available_stake_gwei"`
}

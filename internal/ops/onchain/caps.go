package onchain

import (
	"github.com/tollgate-relay/tollgate/internal/chain/eth"
	"github.com/tollgate-relay/tollgate/internal/core/auction"
)

// BidCaps tells builders what the stake backs, as of the newest auction.
func (t *Treasury) BidCaps(slot auction.Slot) (eth.BidCaps, error) {
	builder, err := t.id.Builder(slot)
	if err != nil {
		return eth.BidCaps{}, auction.Refuse(auction.Unavailable, "this relay has no active on-chain builder")
	}
	caps := eth.BidCaps{Slot: slot, Relay: eth.StakeCap{Index: builder.Index, Key: builder.Key.Public().String()}}
	if terms := t.Terms(slot, auction.PublicKey{}); terms != nil {
		caps.Relay.Available = terms.MaxStakeBid
	}
	t.mu.RLock()
	defer t.mu.RUnlock()
	if t.latest != nil {
		caps.StateSlot = max(t.latest.key.Slot, 1) - 1
	}
	return caps, nil
}

// NameWallet has a trustless-full bid pay the wallet, or refuses it if its slot has none.
func (t *Treasury) NameWallet(trace *eth.SignedTrace) *auction.Refusal {
	wallet := t.Wallet(trace.Slot)
	if t.isUnagreed(trace.Slot) {
		return errUnagreed
	} else if wallet == (eth.Address{}) {
		return auction.Refuse(eth.WrongBidType, "bid type not supported: the network bids no stake in slot %d, so it takes no trustless-full bid", trace.Slot)
	}
	// A trace that names the wallet itself is the same bid under either type.
	if !trace.Pays(wallet) {
		trace.Wallet = wallet
	}
	return nil
}

package serve

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/tollgate-relay/tollgate/internal/base/wait"
	"github.com/tollgate-relay/tollgate/internal/chain/eth"
	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/web"
)

const (
	// auctionPatience is how long a signed block waits for news of its auction,
	// which a relay whose feed is behind gets from its peers.
	auctionPatience = 400 * time.Millisecond
	// A relay that knows it is behind, as after a start or a pause, waits as long as it would try to deliver.
	catchUpPatience = 3 * time.Second
	// It looks less and less often, since thousands of forgeries may be waiting too.
	firstPoll, lastPoll = 5 * time.Millisecond, 50 * time.Millisecond
)

// Auctions is what a relay knows of the open auctions.
type Auctions interface {
	Network() *eth.Network
	// Announced returns the attributes of every auction for a key's slot and parent.
	Announced(auction.Key) []*eth.Attributes
	// ProposerOf returns the key of a validator, if the duties give it a slot.
	ProposerOf(slot auction.Slot, index uint64) (auction.PublicKey, bool)
	// Signed hears of a block that such a validator has signed, and that fits no auction so far.
	Signed(*eth.SignedBlock, auction.PublicKey)
	// MayHaveMissed reports whether a slot's auctions can have been announced before this run began.
	MayHaveMissed(auction.Slot) bool
	// Leader returns the bid that would now be served for a key's slot and parent.
	Leader(context.Context, auction.Key) (*auction.Bid, error)
}

// Authenticate returns the auctions whose attributes a block has, and whose proposer signed it. There can be several,
// since a Gloas block does not show its withdrawals. It checks signatures through throttle.
// It returns no auction if the relay has started too late to hear any, since every relay may have.
func Authenticate(ctx context.Context, auctions Auctions, block *eth.SignedBlock, throttle web.Throttle) (proposer auction.PublicKey, keys []auction.Key, err error) {
	start, nextDoubt, checked := time.Now(), auctionPatience, false
	misfits := func(a *eth.Attributes) bool { return block.Fits(a) != nil }
	var signer *auction.PublicKey
	verify := func(key auction.PublicKey) error {
		if signer != nil && *signer == key {
			return nil // it need not queue again
		}
		err := throttle(ctx, func() error { return block.Verify(auctions.Network(), key) })
		if err == nil {
			signer = &key
		}
		return err
	}
	for poll := firstPoll; ; poll = min(2*poll, lastPoll) {
		announced := auctions.Announced(block.Key())
		unheard, fitting := len(announced) == 0, slices.DeleteFunc(announced, misfits)
		for _, a := range fitting {
			if err = verify(a.Proposer); err == nil {
				return a.Proposer, keysOf(fitting, a.Proposer), nil
			}
		}
		if err != nil {
			return proposer, nil, err
		}
		if onDuty, known := auctions.ProposerOf(block.Slot, block.ProposerIndex); known && !checked {
			checked = true
			if verify(onDuty) == nil {
				if auctions.Signed(block, onDuty); unheard && auctions.MayHaveMissed(block.Slot) {
					return onDuty, nil, nil
				}
			}
		}
		if left := nextDoubt - time.Since(start); left > 0 && wait.For(ctx, min(poll, left)) {
			continue
		}
		why := whyNoAuction(ctx, auctions, block)
		nextDoubt = time.Since(start) + auctionPatience
		if refusal, is := errors.AsType[*auction.Refusal](why); !is || refusal.Code != auction.Unavailable || nextDoubt > catchUpPatience || ctx.Err() != nil {
			return proposer, nil, why
		}
	}
}

func keysOf(announced []*eth.Attributes, proposer auction.PublicKey) (keys []auction.Key) {
	for _, a := range announced {
		if a.Proposer == proposer {
			keys = append(keys, a.Opening().Key)
		}
	}
	return keys
}

// whyNoAuction gives no final refusal while the news may be on its way, since some proposers would not try again.
func whyNoAuction(ctx context.Context, auctions Auctions, block *eth.SignedBlock) error {
	// Being ready for a later slot is not enough: a cold start may have forgotten this one.
	winner, err := auctions.Leader(ctx, block.Key())
	if err != nil {
		return err
	}
	err = auction.Refuse(auction.UnknownBid, "no auction is open for slot %d on parent %s", block.Slot, block.ParentHash)
	behind := winner != nil
	for _, a := range auctions.Announced(block.Key()) {
		if err = block.Fits(a); err == nil {
			behind = true // it has only just come
			break
		}
		behind = behind && winner.Key != a.Opening().Key
	}
	if behind {
		return auction.Refuse(auction.Unavailable, "this relay has yet to hear who proposes slot %d", block.Slot)
	}
	return err
}

package relay

import (
	"bytes"
	"context"
	"sync/atomic"
	"time"

	"github.com/tollgate-relay/tollgate/internal/base/wait"
	"github.com/tollgate-relay/tollgate/internal/chain/blocksim"
	"github.com/tollgate-relay/tollgate/internal/chain/eth"
	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/core/node"
	"github.com/tollgate-relay/tollgate/internal/core/opinions"
	"github.com/tollgate-relay/tollgate/internal/ingest/validation"
)

// A second opinion is asked for while the block is still on its way. A relay looks for it every copyPoll, for copyPatience.
const copyPoll, copyPatience = 3 * time.Millisecond, 500 * time.Millisecond

// takesStake reads no header in a network that has no wallet.
func (r *Relay) takesStake(bid *auction.Bid) bool {
	policy, agreed := r.policies.In(bid.Key.Slot)
	if wallet, _ := policy.Stake(); agreed && wallet == (eth.Address{}) || !r.network.InGloas(bid.Key.Slot) {
		return false
	}
	return r.stakedHeaders.has(bid)
}

// stakedHeaders remembers which recent bids' headers commit stake, since the node asks at each receipt and opinion.
type stakedHeaders [256]atomic.Pointer[readHeader]

type readHeader struct {
	bid    *auction.Bid
	staked bool
}

func (s *stakedHeaders) has(bid *auction.Bid) bool {
	place := &s[bid.ID[0]]
	if known := place.Load(); known != nil && known.bid.ID == bid.ID && bytes.Equal(known.bid.Header, bid.Header) {
		return known.staked
	}
	header, err := eth.ParseHeader(bid)
	if err != nil {
		return false
	}
	read := &readHeader{bid, header.Unsigned().Staked}
	place.Store(read)
	return read.staked
}

// simulate judges a bid that entered here, and tells the node what this region's simulator made of one that takes stake.
func (r *Relay) simulate(ctx context.Context, block blocksim.Block) error {
	if bid := block.Bid; r.takesStake(bid) {
		ask := func() { r.driver.step(node.Simulating{Bid: bid}) }
		block.Passed = func() { r.driver.step(node.Simulated{Bid: bid, Verdict: opinions.Passed}) }
		if block.Believed {
			block.Started = ask
		} else { // it leaves for its holders only once it is valid, and a flood must not cost two simulators
			passed := block.Passed
			block.Passed = func() { passed(); ask() }
		}
	}
	return r.simulations.Validate(ctx, block)
}

// giveOpinion takes no turn in the region's line, where a better bid would hold up one that a date still names.
func (r *Relay) giveOpinion(job opinions.Simulate) {
	verdict, bid := opinions.NoOpinion, job.Bid
	defer func() { r.driver.step(node.Simulated{Bid: bid, Verdict: verdict}) }()
	if r.simulator == nil {
		return
	}
	if err := r.treasury.WhyNotCovered(bid.Key, eth.InGwei(bid.Rank.Value)); err != nil {
		verdict = opinions.Failed
		r.log.Warn("another region would bid more stake than this relay's beacon nodes show: compare the regions' nodes", "slot", bid.Key.Slot, "reason", err)
		return
	}
	_, pieces, err := r.payloads.Payload(bid.Ref())
	for by := time.Now().Add(copyPatience); err != nil && time.Now().Before(by) && wait.For(context.Background(), copyPoll); {
		if held, _ := r.payloads.Cached(bid.Ref()); held != nil {
			_, pieces, err = r.payloads.Payload(bid.Ref())
		}
	}
	var block blocksim.Block
	if err == nil {
		block, err = validation.StoredBlock(r.network, bid, pieces, job.ParentRoot)
	}
	if err != nil {
		return
	}
	if refusal := asRefusal(r.simulator.Validate(context.Background(), block)); refusal == nil {
		verdict = opinions.Passed
	} else if refusal.Code == auction.SimulationFailed {
		verdict = opinions.Failed
		r.log.Warn("this relay's simulator refuses a block that would take stake: if its builder was told that it is saved, compare the regions' simulators",
			"slot", bid.Key.Slot, "block", bid.Rank.BlockHash.String(), "verdict", refusal.Detail)
	}
}

package metrics

import (
	"math"

	"github.com/tollgate-relay/tollgate/internal/chain/eth"
	"github.com/tollgate-relay/tollgate/internal/ops/onchain"
)

func (out sink) stake(s *onchain.Stake) {
	if s == nil || !s.Read {
		return
	}
	ether := func(name, help string, amount eth.Gwei) { out.gauge(name+"_eth", help, float64(amount)/1e9, nil) }
	ether("stake_balance", "The on-chain builder's balance.", s.Balance)
	ether("stake_owed", "The part of the balance that bids may have promised to proposers.", s.Owed)
	ether("stake_free", "The part of the balance that can still be bid.", s.Free)
	if !s.Partial {
		ether("wallet_takings", "All that blocks bid from the stake have paid the wallet.", s.Takings)
	}
	ether("stake_pace", "What a slot has lately cost the stake.", s.Pace)
	runway := math.Inf(1)
	if s.Runway != nil {
		runway = float64(*s.Runway)
	}
	out.gauge("stake_runway_slots", "How many more slots the stake can back a bid of max_stake_bid_eth, at that pace.", runway, nil)
}

func (out sink) leaves(l *onchain.PQLeaves) {
	if l != nil {
		out.gauge("pq_leaves_left", "The leaves that the builder's post-quantum key has for the slots to come.", float64(l.Left), nil)
		out.gauge("pq_leaves_spent", "The leaves that this process has signed with.", float64(l.Spent), nil)
	}
}

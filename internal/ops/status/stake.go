package status

import (
	"fmt"

	"github.com/tollgate-relay/tollgate/internal/core/stake"
	"github.com/tollgate-relay/tollgate/internal/ops/config"
	"github.com/tollgate-relay/tollgate/internal/ops/onchain"
)

func (f facts) payloadMissed(found report) {
	if s := f.Stake; s != nil && s.Missed > 0 && !s.Resumed {
		found("", nil, "the chain went on without the network's payload for slot %d, so proposers may ban its builder, and no stake is bid", s.Missed)
	}
}

func (f facts) stakeUnusable(found report) {
	switch s := f.Stake; {
	case s == nil:
	case s.Problem != "":
		found("", nil, "%s", s.Problem)
	case s.MaxBid == 0:
	case s.Stopped != "" && (s.Missed == 0 || s.Resumed):
		found("unread", nil, "%s", s.Stopped)
	case s.Read && s.Free < s.MaxBid:
		found("low", nil, "the free stake is below max_stake_bid_eth, which is %s ETH, so the best blocks may be refused", config.InEther(s.MaxBid))
	}
}

func (f facts) stakeRunningOut(found report) {
	switch s := f.Stake; {
	case s == nil || s.Runway == nil || *s.Runway >= stake.Notice:
	case s.Pace == 0: // an empty stake spends nothing
		found("", nil, "the free stake has fallen to %s ETH, which is below max_stake_bid_eth", config.InEther(s.Free))
	default:
		found("", nil, "at %s ETH a slot, the free stake falls below max_stake_bid_eth in %d slots", config.InEther(s.Pace), *s.Runway)
	}
}

func (f facts) stakeStrayed(found report) {
	if s := f.Stake; s != nil && s.Stray > 0 {
		found("", nil, "the block of slot %d took stake, but no relay has a record of selling it, so the takings leave it out", s.Stray)
	}
}

func (f facts) noStake(found report) {
	if f.Stake != nil && f.Stake.MaxBid == 0 && f.Agreed.Unagreed == "" {
		found("", nil, "%s", onchain.NoStake)
	}
}

// DescribeStake returns a line for a person.
func DescribeStake(s onchain.Stake) string {
	if !s.Read {
		return "none found on the chain yet"
	}
	line := fmt.Sprintf("%s ETH, of which %s is owed and %s is free. Blocks have paid the wallet %s ETH",
		config.InEther(s.Balance), config.InEther(s.Owed), config.InEther(s.Free), config.InEther(s.Takings))
	if s.Partial {
		line += " or more, as this relay has yet to count them all"
	}
	if s.Runway != nil && s.Pace > 0 {
		line += fmt.Sprintf(". At %s ETH a slot it lasts %d slots", config.InEther(s.Pace), *s.Runway)
	}
	return line
}

package sim

import (
	"time"

	"github.com/tollgate-relay/tollgate/internal/core/roster"
	"github.com/tollgate-relay/tollgate/internal/core/stake"
)

// What must hold of bids on the gossip network.
const (
	BidLimit Property = "stake-bid-limit"
	Gossiped Property = "stake-gossiped"
)

const marketSlot, marketTick = 12 * time.Second, 50 * time.Millisecond

// market is one slot's gossip, with the consensus specs' limit and earliest time. Its voters
// never hear each other, and each has a winner of its own, as in the worst of partitions.
type market struct {
	*stakeWorld
	luck    dice
	criers  []*crier
	members *roster.Roster
}

// crier is a voter. Its times count from the slot's true start.
type crier struct {
	turns         *stake.Turns
	started, fast time.Duration
}

// gossipOn has the voters take their turns for a block that is about to be proposed.
func (s *stakeWorld) gossipOn(b *beaconBlock, account stake.Account) {
	m := s.newMarket(newDice(uint64(b.balance) + uint64(b.Slot)))
	limit := int((b.balance - min(b.balance, ourShare(b.pending...)+ourShare(b.queued...))) / 1e9)
	faulty, heard := m.luck.chance(0.7), 0
	for now, value := -marketSlot/3, stake.Gwei(0); now < marketSlot/4; now += marketTick {
		if faulty {
			m.disturb(now)
		}
		for _, c := range m.criers {
			value++
			o := stake.Occasion{Topic: stake.Topic{Slot: b.Slot, ParentRoot: b.Parent}, Roster: m.members, Account: account, UntilSlot: -now - c.fast, Uptime: now - c.started}
			if c.turns.Take(o, value) && now >= -marketSlot/4 {
				heard++
			}
		}
	}
	s.count("checked: gossiped bids")
	switch {
	case heard > limit:
		s.violate(BidLimit, "slot %d: %d bids were gossiped, and the builder's limit is %d", b.Slot, heard, limit)
	case !faulty && heard == 0:
		s.violate(Gossiped, "slot %d: the stake could be bid and every voter was well, but no bid was gossiped", b.Slot)
	}
}

func (s *stakeWorld) newMarket(luck dice) *market {
	m := &market{stakeWorld: s, luck: luck}
	var members []roster.Member
	for region := range pick[roster.Region](luck, 3, 5) {
		for range pick(luck, 1, 3) {
			id := roster.RelayID(len(members))
			members = append(members, roster.Member{ID: id, Region: region, Voter: true})
			m.criers = append(m.criers, &crier{turns: stake.NewTurns(id, marketSlot), started: -time.Hour})
		}
	}
	var err error
	if m.members, err = roster.New(members); err != nil {
		panic(err)
	}
	return m
}

// disturb may restart a voter, which then remembers nothing, or step its clock.
func (m *market) disturb(now time.Duration) {
	id := m.luck.random.IntN(len(m.criers))
	switch c := m.criers[id]; m.luck.random.IntN(20) {
	case 0:
		c.turns, c.started = stake.NewTurns(roster.RelayID(id), marketSlot), now
	case 1:
		c.fast = pick(m.luck, -2*time.Second, -300*time.Millisecond, 0, 300*time.Millisecond, 2*time.Second)
	}
}

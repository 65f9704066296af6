package chain

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tollgate-relay/tollgate/internal/chain/eth"
	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/ops/config/tomlfile"
)

var testGenesis = time.Unix(1_700_000_000, 0)

func ms(n int) tomlfile.Duration {
	return tomlfile.Duration{Duration: time.Duration(n) * time.Millisecond}
}

func planOf(t *testing.T, events ...Event) *Plan {
	plan, err := NewPlan(Script{Events: events}, 1, testGenesis)
	require.NoError(t, err)
	return plan
}

func (s *Slot) at(offsetMs int) time.Time { return s.Start.Add(ms(offsetMs).Duration) }

func TestAuctionsOpenAtGenesisAndThenASixthIntoEachSlot(t *testing.T) {
	plan := planOf(t)
	require.Equal(t, testGenesis, plan.Slot(1).Final().Announced)
	require.Equal(t, plan.Slot(4).at(2000), plan.Slot(5).Final().Announced)
	require.Equal(t, plan.Slot(4).Final().block, plan.Slot(5).Final().block.parent)
}

func TestPlanDependsOnSeedAloneNotOnTheOrderOfAsking(t *testing.T) {
	script := Script{ReorgRate: 0.5, ReorgBackRate: 0.3, MissRate: 0.1}
	plans := make([]*Plan, 3)
	for i, seed := range []uint64{7, 7, 8} {
		var err error
		plans[i], err = NewPlan(script, seed, testGenesis)
		require.NoError(t, err)
	}
	plans[1].Slot(200)
	reorgs := 0
	for n := auction.Slot(1); n <= 200; n++ {
		a, b := plans[0].Slot(n), plans[1].Slot(n)
		require.Equal(t, a.Final().Attributes, b.Final().Attributes)
		require.Equal(t, a.Parents[0].Flips, b.Parents[0].Flips)
		require.NotEqual(t, a.Final().Key(), plans[2].Slot(n).Final().Key())
		reorgs += len(a.Parents) - 1
	}
	require.InDelta(t, 90, reorgs, 25)
}

func TestReorgAndBack(t *testing.T) {
	slot := planOf(t,
		Event{Kind: ReorgBack, Slot: 3, At: ms(-100)},
		Event{Kind: Reorg, Slot: 3, At: ms(-900), NewProposer: true},
	).Slot(3)
	first, second := slot.Parents[0], slot.Parents[1]
	require.Equal(t, []time.Time{slot.at(-900), slot.at(-100)}, first.Flips)
	require.NotEqual(t, first.Attributes.Proposer, second.Attributes.Proposer)
	for offset, live := range map[int]*Parent{-901: first, -900: second, -101: second, 0: first} {
		require.Same(t, live, slot.ProposerOn(slot.at(offset)))
		require.Equal(t, live == first, first.LiveAt(slot.at(offset)))
		require.Equal(t, live == second, second.LiveAt(slot.at(offset)))
	}
}

func TestDeepReorgReplacesTheGrandparent(t *testing.T) {
	slot := planOf(t, Event{Kind: Reorg, Slot: 5, At: ms(-10), Depth: 2}).Slot(5)
	old, replacement := slot.Parents[0].block, slot.Final().block
	require.Equal(t, old.number-2, old.commonAncestor(replacement).number)
}

func TestMissedSlotKeepsItsParent(t *testing.T) {
	plan := planOf(t, Event{Kind: MissedSlot, Slot: 3})
	require.True(t, plan.Slot(3).Missed)
	require.Equal(t, plan.Slot(3).Final().Key().Parent, plan.Slot(4).Final().Key().Parent)
}

func TestProposerBuildsOnTheParentOfALateHead(t *testing.T) {
	plan := planOf(t, Event{Kind: LateHead, Slot: 3, At: ms(-5000)})
	slot := plan.Slot(3)
	early, late := slot.Parents[0], slot.Parents[1]
	require.Same(t, early.block, late.block.parent)
	require.True(t, early.LiveAt(slot.Start) && late.LiveAt(slot.Start))
	require.Same(t, early, slot.ProposerOn(slot.Start))
	require.False(t, plan.Slot(4).Final().block.descendsFrom(late.block))
}

func TestForkChangesAtItsEpoch(t *testing.T) {
	plan, err := NewPlan(Script{FuluEpoch: 1, SlotsPerEpoch: 4}, 1, testGenesis)
	require.NoError(t, err)
	for slot, want := range map[auction.Slot]eth.Fork{3: eth.Electra, 4: eth.Fulu} {
		fork, err := plan.Network().ForkAt(slot)
		require.NoError(t, err)
		require.Equal(t, want, fork)
	}
}

// firstSteps returns, for each slot up to last, the step that opens it in a region.
func firstSteps(plan *Plan, region string, last auction.Slot) map[auction.Slot]step {
	steps := map[auction.Slot]step{}
	feed := newFeed(plan, region)
	for st := feed.next(); st.slot() <= last; st = feed.next() {
		if _, seen := steps[st.slot()]; !seen {
			steps[st.slot()] = st
		}
	}
	return steps
}

func TestRegionalEventsTouchOnlyTheirRegionAndEnd(t *testing.T) {
	plan := planOf(t,
		Event{Kind: Lag, Region: "lagging", Slot: 2, For: ms(12_000), By: ms(300)},
		Event{Kind: Stall, Region: "stalled", Slot: 2, For: ms(5000)},
		Event{Kind: MinorityFork, Region: "forked", Slot: 2, For: ms(6000)},
	)
	normal := firstSteps(plan, "other", 4)
	require.Equal(t, plan.Slot(2).at(2000), normal[3].at)
	require.Equal(t, plan.Slot(2).at(2300), firstSteps(plan, "lagging", 4)[3].at)
	require.Equal(t, plan.Slot(2).at(5000), firstSteps(plan, "stalled", 4)[3].at)
	require.NotEqual(t, normal[3].opens.Key(), firstSteps(plan, "forked", 4)[3].opens.Key())
	for _, region := range []string{"lagging", "stalled", "forked"} {
		require.Equal(t, normal[4], firstSteps(plan, region, 4)[4], region)
	}
}

func TestImpossibleScriptsAreRefused(t *testing.T) {
	for want, script := range map[string]Script{
		"whole number of seconds": {SlotLength: ms(1500)},
		"fork must be":            {Fork: "later"},
		"before to be in Gloas":   {Events: []Event{{Kind: WithheldPayload, Slot: 2}}},
		"between 0 and 1":         {ReorgRate: 3},
		"kind must be":            {Events: []Event{{Kind: "meteor", Slot: 2}}},
		"too short":               {Events: []Event{{Kind: Reorg, Slot: 2, Depth: 2}}},
		"at must lie between":     {Events: []Event{{Kind: Reorg, Slot: 2, At: ms(-11_000)}}},
		"earlier reorg":           {Events: []Event{{Kind: ReorgBack, Slot: 2}}},
		"needs a region":          {Events: []Event{{Kind: Stall, Slot: 2}}},
	} {
		require.ErrorContains(t, script.Validate(), want)
	}
}

func BenchmarkMillionValidators(b *testing.B) {
	for b.Loop() {
		newValidatorSet(1_000_000)
	}
}

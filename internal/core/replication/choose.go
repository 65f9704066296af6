package replication

import (
	"slices"
	"time"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/core/message"
	"github.com/tollgate-relay/tollgate/internal/core/placement"
	"github.com/tollgate-relay/tollgate/internal/core/roster"
)

// A further region must take as long off a bid's floor as each holder here needs for its stripe of usualBytes.
const usualBytes = 1_000_000

// Choose picks the holders for a bid that enters here: enough voters in each of the nearest majority of regions.
// Unless the network is crowded it adds those that get the bid everywhere sooner, and at least one, so that no bid waits for a region's death
// to be noticed. A region that has slow disks, has gone quiet or is remiss gets its copy, and so its chance to catch up, but is raced by the next.
// However few are chosen, a majority are regions that have not fallen silent.
func (r *Replicator) Choose(slot auction.Slot) (holders placement.Placement) {
	regions, prompt, leastPrompt := r.Peers.Nearest(r.Now), 0, r.Roster.Majority()
	useful, silent := leastPrompt, r.stamps.Silent()
	var heard placement.Placement
	if !r.pace.Crowded {
		leastPrompt++
		regions, useful = r.usefulFirst(regions)
	}
	for _, region := range regions {
		able, ahead := r.Peers.PromptFirst(r.candidates(region, slot, r.Self.Region), message.PromptDisk, r.Now)
		copies := r.Roster.Copies(region)
		if len(able) < copies {
			continue
		}
		if holders = append(holders, able[:copies]); ahead >= copies && !r.Peers.Quiet(region, r.Now) && !r.remiss.Has(region) {
			prompt++
		}
		if !silent.Has(region) {
			heard = append(heard, able[:copies])
		}
		if prompt >= leastPrompt && len(holders) >= useful && len(heard) >= r.Roster.Majority() {
			break
		}
	}
	switch last := len(holders) - 1; {
	case prompt < r.Roster.Majority(): // if most are behind, more copies would make it worse
		if len(heard) >= r.Roster.Majority() {
			holders = heard
		}
		return holders[:min(len(holders), r.Roster.Majority())]
	case prompt > useful: // the second group is served last
		return slices.Concat(holders[:1], holders[last:], holders[1:last])
	}
	return holders
}

// usefulFirst moves the regions that lower no floor to the end of a list that has the nearest first, and counts the others.
func (r *Replicator) usefulFirst(nearest []roster.Region) (sorted []roster.Region, useful int) {
	var kept roster.Regions
	for _, region := range nearest {
		kept = kept.With(region)
	}
	home := roster.Regions(0).With(r.Self.Region)
	lowest := r.Peers.Floor(home, kept, r.Now)
	for _, region := range slices.Backward(nearest[min(r.Roster.Majority(), len(nearest)):]) {
		if r.Peers.Floor(home, kept.Without(region), r.Now) < lowest+r.TransferTime(usualBytes/r.Roster.Copies(r.Self.Region)) {
			kept = kept.Without(region)
		}
	}
	rest := slices.DeleteFunc(slices.Clone(nearest), kept.Has)
	return append(slices.DeleteFunc(nearest, func(region roster.Region) bool { return !kept.Has(region) }), rest...), kept.Len()
}

// candidates returns a region's voters that seem able to hold a payload, in the order in which
// they are asked, which has the quickest first. All the bids that enter one region during a slot go to the same voters,
// which therefore have most of each payload already. Other regions' bids go to others that are as quick.
func (r *Replicator) candidates(region roster.Region, slot auction.Slot, entry roster.Region) []roster.RelayID {
	return r.Peers.QuickestFirst(r.Peers.AbleVoters(region, uint64(slot)+uint64(entry), message.Holds, r.Now))
}

// Striped reports whether a payload can go to all its holders as one transfer: the first group is in this relay's region.
func (r *Replicator) Striped(holders placement.Placement) bool {
	return len(holders) > 0 && r.Roster.RegionOf(holders.Head()) == r.Self.Region
}

// soonest returns how far ahead an empty bid would be dated if every region held it. It does
// not depend on a bid's size or holders, so that regions rank each other alike from one launch to the next.
func (r *Replicator) soonest() time.Duration {
	live := r.Peers.Live(r.Now)
	return max(r.stamps.LongestNotice(), r.Peers.Floor(roster.Regions(0).With(r.Self.Region), live, r.Now)+usualSync)
}

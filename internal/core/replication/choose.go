package replication

import (
	"cmp"
	"slices"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/core/message"
	"github.com/tollgate-relay/tollgate/internal/core/placement"
	"github.com/tollgate-relay/tollgate/internal/core/roster"
)

// Choose picks the holders for a bid that enters here: enough voters in each of the nearest
// majority of regions, as farther ones would not get it stored any sooner. A region that has slow
// disks, has gone quiet or is remiss gets its copy, and so its chance to catch up, but is raced by the next.
func (r *Replicator) Choose(slot auction.Slot) (holders placement.Placement) {
	prompt, least, leastPrompt := 0, r.Roster.Majority(), r.Roster.Majority()
	if r.sendsSpare() {
		least++
	}
	if r.room == message.Ample { // a region that is behind then does not count as the spare
		leastPrompt++
	}
	for _, region := range r.Peers.Nearest(r.Now) {
		able, _ := r.Peers.PromptFirst(r.candidates(region, slot, r.Self.Region), message.Prompt, r.Now)
		able, ahead := r.Peers.PromptFirst(able, message.PromptDisk, r.Now)
		copies := r.Roster.Copies(region)
		if len(able) < copies {
			continue
		}
		if holders = append(holders, able[:copies]); ahead >= copies && !r.Peers.Quiet(region, r.Now) && !r.remiss.Has(region) {
			prompt++
		}
		if prompt >= leastPrompt && len(holders) >= least {
			break
		}
	}
	switch last := len(holders) - 1; {
	case prompt < r.Roster.Majority(): // if most are behind, more copies would make it worse
		return holders[:min(len(holders), r.Roster.Majority())]
	case prompt > r.Roster.Majority(): // the second group is served last
		return slices.Concat(holders[:1], holders[last:], holders[1:last])
	}
	return holders
}

// sendsSpare reports whether bids go to one more region than they need, so that none waits for a region's death to be noticed.
// That is too dear for all large bids. But nearly every bid relies on the most central region, and any bid
// that is stored stands in for all lower ones. So it is enough that the next two regions do it.
func (r *Replicator) sendsSpare() bool {
	if r.room != message.Scarce {
		return r.room == message.Ample
	}
	central := r.Peers.Nearest(r.Now)
	slices.SortFunc(central, func(a, b roster.Region) int {
		return cmp.Or(cmp.Compare(r.Peers.ReachFrom(a, r.Now), r.Peers.ReachFrom(b, r.Now)), cmp.Compare(a, b))
	})
	place := slices.Index(central, r.Self.Region)
	return place == 1 || place == 2
}

// candidates returns a region's voters that seem able to hold a payload, in the order in which
// they are asked. All the bids that enter one region during a slot go to the same voters,
// which therefore have most of each payload already. Other regions' bids go to others.
func (r *Replicator) candidates(region roster.Region, slot auction.Slot, entry roster.Region) []roster.RelayID {
	return r.Peers.AbleVoters(region, uint64(slot)+uint64(entry), message.Holds, r.Now)
}

// Striped reports whether a payload can go to all its holders as one transfer: the first group is in this relay's region.
func (r *Replicator) Striped(holders placement.Placement) bool {
	return len(holders) > 0 && r.Roster.RegionOf(holders.Head()) == r.Self.Region
}

// coordinatorFor picks the voter to ask for a region's receipt on a retry, each in turn. A region
// that seems short of holders is passed over, but only at first: that may be the word of
// a voter that is cut off from its neighbours.
func (r *Replicator) coordinatorFor(region roster.Region, slot auction.Slot, retry int) (_ roster.RelayID, found bool) {
	voters := r.candidates(region, slot, r.Self.Region)
	if len(voters) < r.Roster.Copies(region) {
		if retry == 0 {
			return 0, false
		}
		voters = r.Roster.Voters(region)
	}
	return voters[retry%len(voters)], true
}

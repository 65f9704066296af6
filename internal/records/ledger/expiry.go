package ledger

import (
	"errors"
	"slices"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/core/roster"
)

// expiry is what a voter says of the slots that it has deleted.
type expiry struct {
	Below   auction.Slot
	Tenures []tenure
}

// expiryFor must follow the reading of the rows, which may be removed at any time.
func (l *Ledger) expiryFor(q Query) (expiry, error) {
	below := max(l.config.Store.ExpiredBelow(), l.missedBelow())
	var lapsed []tenure
	if q.Newest == 0 {
		lapsed = l.lapseAsTenure()
	}
	if q.Kind != Received || q.Oldest >= below {
		return expiry{Tenures: lapsed}, nil
	}
	t, _, err := l.readTenures()
	t.clip(q.Oldest, min(t.Retired, min(q.Newest, below)+1))
	return expiry{below, slices.Concat(t.List, clipped(t.Firsthand, q.Oldest, min(q.Newest, below)+1), lapsed)}, err
}

var errExpired = auction.Refuse(auction.Expired, "this slot is past the retention period, and its bids can no longer all be listed")

// checkExpiry refuses an answer that deletions may have left short. One that spans slots lists whatever is left of those that have expired.
func (c *coverage) checkExpiry(q Query, rows []Row) error {
	if q.Oldest == q.Newest {
		return c.judge(q.Newest, c.rosters())
	}
	for i, row := range rows {
		if (i == 0 || row.Key.Slot != rows[i-1].Key.Slot) && errors.Is(c.judge(row.Key.Slot, nil), errIncomplete) {
			return errIncomplete
		}
	}
	return nil
}

// mayHaveRaced reports whether a voter may have deleted a bid since an earlier round, which may be nil, while its other
// holder is silent. It has then just passed the bid on, perhaps to a voter that had already answered.
func (c *coverage) mayHaveRaced(q Query, earlier map[roster.RelayID]holding) bool {
	for id, h := range c.heard {
		below := h.Expiry.Below
		if len(c.heard) < len(c.voters()) && below > earlier[id].Expiry.Below && errors.Is(c.judge(min(below-1, q.Newest), c.rosters()), errIncomplete) {
			return true
		}
	}
	return false
}

// judge looks for a roster whose voters vouch for a slot, among some and those of the tenures.
func (c *coverage) judge(slot auction.Slot, rosters []*roster.Roster) error {
	var verdict error
	for relay, h := range c.heard {
		if slot < h.Expiry.Below {
			verdict = errExpired
		}
		for _, t := range h.Expiry.Tenures {
			if voters, _ := t.heldBy(relay); !t.has(slot) {
				continue
			} else if members, err := roster.New(marked(voters, true)); err == nil && !slices.ContainsFunc(rosters, members.SameQuorums) {
				rosters = append(rosters, members)
			}
		}
	}
	for _, members := range rosters {
		voters, inForce := votersOf(members), slices.ContainsFunc(c.rosters(), members.SameQuorums)
		storedFirst, retired := c.claims(slot, marked(voters, false)), c.claims(slot, voters)
		heldLast := func(id roster.RelayID) bool {
			h, heard := c.heard[id]
			return heard && inForce && slot >= h.Expiry.Below && !h.Partial || retired(id)
		}
		heirSilent := slices.ContainsFunc(c.voters(), func(id roster.RelayID) bool {
			_, heard := c.heard[id]
			return !heard && !members.Votes(id)
		})
		mayYet := func(vouches func(roster.RelayID) bool) bool {
			return members.KeepsACopy(func(id roster.RelayID) bool {
				asked := slices.Contains(c.voters(), id)
				return vouches(id) || asked && slot >= c.heard[id].Expiry.Below || !asked && heirSilent
			})
		}
		if verdict == nil || members.KeepsACopy(heldLast) || members.KeepsACopy(storedFirst) {
			return nil
		} else if mayYet(heldLast) || mayYet(storedFirst) {
			verdict = errIncomplete
		}
	}
	return verdict
}

// claims returns who has earned a tenure of a slot among some voters, whichever relay has that folder now.
func (c *coverage) claims(slot auction.Slot, among []roster.Member) func(roster.RelayID) bool {
	owners := map[roster.RelayID]bool{}
	for relay, h := range c.heard {
		for _, t := range h.Expiry.Tenures {
			if voters, owner := t.heldBy(relay); t.has(slot) && slices.Equal(voters, among) {
				owners[owner] = true
			}
		}
	}
	return func(id roster.RelayID) bool { return owners[id] }
}

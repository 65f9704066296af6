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
	if q.Kind != Received || q.Oldest >= below {
		return expiry{}, nil
	}
	t, _, err := l.readTenures()
	t.clip(q.Oldest, min(t.Retired, min(q.Newest, below)+1))
	return expiry{below, append(t.List, clipped(t.Firsthand, q.Oldest, min(q.Newest, below)+1)...)}, err
}

var errExpired = auction.Refuse(auction.Expired, "this slot is past the retention period, and its bids can no longer all be listed")

// checkExpiry refuses an answer that deletions may have left short. One that spans slots lists whatever is left of those that have expired.
func (c *coverage) checkExpiry(q Query, rows []Row) error {
	if q.Oldest == q.Newest {
		return c.judge(q.Newest, c.rosters())
	}
	// A voter that deletes before the others has just passed its bids on, perhaps to one that had already answered.
	// Their other holder may be silent.
	silent := len(c.heard) < len(c.voters())
	for _, h := range c.heard {
		if below := h.Expiry.Below; silent && below > 0 && errors.Is(c.judge(min(below-1, q.Newest), c.rosters()), errIncomplete) {
			return errIncomplete
		}
	}
	for i, row := range rows {
		if (i == 0 || row.Key.Slot != rows[i-1].Key.Slot) && errors.Is(c.judge(row.Key.Slot, nil), errIncomplete) {
			return errIncomplete
		}
	}
	return nil
}

// judge looks for a roster whose voters vouch for a slot, among some and those of the tenures.
func (c *coverage) judge(slot auction.Slot, rosters []*roster.Roster) error {
	var verdict error
	for _, h := range c.heard {
		if slot < h.Expiry.Below {
			verdict = errExpired
		}
		for _, t := range h.Expiry.Tenures {
			if !t.has(slot) {
				continue
			} else if members, err := roster.New(marked(t.Voters, true)); err == nil && !slices.ContainsFunc(rosters, members.SameQuorums) {
				rosters = append(rosters, members)
			}
		}
	}
	for _, members := range rosters {
		voters, inForce := votersOf(members), slices.ContainsFunc(c.rosters(), members.SameQuorums)
		claims := func(voters []roster.Member) func(roster.RelayID) bool {
			return func(id roster.RelayID) bool {
				return slices.ContainsFunc(c.heard[id].Expiry.Tenures, func(t tenure) bool { return t.has(slot) && slices.Equal(t.Voters, voters) })
			}
		}
		storedFirst, retired := claims(marked(voters, false)), claims(voters)
		heldLast := func(id roster.RelayID) bool {
			h, heard := c.heard[id]
			return heard && inForce && slot >= h.Expiry.Below && !h.Partial || retired(id)
		}
		mayYet := func(vouches func(roster.RelayID) bool) bool {
			return c.keepsACopy(members, func(id roster.RelayID) bool {
				return vouches(id) || slices.Contains(c.voters(), id) && slot >= c.heard[id].Expiry.Below
			})
		}
		if verdict == nil || c.keepsACopy(members, heldLast) || c.keepsACopy(members, storedFirst) {
			return nil
		} else if mayYet(heldLast) || mayYet(storedFirst) {
			verdict = errIncomplete
		}
	}
	return verdict
}

// keepsACopy is the roster's, but also counts disks whose relays have new keys, and so new ids. A claim does not
// say which voter earned it, so those count only if there is one for every voter that is unaccounted for.
func (c *coverage) keepsACopy(members *roster.Roster, vouches func(roster.RelayID) bool) bool {
	unaccounted := func(id roster.RelayID) bool {
		_, heard := c.heard[id]
		return !heard && !vouches(id)
	}
	renamed := slices.DeleteFunc(c.voters(), func(id roster.RelayID) bool { return members.Votes(id) || !vouches(id) })
	accounted := slices.DeleteFunc(slices.Clone(members.AllVoters()), unaccounted)
	allFound := len(accounted)+len(renamed) >= len(members.AllVoters())
	return members.KeepsACopy(func(id roster.RelayID) bool { return vouches(id) || allFound && unaccounted(id) })
}

package replicated

import (
	"context"
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tollgate-relay/tollgate/internal/base/bubble"
	"github.com/tollgate-relay/tollgate/internal/core/roster"
	"github.com/tollgate-relay/tollgate/internal/records/replicated/replicatedtest"
	"github.com/tollgate-relay/tollgate/internal/records/standing"
)

func (c *cluster) lookUp(t *testing.T, relay int, want []byte) ([]byte, error) {
	found, err := c.relays[relay].Lookup(t.Context(), list(want[:4]))
	return found[string(want[:4])], err
}

func (c *cluster) restart(t *testing.T, id roster.RelayID, dir string, doubted bool) *Table {
	require.NoError(t, c.relays[id].Close())
	c.relays[id] = open(t, c.Network, id, func(config *Config) { config.Dir, config.Group = dir, &Group{Doubted: doubted} })
	return c.relays[id]
}

func refillBriefly(t *testing.T, table *Table) {
	ctx, cancel := context.WithTimeout(t.Context(), 3*refillRetry)
	defer cancel()
	table.Refill(ctx)
}

func TestALookupMeetsEveryWrite(t *testing.T) {
	c := newCluster(t)
	for _, voter := range []int{1, 2, 4} {
		require.NoError(t, c.relays[voter].Absorb(list(record(1, 1))))
	}
	c.SetDown(true, 4)
	c.relays[5].answering[0].Store(0)
	got, err := c.lookUp(t, 5, record(1, 1))
	require.NoError(t, err)
	require.Equal(t, record(1, 1), got, "the voter that is asked first has missed it")
}

func TestAConfirmedRecordNeedsNoDisk(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c := newCluster(t)
		full := c.relays[5]
		full.config.Writable = func() bool { return false }
		require.NoError(t, put(t, c.relays[0], record(1, 1)))
		c.Settle(t)
		require.NoError(t, full.Confirm(t.Context(), list(record(1, 1)[:4]), time.Hour))
		require.True(t, holds(full, record(1, 1)))
		require.NoError(t, put(t, c.relays[0], record(1, 2)))
		requireEventuallyHeld(t, record(1, 2), full)

		c.SetDown(true, 0, 1, 2, 4)
		require.NoError(t, full.Confirm(t.Context(), list(record(1, 1)[:4]), time.Hour))
		time.Sleep(time.Microsecond)
		require.Error(t, full.Confirm(t.Context(), list(record(1, 1)[:4]), time.Nanosecond))
	})
}

func TestACopyThatMayHaveForgottenCountsOnlyOnceRefilled(t *testing.T) {
	for name, doubted := range map[string]bool{"wiped": false, "restored": true} {
		bubble.Run(t, name, func(t *testing.T) {
			c, dir := newCluster(t), t.TempDir()
			if doubted {
				c.restart(t, 4, dir, false).Refill(t.Context())
				c.restart(t, 4, t.TempDir(), false).Refill(t.Context())
			}
			c.SetDown(true, 0, 1, 2)
			require.NoError(t, put(t, c.relays[5], record(1, 1)))
			c.Settle(t)
			c.SetDown(false, 0, 1, 2)
			c.SetDown(true, 5)
			for _, doubted := range []bool{doubted, false} { // a second start does not forget the doubt
				refillBriefly(t, c.restart(t, 4, dir, doubted))
				require.Equal(t, 1, c.relays[4].config.Group.Pending())
				_, err := c.lookUp(t, 0, record(1, 1))
				require.Error(t, err)
			}
			group := c.relays[4].config.Group
			group.learn(func(*standing.Facts) { group.started = group.started.Add(-standing.RefillPatience) })
			_, waitsFor := c.relays[4].config.Group.WaitsFor()
			require.Contains(t, waitsFor, roster.RelayID(5))

			c.SetDown(false, 5)
			c.relays[4].Refill(t.Context())
			require.Zero(t, c.relays[4].config.Group.Pending())
			c.SetDown(true, 5)
			c.restart(t, 4, dir, false)
			got, err := c.lookUp(t, 0, record(1, 1))
			require.NoError(t, err)
			require.Equal(t, record(1, 1), got)
		})
	}
}

func TestAnOperatorCanLetARefillDoWithoutAVoter(t *testing.T) {
	c := newCluster(t)
	c.SetDown(true, 5)
	wiped := c.restart(t, 4, t.TempDir(), false)
	wiped.config.Group.Waive([]roster.RelayID{5})
	wiped.Refill(t.Context())
	require.NoError(t, wiped.Counts())
}

func TestAProposedRosterIsNoQuorum(t *testing.T) {
	c := newCluster(t)
	for _, r := range c.relays {
		r.config.Group.SetView(View{Roster: c.Roster, Proposed: true})
	}
	require.ErrorIs(t, put(t, c.relays[0], record(1, 1)), errProposed)
	require.Zero(t, c.relays[0].Count())
	_, err := c.lookUp(t, 0, record(1, 1))
	require.ErrorIs(t, err, errProposed)
}

func TestNewVotersCountOnlyWithWhatTheOldOnesConfirmed(t *testing.T) {
	members := []roster.Member{{ID: 0}, {ID: 1, Region: 1}, {ID: 2, Region: 2}, {ID: 3}, {ID: 4}, {ID: 5, Region: 1}, {ID: 6, Region: 1}}
	grown := slices.Clone(members)
	for i := range members {
		members[i].Voter, grown[i].Voter = i < 3, true
	}
	c := &cluster{Network: replicatedtest.New(t, members)}
	for _, m := range members {
		c.relays = append(c.relays, open(t, c.Network, m.ID, func(*Config) {}))
	}
	for _, r := range c.relays {
		r.config.Group.SetView(View{Roster: c.Roster, Elect: true})
		r.Refill(t.Context())
	}
	for _, voter := range c.relays[:2] {
		require.NoError(t, voter.Absorb(list(record(1, 1))))
	}
	next, err := roster.New(grown)
	require.NoError(t, err)
	for _, r := range c.relays {
		r.config.Group.SetView(View{Roster: next, Serial: 1, Previous: c.Roster})
		require.Error(t, r.Counts())
	}
	for _, r := range c.relays[3:] {
		r.Refill(t.Context())
	}
	c.SetDown(true, 0, 1, 2)
	got, err := c.lookUp(t, 3, record(1, 1))
	require.NoError(t, err)
	require.Equal(t, record(1, 1), got)
}

func TestAFollowerThatWasPromotedWhileStoppedIsNoWipedVoter(t *testing.T) {
	members := []roster.Member{{ID: 0, Voter: true}, {ID: 1, Region: 1, Voter: true}, {ID: 2, Region: 2, Voter: true}, {ID: 3}}
	c := &cluster{Network: replicatedtest.New(t, members)}
	for _, m := range members {
		c.relays = append(c.relays, open(t, c.Network, m.ID, func(*Config) {}))
	}
	for _, r := range c.relays {
		r.Refill(t.Context())
	}
	require.NoError(t, c.relays[3].Pull(t.Context(), 0))
	c.relays[3].Refill(t.Context())

	members[0].Voter, members[3].Voter = false, true
	reseated, err := roster.New(members)
	require.NoError(t, err)
	c.Roster = reseated
	c.SetDown(true, 0, 1)
	require.NoError(t, c.restart(t, 3, c.relays[3].config.Dir, false).Counts())

	// One that only takes itself for a follower has a seat, and may have forgotten what it confirmed there.
	c.SetDown(false, 1)
	c.relays[2].config.Group.SetView(View{Roster: reseated})
	c.relays[2].Refill(t.Context())
	c.Roster = c.relays[0].Roster()
	wiped := c.restart(t, 3, t.TempDir(), false)
	require.NoError(t, wiped.Pull(t.Context(), 2))
	require.Error(t, wiped.Counts())
}

func TestAWipedVoterIsNotRefilledByTheVotersOfAnOldRoster(t *testing.T) {
	members := []roster.Member{{ID: 0, Voter: true}, {ID: 1, Region: 1, Voter: true}, {ID: 2, Region: 2, Voter: true}, {ID: 3, Region: 1}}
	moved := slices.Clone(members)
	moved[1].Voter, moved[3].Voter = false, true
	reseated, err := roster.New(moved)
	require.NoError(t, err)
	for _, name := range []string{"a peer has the new roster", "a peer has only accepted it", "the wiped voter has both"} {
		t.Run(name, func(t *testing.T) {
			c := &cluster{Network: replicatedtest.New(t, members)}
			for _, m := range members {
				c.relays = append(c.relays, open(t, c.Network, m.ID, func(*Config) {}))
			}
			for _, r := range c.relays {
				r.Refill(t.Context())
			}
			next := View{Roster: reseated, Serial: 1, Previous: c.Roster}
			c.relays[3].config.Group.SetView(next)
			c.relays[3].Refill(t.Context())
			require.NoError(t, c.relays[3].Absorb(list(record(1, 1)))) // which 0 confirmed with it
			c.SetDown(true, 3)

			wiped := c.restart(t, 0, t.TempDir(), false)
			switch name {
			case "a peer has the new roster":
				c.relays[2].config.Group.SetView(next)
			case "a peer has only accepted it":
				c.relays[2].config.Group.SetYielding(0)
			default:
				wiped.config.Group.SetView(next)
			}
			_, _ = wiped.Pull(t.Context(), 1), wiped.Pull(t.Context(), 2)
			require.False(t, wiped.isWhole())

			c.SetDown(false, 3)
			wiped.config.Group.SetView(next)
			wiped.Refill(t.Context())
			require.NoError(t, wiped.Counts())
			require.True(t, holds(wiped, record(1, 1)))
		})
	}
}

func TestAVoterThatIsCutOffCannotTellAWipedRelayThatItHasNoSeat(t *testing.T) {
	c := newCluster(t)
	wiped := c.restart(t, follower, t.TempDir(), false)
	c.relays[0].reachedAt.Store(new(time.Now().Add(-time.Minute)))
	require.NoError(t, wiped.Pull(t.Context(), 0))
	require.Error(t, wiped.Counts())
	require.NoError(t, c.relays[0].Pull(t.Context(), 4))
	require.NoError(t, wiped.Pull(t.Context(), 0))
	require.NoError(t, wiped.Counts())
}

func TestARelayThatMissedAChangeFindsNoQuorumOfItsOldRoster(t *testing.T) {
	for name, tell := range map[string]func(*Table){
		"decided":  func(r *Table) { r.config.Group.SetView(View{Roster: r.Roster(), Serial: 1}) },
		"accepted": func(r *Table) { r.config.Group.SetYielding(0) },
	} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t)
			c.SetDown(true, 0, 1, 2)
			tell(c.relays[5])
			_, err := c.lookUp(t, 4, record(1, 1))
			require.Error(t, err)
			require.Error(t, put(t, c.relays[4], record(1, 1)))

			for _, r := range c.relays[4:] {
				r.config.Group.SetView(View{Roster: c.Roster, Serial: 1})
			}
			require.NoError(t, put(t, c.relays[4], record(1, 1)))
			got, err := c.lookUp(t, 4, record(1, 1))
			require.NoError(t, err)
			require.Equal(t, record(1, 1), got)
		})
	}
}

func TestAJoinerIsFilledByTheOldQuorumThoughAVoterIsDown(t *testing.T) {
	members := []roster.Member{{ID: 0, Voter: true}, {ID: 1, Region: 1, Voter: true}, {ID: 2, Region: 2, Voter: true}, {ID: 3}}
	for name, damaged := range map[string]bool{"intact": false, "damaged since it started": true} {
		t.Run(name, func(t *testing.T) {
			c := &cluster{Network: replicatedtest.New(t, members)}
			for _, m := range members {
				c.relays = append(c.relays, open(t, c.Network, m.ID, func(*Config) {}))
			}
			for _, r := range c.relays[:3] {
				r.Refill(t.Context())
			}
			require.NoError(t, c.relays[0].Absorb(list(record(1, 1)))) // which 1 confirmed with it
			c.SetDown(true, 1)
			next, err := c.Roster.WithVoters([]roster.RelayID{1, 2, 3})
			require.NoError(t, err)
			for _, r := range c.relays {
				r.config.Group.SetView(View{Roster: next, Fingerprint: 1, Serial: 1, Previous: c.Roster})
			}
			joiner := c.relays[3]
			if joiner.config.Group.SetAwaited(1); damaged {
				joiner.tell((*standing.Copy).Forget)
			}
			require.NoError(t, errors.Join(joiner.Pull(t.Context(), 0), joiner.Pull(t.Context(), 2)))
			require.True(t, holds(joiner, record(1, 1)))
			require.Equal(t, damaged, joiner.Counts() != nil)
		})
	}
}

// restartUnder is restart for a relay that knows of a later roster.
func (c *cluster) restartUnder(t *testing.T, id roster.RelayID, view View, doubted bool) {
	group, dir := &Group{Doubted: doubted}, c.relays[id].config.Dir
	group.SetView(view)
	require.NoError(t, c.relays[id].Close())
	c.relays[id] = open(t, c.Network, id, func(config *Config) { config.Dir, config.Group = dir, group })
}

// A retired roster's leaver answers only repair.
func TestAJoinerFillsThoughTheLeaverHasGoneAndAVoterHasDied(t *testing.T) {
	const leaver, dead, stayer, joiner = 0, 1, 2, 3
	members := []roster.Member{{ID: 0, Voter: true}, {ID: 1, Region: 1, Voter: true}, {ID: 2, Region: 2, Voter: true}, {ID: 3}}
	for name, fills := range map[string]bool{
		"plain": true, "both restart": true,
		"the joiner is restored": false, "the joiner is put back": false, "the joiner starts late": false, "the stayer never heard the old voters": false,
	} {
		t.Run(name, func(t *testing.T) {
			c := &cluster{Network: replicatedtest.New(t, members)}
			for _, m := range members {
				c.relays = append(c.relays, open(t, c.Network, m.ID, func(*Config) {}))
			}
			for _, r := range c.relays[:joiner] {
				r.Refill(t.Context())
			}
			require.NoError(t, c.relays[leaver].Absorb(list(record(1, 1)))) // which the dead voter confirmed with it
			if name != "the joiner starts late" {
				c.relays[joiner].config.Group.SetAwaited(1)
				c.relays[joiner].Refill(t.Context())
			}
			next, err := c.Roster.WithVoters([]roster.RelayID{dead, stayer, joiner})
			require.NoError(t, err)
			view := View{Roster: next, Fingerprint: 1, Serial: 1, Previous: c.Roster}
			for _, r := range c.relays {
				r.config.Group.SetView(view)
			}
			if c.SetDown(true, dead); name != "the stayer never heard the old voters" {
				c.relays[stayer].Refill(t.Context())
			}
			c.SetDown(true, leaver)

			switch view.Previous = nil; name {
			case "both restart":
				c.restartUnder(t, stayer, view, false)
				c.restartUnder(t, joiner, view, false)
			case "the joiner is restored":
				c.restartUnder(t, joiner, view, true)
				c.restartUnder(t, joiner, view, false)
			case "the joiner is put back":
				require.NoError(t, c.relays[joiner].config.Group.Doubt())
				c.restartUnder(t, joiner, view, false)
			}
			require.NoError(t, c.relays[joiner].Pull(t.Context(), stayer))
			require.Equal(t, fills, c.relays[joiner].Counts() == nil)
			require.True(t, !fills || holds(c.relays[joiner], record(1, 1)))
		})
	}
}

func TestAVoterThatHasYetToRecoverIsPartOfNoQuorum(t *testing.T) {
	for name, doubt := range map[string]func(*Group, bool){"withheld": (*Group).Withhold, "recovering": (*Group).SetRecovering} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t)
			doubted := c.relays[4].config.Group
			doubt(doubted, true)
			c.SetDown(true, 0, 1, 2)
			require.Error(t, put(t, c.relays[5], record(1, 1)))
			theirs, err := c.relays[5].pull(t.Context(), 4, false)
			require.NoError(t, err)
			require.False(t, theirs.Whole)

			doubt(doubted, false)
			require.NoError(t, put(t, c.relays[5], record(1, 1)))
		})
	}
}

// They may all have forgotten a roster change, and a relay of the new roster have what they lack.
func TestEveryVotersCopyMakesAWipedOneWholeOnlyOnceItHasRecovered(t *testing.T) {
	c := newCluster(t)
	for _, id := range []roster.RelayID{4, 5} {
		c.restart(t, id, t.TempDir(), false).config.Group.SetRecovering(true)
	}
	wiped := c.relays[4]
	for _, id := range []roster.RelayID{0, 1, 2, 5} {
		require.NoError(t, wiped.Pull(t.Context(), id))
	}
	require.False(t, wiped.isWhole())
	wiped.config.Group.SetRecovering(false)
	wiped.Refill(t.Context())
	require.NoError(t, wiped.Counts())
}

package config

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/pelletier/go-toml/v2"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tollgate-relay/tollgate/internal/core/level"
	"github.com/tollgate-relay/tollgate/internal/core/roster"
	"github.com/tollgate-relay/tollgate/internal/ops/config/tomlfile"
)

func memberIn(region string, key byte) Member {
	return Member{
		Name: region + "-1", Region: region, Voter: true, Address: region + ":9063",
		PeerKey: Key32{key}, SigningKey: PublicKey{key},
	}
}

// firstRoster has one voter in each of the regions a, b, c and d, and no version.
func firstRoster(t *testing.T) *Roster {
	t.Helper()
	r := &Roster{Name: "coop"}
	for i, region := range []string{"a", "b", "c", "d"} {
		r.put(memberIn(region, byte(i+1)))
	}
	return reread(t, r)
}

func reread(t *testing.T, r *Roster) *Roster {
	t.Helper()
	text, err := r.Marshal()
	require.NoError(t, err)
	r, err = ParseRoster("roster.toml", text)
	require.NoError(t, err)
	return r
}

func halfOf(t *testing.T, m Member) []string {
	t.Helper()
	text, err := m.PublicHalf()
	require.NoError(t, err)
	path := filepath.Join(t.TempDir(), "half.toml")
	require.NoError(t, os.WriteFile(path, text, 0o600))
	return []string{path}
}

func TestNextNamesItsPredecessorAndRenumbersNewKeys(t *testing.T) {
	first := firstRoster(t)
	before := first.Fingerprint()
	next, err := first.Next(Change{FirstSlot: 900, Halves: halfOf(t, memberIn("a", 9)), Remove: []string{"d-1"}})
	require.NoError(t, err)
	next = reread(t, next)

	assert.Equal(t, before, first.Fingerprint())
	assert.Equal(t, before, next.Replaces)
	assert.EqualValues(t, 2, next.Version)
	assert.EqualValues(t, 900, next.FirstSlot)
	assert.Equal(t, []string{"a", "b", "c"}, next.Regions)
	assert.Equal(t, []roster.RelayID{2, 3}, next.Members().AllVoters()[:2])
	assert.Greater(t, next.Relays[0].ID, roster.RelayID(4))
}

func TestAPeerKeyHasOneIDForLife(t *testing.T) {
	next := func(r *Roster, change Change) *Roster {
		made, err := r.Next(change)
		require.NoError(t, err)
		return reread(t, made)
	}
	idOfLast := func(r *Roster) roster.RelayID { return r.Relays[len(r.Relays)-1].ID }
	eve, fay := halfOf(t, memberIn("e", 9)), halfOf(t, memberIn("f", 10))

	first := firstRoster(t)
	id := idOfLast(next(first, Change{Halves: eve}))
	assert.Equal(t, id, idOfLast(next(first, Change{Halves: slices.Concat(fay, eve)})), "in a corrected file (N32)")

	without := next(next(first, Change{Remove: []string{"d-1"}}), Change{})
	again := next(without, Change{Halves: halfOf(t, memberIn("d", 4))})
	assert.EqualValues(t, 4, idOfLast(again), "when it is added again")
	assert.Empty(t, again.Left)

	without.Left[0].ID = id
	assert.Equal(t, id+1, idOfLast(next(without, Change{Halves: eve})), "a leaver had that id")
	first.LastID = id + 7
	assert.Equal(t, id+8, idOfLast(next(first, Change{Halves: eve})), "an earlier release may have used those ids")
}

func TestNextRefusesABadChange(t *testing.T) {
	rekeyed := append(append(halfOf(t, memberIn("a", 7)), halfOf(t, memberIn("b", 8))...), halfOf(t, memberIn("c", 9))...)
	for want, change := range map[string]Change{
		`no relay named "e-1"`: {Remove: []string{"e-1"}},
		`"a" has 0 voters`:     {Demote: []string{"a-1"}},
		"needs 3 to 9":         {Remove: []string{"a-1", "b-1"}},
		"smaller steps":        {Halves: rekeyed},
	} {
		_, err := firstRoster(t).Next(change)
		assert.ErrorContains(t, err, want)
	}
}

func TestNextMayRemoveVotersThatHaveLostTheirSeats(t *testing.T) {
	r := firstRoster(t)
	change := Change{Remove: []string{"a-1", "b-1", "c-1"}, Promote: []string{"a-2", "b-2", "c-2"}}
	for i, name := range change.Promote {
		r.put(Member{Name: name, Region: name[:1], Address: name + ":9063", PeerKey: Key32{9, byte(i)}, SigningKey: PublicKey{9}})
	}
	r = reread(t, r)
	_, err := r.Next(change)
	require.ErrorContains(t, err, "--voting")
	change.Voting = change.Promote
	_, err = r.Next(change)
	require.ErrorContains(t, err, "cannot be the relays that vote now")
	change.Voting = []string{"a-2", "b-2", "c-2", "d-1"}
	next, err := r.Next(change)
	require.NoError(t, err)
	assert.Equal(t, r.Fingerprint(), next.Replaces)
}

func TestAKeyChangedByHandCannotTakeOver(t *testing.T) {
	first := firstRoster(t)
	next, err := first.Next(Change{})
	require.NoError(t, err)
	next.Relays[0].PeerKey = Key32{9}
	assert.ErrorContains(t, next.File().CanReplace(first.File()), "needs a new id")
}

func TestFingerprintCoversOnlyWhatQuorumsDependOn(t *testing.T) {
	r := firstRoster(t)
	before := r.Fingerprint()
	r.Relays[0].Address, r.Relays[0].SigningKey, r.Blocked = "moved:1", PublicKey{9}, []PublicKey{{1}}
	r.Relays[0], r.Relays[1] = r.Relays[1], r.Relays[0]
	r.ReplaceAfter = &tomlfile.Duration{Duration: time.Hour}
	assert.Equal(t, before, r.Fingerprint())
	r.Relays[0].Voter = false
	assert.NotEqual(t, before, r.Fingerprint())
}

func TestANameIsOneNetworkHoweverItsAccentsAreTyped(t *testing.T) {
	const composed, decomposed = "caf\u00e9", "cafe\u0301"
	r := firstRoster(t)
	r.SetName(decomposed, time.Now())
	require.Equal(t, composed, r.Name)
	for _, stored := range []string{composed, decomposed} { // earlier releases kept either
		r.Name = stored
		before := r.Fingerprint()
		for _, typed := range []string{composed, decomposed} {
			r.SetName(typed, time.Now())
			assert.Equal(t, before, r.Fingerprint())
		}
	}
	assert.Equal(t, composed, r.Composed().Name)
}

func TestSuccessionKeysMustAgree(t *testing.T) {
	r := firstRoster(t)
	r.Version = 0
	body, err := toml.Marshal(r)
	require.NoError(t, err)
	for _, line := range []string{"version = 2", "replaces = '00000000000000aa'", "replaces = 'yesterday'", "first_slot = 5", "replace_after = '0s'", "replace_after = 600"} {
		_, err := ParseRoster("roster.toml", fmt.Appendf(nil, "%s\n%s", line, body))
		assert.ErrorContains(t, err, "roster.toml:1", line)
	}
}

func TestANewKeyKeepsItsRelaysLocalAddress(t *testing.T) {
	first := firstRoster(t)
	first.Relays[0].LocalAddress = "10.0.0.1:9063"
	next, err := first.Next(Change{Halves: halfOf(t, memberIn("a", 9))})
	require.NoError(t, err)
	assert.Equal(t, "10.0.0.1:9063", next.Relays[0].LocalAddress)
}

func TestANewFoundingGivesNoFollowerTheSeatOfAVoterWithTheLastCopies(t *testing.T) {
	r, follower := firstRoster(t), memberIn("a", 9)
	follower.Name, follower.Address, follower.Voter = "a-2", "a:2", false
	r.put(follower)
	r = reread(t, r)
	change := Change{Promote: []string{"a-2"}, Demote: []string{"a-1"}}
	_, err := r.Refounded(change, time.Now())
	require.ErrorContains(t, err, "a-1 may have the last copies", "the others may have lost their disks")

	change.Remove, change.Halves = []string{"b-1", "c-1"}, halfOf(t, memberIn("e", 10))
	_, err = r.Refounded(change, time.Now())
	require.ErrorContains(t, err, "a-1 may have the last copies")

	change.Voting = []string{"a-2", "b-1", "c-1", "d-1"}
	_, err = r.Refounded(change, time.Now())
	require.NoError(t, err)
}

func TestANewNetworkStartsAtTheNewestLevel(t *testing.T) {
	var r Roster
	r.Found(time.Now())
	require.Equal(t, level.Newest, r.File().FirstLevel)
	earlier := r
	earlier.FirstLevel = 0
	require.NotEqual(t, r.Fingerprint(), earlier.Fingerprint(), "relays that differ on it must not take their rosters for one")
}

func TestANewFoundingDemotesNoVoterWithTheLastCopiesToKeepARegionOdd(t *testing.T) {
	r := firstRoster(t)
	for i, m := range []Member{memberIn("a", 7), memberIn("a", 8), memberIn("a", 9)} {
		m.Name, m.Address, m.Voter = fmt.Sprint("a-", 2+i), fmt.Sprint("a:", 2+i), i < 2
		r.put(m)
	}
	r = reread(t, r)
	change := Change{Remove: []string{"a-1", "b-1", "c-1"}, Demote: []string{"a-3"}, Halves: halfOf(t, memberIn("e", 10))}
	_, err := r.Refounded(change, time.Now())
	require.ErrorContains(t, err, "a-3 may have the last copies")

	change.Demote, change.Promote = nil, []string{"a-4"}
	_, err = r.Refounded(change, time.Now())
	require.NoError(t, err)
}

func TestANewFoundingGoesByTheSeatsThatTheRelayLastSaw(t *testing.T) {
	r, standIn := firstRoster(t), memberIn("a", 9)
	standIn.Name, standIn.Address, standIn.Voter = "a-2", "a:2", false
	r.put(standIn)
	r = reread(t, r)
	agreed, err := r.WithVoting([]string{"a-2", "b-1", "c-1", "d-1"})
	require.NoError(t, err)
	change := Change{Remove: []string{"b-1", "c-1"}, Halves: halfOf(t, memberIn("e", 10))}
	_, err = r.Refounded(change.SeatedAs(r, agreed), time.Now())
	require.ErrorContains(t, err, "a-2 may have the last copies")
}

func TestANewFoundingKeepsTheLevel(t *testing.T) {
	r := firstRoster(t)
	r.FirstLevel = 0
	for reached, want := range map[level.Level]level.Level{0: level.Oldest, level.Unnamed: level.Oldest, level.Oldest + 1: level.Oldest + 1} {
		next, err := r.Refounded(Change{Reached: reached}, time.Now())
		require.NoError(t, err)
		require.Equal(t, want, next.FirstLevel)
	}
}

package slots

import (
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
)

func (r *relay) keeper(dir string) *Keeper {
	return &Keeper{Recorder: r.Recorder, Dir: dir, Logger: slog.New(slog.DiscardHandler)}
}

func (r *relay) restartOn(dir string) {
	r.restart()
	r.keeper(dir).Load()
}

func sold() *relay {
	r := newRelay()
	r.Reached(key, ours.Rank, "granted", 0)
	r.BidAnswered(key, ours.Rank, nil)
	r.Leading(ours)
	r.HeaderAnswered(from("192.0.2.7", "mev-boost/1.9"), slot, ours.Rank, nil)
	r.getsBlock(ours.Rank.BlockHash, unavailable)
	r.Published(ours, 0, auction.Broadcast, "")
	r.nextBuildsOn(ours.Rank.BlockHash)
	r.Left("gone", slot)
	return r
}

func TestAStoryOutlastsARestart(t *testing.T) {
	r, dir := sold(), filepath.Join(t.TempDir(), "slots")
	before := tell(t, r)
	r.now = network.SlotStart(slot + 2)
	require.NoError(t, os.WriteFile(dir, nil, 0o600))
	r.keeper(dir).save() // in vain
	require.NoError(t, os.Remove(dir))
	r.keeper(dir).save()
	require.Empty(t, r.takeUnsaved())

	r.restartOn(dir)
	r.Leading(ours)
	require.Equal(t, before, tell(t, r))
	require.Equal(t, []string{"gone"}, r.Leavers(slot-1))
}

func TestARecordThatWasSavedDuringItsSlotComesBackPartial(t *testing.T) {
	r, dir := newRelay(), t.TempDir()
	r.serves()
	r.keeper(dir).save()
	r.getsBlock(ours.Rank.BlockHash, unavailable)
	r.restartOn(dir)
	story := tell(t, r)
	require.Equal(t, Unknown, story.Outcome)
	require.Len(t, story.headers(), 1)
}

func TestFormat1IsReadUnlessItIsDamaged(t *testing.T) {
	text, err := os.ReadFile("testdata/format-1.json")
	require.NoError(t, err)
	good := string(text)
	for content, whole := range map[string]bool{
		good: true, good + `"the end of a longer one"}}`: true,
		"": false, good[:len(good)/2]: false,
		strings.Replace(good, "mev-boost", "mev-roost", 1):   false,
		strings.Replace(good, `"format":1`, `"format":2`, 1): false,
	} {
		r, dir := newRelay(), t.TempDir()
		require.NoError(t, os.WriteFile(r.keeper(dir).path(slot), []byte(content), 0o600))
		r.restartOn(dir)
		story := tell(t, r)
		if !whole {
			require.Empty(t, story.Witnesses, content)
			continue
		}
		require.Equal(t, "192.0.2.0/24 mev-boost/1.9", story.headers()[0].item.Caller.String())
		require.Equal(t, &Winner{Bid: bidOf(key, ours.Rank), Signed: true}, story.Winner)
		r.saveAgain(slot)
		r.keeper(dir).save()
		again, err := os.ReadFile(r.keeper(dir).path(slot))
		require.NoError(t, err)
		require.JSONEq(t, good, string(again), "no field is lost")
	}
}

func FuzzRestore(f *testing.F) {
	text, err := os.ReadFile("testdata/format-1.json")
	require.NoError(f, err)
	f.Add(text)
	f.Fuzz(func(t *testing.T, text []byte) {
		if r := newRelay(); r.restore(text) != nil {
			require.Equal(t, tell(t, newRelay()), tell(t, r))
		}
	})
}

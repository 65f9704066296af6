package membership

import (
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/tollgate-relay/tollgate/internal/core/message"
	"github.com/tollgate-relay/tollgate/internal/core/node"
	"github.com/tollgate-relay/tollgate/internal/core/roster"
)

// A roster's past is the earlier rosters that are not yet drained. A relay either has all of them on disk, or knows
// that it may not, and then asks. So a roster that is missing from a traced past is proved to be drained, and the shortest is the newest.

const (
	// searchEvery is how many inquiries there are to each that goes to all members, at a voter that cannot go on.
	searchEvery = 8
	// ignoranceLife is how long a member's word counts that it has not traced the past either.
	ignoranceLife = 10 * time.Second
)

// search is one run's inquiry into a roster's past.
type search struct {
	// stalled counts the inquiries in a row that were made while repair could not go on.
	stalled int
	// ignorant has when each member last said that it has not traced the past.
	ignorant map[roster.RelayID]time.Duration
}

// askAboutPast returns what this relay should ask of whom, if anything.
func (l *Epochs) askAboutPast() (query *message.PastQuery, peers []roster.RelayID) {
	t := l.list[0]
	if !t.decided() || t.node == nil || !t.Untraced && t.Former == nil {
		return nil, nil
	}
	voters := t.Members.AllVoters()
	peers = []roster.RelayID{voters[l.random.IntN(len(voters))]}
	if !l.votesIn(t) || !t.Untraced && !t.awaitsLeaver {
		t.search.stalled = 0
	} else if t.search.stalled++; t.search.stalled%searchEvery == 0 {
		peers = slices.Collect(maps.Keys(t.Keys))
	}
	// What no member knows is lost for good, and the rosters that they do know of are all that is left to ask.
	if t.Untraced && l.votesIn(t) && len(l.unheard(l.now)) == 0 {
		l.setPast(t, t.Former, false)
	}
	return &message.PastQuery{Roster: t.Fingerprint, Former: uint32(len(t.Former)), Untraced: t.Untraced}, peers //nolint:gosec // a few
}

func (l *Epochs) tellPast(query *message.PastQuery) *message.Past {
	t := l.list[0]
	if query == nil || query.Roster != t.Fingerprint || !t.decided() || !query.Untraced && (t.Untraced || len(t.Former) >= int(query.Former)) {
		return nil
	}
	return &message.Past{Roster: t.Fingerprint, Former: t.formerRecords(), Untraced: t.Untraced}
}

func (l *Epochs) hearPast(from roster.RelayID, past *message.Past) {
	t := l.list[0]
	if past == nil || past.Roster != t.Fingerprint || !t.Untraced && (past.Untraced || len(past.Former) >= len(t.Former)) {
		return
	}
	former, err := l.readFormer(past.Former)
	if err != nil {
		return
	}
	if past.Untraced {
		if former = slices.Concat(t.Former, former); t.search.ignorant == nil {
			t.search.ignorant = map[roster.RelayID]time.Duration{}
		}
		t.search.ignorant[from] = l.now.Mono
	}
	l.setPast(t, former, past.Untraced)
}

// unheard returns the members that may have traced the past, unless an operator has given them up.
func (l *Epochs) unheard(now node.Time) []roster.RelayID {
	t := l.list[0]
	gone, _ := t.node.Gone()
	return slices.DeleteFunc(slices.Sorted(maps.Keys(t.Keys)), func(id roster.RelayID) bool {
		at, heard := t.search.ignorant[id]
		return id == l.config.Node.Self || heard && now.Mono-at < ignoranceLife || slices.Contains(gone, id)
	})
}

// searchWaitsFor is unheard, once the wait is long enough that an operator should know.
func (l *Epochs) searchWaitsFor(now node.Time) []roster.RelayID {
	if t := l.list[0]; !t.Untraced || time.Duration(t.search.stalled)*inquiryInterval < strandedAfter {
		return nil
	}
	return l.unheard(now)
}

func (l *Epochs) searchNote(silent []roster.RelayID) string {
	return fmt.Sprintf("earlier voters may have the last copies of bids, and only %s can tell which: start them, "+
		"or if their disks are gone for good, see `tollgate recover --help`", l.list[0].namesOf(silent))
}

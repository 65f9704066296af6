// Package tips decides, from what each voter's beacon nodes have seen, whether a reorg
// has abandoned an auction's parent, and which payload attributes a parent is served with.
package tips

import (
	"math"
	"slices"
	"time"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/core/freshness"
	"github.com/tollgate-relay/tollgate/internal/core/roster"
)

// Standing is what is known of an auction's parent.
type Standing uint8

const (
	// Live means that no quorum can have seen the parent leave the chain.
	Live Standing = iota
	// Disputed means that feeds disagree, and too few regions can be heard to
	// rule out that a quorum has seen a reorg, or announces other attributes.
	Disputed
	// Unvouched means that no beacon node within earshot has the parent on its chain.
	Unvouched
	// Abandoned means that this relay's feed or a quorum has seen a reorg.
	Abandoned
)

// runGap is more versions than a run can have used since its last checkpoint.
const runGap = 1 << 20

// Table holds the latest tip of every voter, and this relay's own.
type Table struct {
	roster *roster.Roster
	self   roster.RelayID
	oldest auction.Slot
	// heard is what this relay's feed says now. Own adds what was said before, in this run or an earlier one.
	heard, own Tip
	// speaks is set once own may replace what the peers remember of this voter.
	speaks bool
	// announced has, once each, the auctions that any feed announces, and doubted the bare keys of those that any doubts.
	announced, doubted []auction.Key
	// apart has the auctions that feeds hold on a root which shares its parent hash with another on the chain.
	apart []rooted
	// left has the bare keys of those that any has abandoned, or has another block in place of.
	left []auction.Key
	// revived are the auctions that this relay's feed has abandoned, and then found on the chain again or only doubted.
	revived []auction.Key
	tips    []Tip // in the order of roster.AllVoters
	// asOf has, in the same order, an instant at which each voter had no later tip.
	asOf []time.Duration
	// tallies are of the auctions asked about since a tip last changed.
	tallies []tally
}

// NewTable returns a table in which no parent is abandoned.
func NewTable(r *roster.Roster, self roster.RelayID) *Table {
	return &Table{
		roster: r, self: self, heard: Tip{Voter: self, Missed: math.MaxUint64},
		tips: make([]Tip, len(r.AllVoters())), asOf: slices.Repeat([]time.Duration{freshness.Never}, len(r.AllVoters())),
	}
}

func (t *Table) tipOf(voter roster.RelayID) *Tip {
	if i, ok := slices.BinarySearch(t.roster.AllVoters(), voter); ok {
		return &t.tips[i]
	}
	return nil
}

// Observe takes in a new view from this relay's own feed. It returns this voter's tip if a reorg has changed it.
func (t *Table) Observe(view auction.FeedView, wall time.Duration) (reorged *Tip) {
	before := t.own
	t.heard.Missed, t.heard.Words = view.Missed, view.Words
	t.reviseOwn(wall, false)
	t.settle(wall)
	turned := func(w auction.Word) bool { return before.doubts(w.Key) != t.own.doubts(w.Key) }
	if tip := t.tipOf(t.self); tip != nil && t.speaks && slices.ContainsFunc(t.own.Words, turned) {
		return new(*tip)
	}
	return nil
}

// Speak lets this voter's tip out, with the slot that it has on sale. Call it only once the voter
// has its checkpoint, or has heard from its peers: a tip replaces what earlier runs have said.
func (t *Table) Speak(onSale auction.Slot, wall time.Duration) {
	if !t.speaks || onSale != t.heard.OnSale {
		t.speaks, t.heard.OnSale = true, onSale
		t.reviseOwn(wall, true)
	}
}

// SetPartial says whether this voter may lack notices that it once stored.
func (t *Table) SetPartial(partial bool, wall time.Duration) {
	if partial != t.heard.Partial {
		t.heard.Partial = partial
		t.reviseOwn(wall, true)
	}
}

// IsPartial reports what a voter last said of that.
func (t *Table) IsPartial(voter roster.RelayID) bool {
	if voter == t.self {
		return t.heard.Partial
	}
	return t.tipOf(voter).Partial
}

// Merge takes in a tip from a peer or a checkpoint, and reports whether it was news.
func (t *Table) Merge(tip Tip, wall time.Duration) bool {
	held := t.tipOf(tip.Voter)
	if held == nil || tip.Version <= held.Version {
		return false
	}
	tip.remember(held, t.oldest)
	*held = tip
	if tip.Voter == t.self {
		t.own.Words, t.own.Version = revise(tip.Words, t.own.Words, t.oldest), tip.Version+runGap
		t.heard.Backed, t.own.Corrected = union(t.heard.Backed, tip.Backed), union(t.own.Corrected, tip.Corrected)
		t.reviseOwn(wall, true)
	}
	t.index()
	t.settle(wall)
	return true
}

func (t *Table) reviseOwn(wall time.Duration, force bool) {
	own := t.heard
	own.Words = revise(t.own.Words, t.heard.Words, t.oldest)
	own.Corrected = t.own.correctedBy(own.Words, t.oldest)
	if !force && own.Missed == t.own.Missed && slices.Equal(own.Words, t.own.Words) {
		return
	}
	for _, w := range t.own.Words {
		if w.Stance.IsAbandoned() {
			t.revived = append(t.revived, w.Key)
		}
	}
	t.revived = slices.DeleteFunc(t.revived, func(key auction.Key) bool {
		stance := own.on(key).Stance
		return !stance.IsOnChain() && stance != auction.Doubtful // several nodes come back one by one
	})
	// The clock only keeps a voter that has lost its memory from reusing a version.
	own.Version = max(t.own.Version+1, wall.Microseconds())
	t.own = own
	if tip := t.tipOf(t.self); tip != nil && t.speaks {
		*tip = own
	}
	t.index()
}

func (t *Table) index() {
	t.announced, t.doubted, t.left, t.apart = t.announced[:0], t.doubted[:0], t.left[:0], t.apart[:0]
	t.tallies = t.tallies[:0]
	var tried []rooted
	note := func(words []auction.Word) {
		tried = t.indexRoots(words, tried)
		for _, w := range words {
			if isLive(w) && !slices.Contains(t.announced, w.Key) {
				t.announced = append(t.announced, w.Key)
			}
			if w.Stance >= auction.Doubtful && !slices.Contains(t.doubted, w.Key.Bare()) {
				t.doubted = append(t.doubted, w.Key.Bare())
			}
			if (w.Elsewhere || w.Stance.IsAbandoned()) && !slices.Contains(t.left, w.Key.Bare()) {
				t.left = append(t.left, w.Key.Bare())
			}
		}
	}
	note(t.own.Words)
	for i := range t.tips {
		note(t.tips[i].Words)
	}
}

// Forget stops keeping what was said of the slots before oldest.
func (t *Table) Forget(oldest auction.Slot) { t.oldest = oldest }

// Versions describes the table to a peer.
func (t *Table) Versions() []int64 {
	versions := make([]int64, len(t.tips))
	for i, tip := range t.tips {
		versions[i] = tip.Version
	}
	return versions
}

// NewerThan returns the tips that a peer with the given versions lacks.
func (t *Table) NewerThan(versions []int64) (newer []Tip) {
	for i, tip := range t.tips {
		if i >= len(versions) || tip.Version > versions[i] {
			newer = append(newer, tip)
		}
	}
	return newer
}

// any reports whether this relay's tip or some voter's meets a condition.
func (t *Table) any(meets func(*Tip) bool) bool {
	for i := range t.tips {
		if meets(&t.tips[i]) {
			return true
		}
	}
	return meets(&t.own)
}

func (t *Table) quorum(meets func(*Tip) bool) bool {
	return t.roster.IsQuorum(func(voter roster.RelayID) bool { return meets(t.tipOf(voter)) })
}

// Judge says how an auction's parent stands. One that nobody doubts is Live, whether or not anybody vouches for it.
func (t *Table) Judge(key auction.Key, fresh Fresh) Standing {
	if !slices.Contains(t.doubted, key.Bare()) || !t.tallyOf(key).doubted {
		return Live
	}
	if t.heard.abandons(key) || t.tallyOf(key).abandoned {
		return Abandoned
	}
	// A voter that was not listening counts as having seen what another has, until its own node says otherwise.
	payload := t.any(func(tip *Tip) bool { return tip.onParent(key, doubtsPayload) })
	mayHaveSeen := func(tip *Tip) bool { return tip.doubts(key) || tip.mayHaveMissed(key, payload) }
	// No node can be asked whether a payload was withheld, so all who listened have the last word.
	says := func(stance auction.Stance) bool {
		return t.any(func(tip *Tip) bool { return tip.on(key).Stance == stance })
	}
	if says(auction.Withheld) && !says(auction.OnChain) && t.quorum(mayHaveSeen) {
		return Abandoned
	}
	if !fresh.Since(t.VouchedAt(key)) {
		return Unvouched
	}
	if t.mayBeQuorum(mayHaveSeen, fresh) || mayHaveSeen(&t.own) {
		return Disputed
	}
	return Live
}

// mayBeQuorum reports whether a quorum's tips may meet a condition. A fresh region with
// no witness has no majority of them. In any other, a voter that is silent may be one.
func (t *Table) mayBeQuorum(meets func(*Tip) bool, fresh Fresh) bool {
	witness := func(voter roster.RelayID) bool { return meets(t.tipOf(voter)) }
	return t.roster.MostRegions(func(region roster.Region) bool {
		return (t.roster.Count(region, witness) > 0 || !fresh.Since(fresh.Region(region))) &&
			t.roster.MostVoters(region, func(voter roster.RelayID) bool { return witness(voter) || !fresh.Since(t.HeardAt(voter)) })
	})
}

// Announces reports whether this relay's own feed has an auction live.
func (t *Table) Announces(key auction.Key) bool { return t.announcing(key)(&t.own) }

// Abandons reports whether this relay's own feed says now that an auction's parent has gone.
func (t *Table) Abandons(key auction.Key) bool { return t.heard.abandons(key) }

// Missed reports whether this relay may have missed events about an auction, and its feed's word since, if it has one.
func (t *Table) Missed(key auction.Key) (missed bool, since auction.Word) {
	if key.Slot > t.heard.Missed {
		return false, since
	}
	return true, t.heard.on(key)
}

// Revived reports whether this relay's own feed has seen an auction's parent leave the chain and come back,
// or has found it there on connecting, which may be later news than the tips from before a restart.
func (t *Table) Revived(key auction.Key) bool {
	_, since := t.Missed(key)
	return slices.Contains(t.revived, key) && t.own.on(key).Stance.IsOnChain() || since.Stance == auction.OnChain && !since.Announced
}

// QuorumAnnounces reports whether a quorum's feeds have an auction live.
func (t *Table) QuorumAnnounces(key auction.Key) bool { return t.tallyOf(key).announced }

// quorumIsOn adds that they have announced its parent hash on no other root since.
func (t *Table) quorumIsOn(key auction.Key) bool { return t.tallyOf(key).latest }

// Overruled reports whether a quorum's feeds announce other attributes for an auction's
// slot and parent. If some feed doubts those, a reorg is likelier than a fault.
func (t *Table) Overruled(key auction.Key) bool {
	rivals := t.announced
	if root := t.apartOn(key); root != (auction.Hash{}) {
		rivals = t.OnRoot(key, root)
	}
	for _, rival := range rivals {
		if rival != key && rival.Bare() == key.Bare() && t.QuorumAnnounces(rival) && !t.QuorumAnnounces(key) {
			return !t.any(func(tip *Tip) bool { return tip.doubts(rival) })
		}
	}
	return false
}

// Dissents reports whether this relay's own feed has abandoned an auction that a quorum's feeds have live.
func (t *Table) Dissents(key auction.Key) bool {
	return t.heard.abandons(key) && t.QuorumAnnounces(key)
}

// Mentions reports whether any feed announces an auction, or has seen it abandoned.
func (t *Table) Mentions(key auction.Key) bool {
	return t.any(func(tip *Tip) bool { return tip.holds(key) || tip.on(key).Stance.IsAbandoned() })
}

// AnyAnnounced reports whether some auction that a feed has live meets a condition.
func (t *Table) AnyAnnounced(meets func(auction.Key) bool) bool {
	return slices.ContainsFunc(t.announced, meets)
}

// AppendAnnounced adds to a set of keys those that any feed announces for a slot and parent.
func (t *Table) AppendAnnounced(keys []auction.Key, bare auction.Key) []auction.Key {
	for _, key := range t.announced {
		if key.Bare() == bare && !slices.Contains(keys, key) {
			keys = append(keys, key)
		}
	}
	return keys
}

// Choose picks the one to serve of some auctions that differ only in their attributes.
// If they are disputed, the choice is only the likeliest.
func (t *Table) Choose(rivals []auction.Key, fresh Fresh) (auction.Key, Standing) {
	if len(rivals) == 1 {
		return rivals[0], t.Judge(rivals[0], fresh)
	}
	live := slices.DeleteFunc(slices.Clone(rivals), func(key auction.Key) bool { return t.Judge(key, fresh) == Abandoned })
	if len(live) == 0 {
		return t.likeliestBack(rivals, fresh), Abandoned
	}
	favoured := t.favoured(rivals)
	if len(favoured) == 0 {
		favoured = live
	}
	if len(favoured) == 1 && slices.Contains(live, favoured[0]) {
		return favoured[0], t.Judge(favoured[0], fresh)
	}
	return live[max(0, slices.IndexFunc(live, t.Announces))], Disputed
}

// likeliestBack returns the abandoned auction for which a refusal is least sure. An unread bid may be meant for any of them.
func (t *Table) likeliestBack(rivals []auction.Key, fresh Fresh) auction.Key {
	unwitnessed := func(key auction.Key) bool { return !t.IsStillGone(key, fresh) }
	for _, mayBeBack := range []func(auction.Key) bool{t.QuorumAnnounces, t.Revived, unwitnessed} {
		if at := slices.IndexFunc(rivals, mayBeBack); at >= 0 {
			return rivals[at]
		}
	}
	return rivals[0]
}

// favoured returns the auction that a quorum announces, or else all that any feed does.
func (t *Table) favoured(rivals []auction.Key) (announced []auction.Key) {
	for _, key := range rivals {
		if t.quorumIsOn(key) {
			return []auction.Key{key}
		}
		if slices.Contains(t.announced, key) {
			announced = append(announced, key)
		}
	}
	return announced
}

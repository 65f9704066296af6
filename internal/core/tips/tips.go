// Package tips decides, from what each voter's beacon nodes have seen, whether a reorg
// has abandoned an auction's parent, and which payload attributes a parent is served with.
package tips

import (
	"slices"
	"time"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/core/roster"
)

// Tip is one voter's view of the chain. The higher version wins a merge.
type Tip struct {
	Voter     roster.RelayID
	Version   int64
	Abandoned []auction.Key
	// Announced has the live auctions in the voter's feed.
	Announced []auction.Key
}

func (t *Tip) abandons(key auction.Key) bool  { return slices.Contains(t.Abandoned, key) }
func (t *Tip) announces(key auction.Key) bool { return slices.Contains(t.Announced, key) }

// Standing is what is known of an auction's parent.
type Standing uint8

const (
	// Live means that no quorum can have seen the parent leave the chain.
	Live Standing = iota
	// Disputed means that feeds disagree, and too few regions can be heard to
	// rule out that a quorum has seen a reorg, or announces other attributes.
	Disputed
	// Abandoned means that this relay's feed or a quorum has seen a reorg.
	Abandoned
)

// Table holds the latest tip of every voter, and this relay's own.
type Table struct {
	roster *roster.Roster
	self   roster.RelayID
	feed   auction.FeedView
	// inherited is what this voter held abandoned before it restarted. It stands
	// until the feed, which may be down, says that a parent is on the chain.
	inherited []auction.Key
	own       Tip
	// announced has, once each, the auctions that any feed announces.
	announced []auction.Key
	// revived are the auctions that this relay's feed has abandoned and then announced again.
	revived []auction.Key
	tips    []Tip // in the order of roster.AllVoters
}

// NewTable returns a table in which no parent is abandoned.
func NewTable(r *roster.Roster, self roster.RelayID) *Table {
	return &Table{roster: r, self: self, tips: make([]Tip, len(r.AllVoters()))}
}

func (t *Table) tipOf(voter roster.RelayID) *Tip {
	if i, ok := slices.BinarySearch(t.roster.AllVoters(), voter); ok {
		return &t.tips[i]
	}
	return nil
}

// Observe takes in a new view from this relay's own feed. It returns this voter's tip if a reorg has changed it.
func (t *Table) Observe(view auction.FeedView, wall time.Duration) (reorged *Tip) {
	before := t.own.Abandoned
	t.feed = view
	t.reviseOwn(wall, false)
	if tip := t.tipOf(t.self); tip != nil && !slices.Equal(before, tip.Abandoned) {
		return new(*tip)
	}
	return nil
}

// Merge takes in a tip from a peer and reports whether it was news.
func (t *Table) Merge(tip Tip, wall time.Duration) bool {
	held := t.tipOf(tip.Voter)
	if held == nil || tip.Version <= held.Version {
		return false
	}
	*held = tip
	defer t.index()
	if tip.Voter == t.self {
		t.inherited = slices.Clone(tip.Abandoned)
		t.reviseOwn(wall, true)
	}
	return true
}

func (t *Table) reviseOwn(wall time.Duration, force bool) {
	t.inherited = slices.DeleteFunc(t.inherited, func(key auction.Key) bool {
		return slices.Contains(t.feed.OnChain, key) || slices.ContainsFunc(t.feed.Openings, func(o auction.Opening) bool { return o.Key == key })
	})
	own := Tip{Voter: t.self, Abandoned: slices.Clone(t.feed.Abandoned)}
	for _, key := range t.inherited {
		if !own.abandons(key) {
			own.Abandoned = append(own.Abandoned, key)
		}
	}
	for _, opening := range t.feed.Openings {
		if !own.abandons(opening.Key) {
			own.Announced = append(own.Announced, opening.Key)
		}
	}
	if !force && slices.Equal(own.Abandoned, t.own.Abandoned) && slices.Equal(own.Announced, t.own.Announced) {
		return
	}
	t.revived = slices.DeleteFunc(slices.Concat(t.revived, t.own.Abandoned), func(key auction.Key) bool { return !own.announces(key) })
	t.own = own
	defer t.index()
	if tip := t.tipOf(t.self); tip != nil {
		// The clock only keeps a restarted voter from reusing a version.
		own.Version = max(tip.Version+1, wall.Microseconds())
		*tip = own
	}
}

func (t *Table) index() {
	t.announced = append(t.announced[:0], t.own.Announced...)
	for _, tip := range t.tips {
		for _, key := range tip.Announced {
			if !slices.Contains(t.announced, key) {
				t.announced = append(t.announced, key)
			}
		}
	}
}

// Forget drops what was inherited about the slots before oldest.
func (t *Table) Forget(oldest auction.Slot) {
	t.inherited = slices.DeleteFunc(t.inherited, func(key auction.Key) bool { return key.Slot < oldest })
}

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

// Judge says how an auction's parent stands, given which regions' tips are fresh.
func (t *Table) Judge(key auction.Key, fresh func(roster.Region) bool) Standing {
	if slices.Contains(t.feed.Abandoned, key) {
		return Abandoned
	}
	if !slices.ContainsFunc(t.tips, func(tip Tip) bool { return tip.abandons(key) }) {
		return Live
	}
	sawReorg := func(voter roster.RelayID) bool { return t.tipOf(voter).abandons(key) }
	if t.roster.IsQuorum(sawReorg) {
		return Abandoned
	}
	// Freshness vouches for most of a region's voters, not all. So one witness
	// may stand for a majority, and a silent region for anything.
	mayHaveSeen := func(region roster.Region) bool { return !fresh(region) || t.roster.Count(region, sawReorg) > 0 }
	// What this voter inherited may have been undone while it was down.
	if t.roster.MostRegions(mayHaveSeen) || t.own.abandons(key) {
		return Disputed
	}
	return Live
}

// Announces reports whether this relay's own feed has an auction live.
func (t *Table) Announces(key auction.Key) bool { return t.own.announces(key) }

// Revived reports whether this relay's own feed has seen an auction's parent leave the chain and come back,
// or has found it there on connecting, which may be later news than the tips from before a restart.
func (t *Table) Revived(key auction.Key) bool {
	return slices.Contains(t.revived, key) || slices.Contains(t.feed.OnChain, key)
}

// QuorumAnnounces reports whether a quorum's feeds have an auction live.
func (t *Table) QuorumAnnounces(key auction.Key) bool {
	return t.roster.IsQuorum(func(voter roster.RelayID) bool { return t.tipOf(voter).announces(key) })
}

// Mentions reports whether any feed has an auction, live or abandoned.
func (t *Table) Mentions(key auction.Key) bool {
	return slices.Contains(t.announced, key) || t.own.abandons(key) || slices.ContainsFunc(t.tips, func(tip Tip) bool { return tip.abandons(key) })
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
func (t *Table) Choose(rivals []auction.Key, fresh func(roster.Region) bool) (auction.Key, Standing) {
	if len(rivals) == 1 {
		return rivals[0], t.Judge(rivals[0], fresh)
	}
	live := slices.DeleteFunc(slices.Clone(rivals), func(key auction.Key) bool { return t.Judge(key, fresh) == Abandoned })
	if len(live) == 0 {
		return rivals[0], Abandoned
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

// favoured returns the auction that a quorum announces, or else all that any feed does.
func (t *Table) favoured(rivals []auction.Key) (announced []auction.Key) {
	for _, key := range rivals {
		if t.QuorumAnnounces(key) {
			return []auction.Key{key}
		}
		if slices.Contains(t.announced, key) {
			announced = append(announced, key)
		}
	}
	return announced
}

package visibility

import (
	"cmp"
	"slices"
	"time"

	"github.com/tollgate-relay/tollgate/internal/core/message"
	"github.com/tollgate-relay/tollgate/internal/core/roster"
	"github.com/tollgate-relay/tollgate/internal/core/window"
)

// A region's words lead the clock by their way to the farthest region that counts on them, so a relay has proof of a moment
// as it comes. A date leaves time for its news to reach each region before that speaks for it, so voters seldom differ.

const (
	// Beat is how often words are pushed while proposers may ask.
	Beat = 10 * time.Millisecond
	// earlyBeat allows for a timer that was set for a beat before network time was slewed.
	earlyBeat = Beat / 20
	// hop allows for a message's way within a region.
	hop = 2 * time.Millisecond
	// wordPad is how much longer a word lasts than its way takes. A whole beat would save the farthest relay 1 ms, and cost each bid 4.
	wordPad = Beat/2 + hop
	// maxJitter is the most that a date allows for. More is a queue, and would only delay every bid.
	maxJitter = 25 * time.Millisecond
	// longestLead leaves room for rounding.
	longestLead = (maxLead - 1) * time.Millisecond
	// maxDate is the furthest ahead that a relay with a right clock dates a bid.
	maxDate = 2 * maxLead
)

// plan is what the links call for, among the regions that can be part of a quorum.
type plan struct {
	until time.Duration
	// slow are the live regions that can hold a bid only with a slow disk.
	live, slow roster.Regions
	// listeners count on this region's words, and it counts on those of speakers.
	listeners, speakers roster.Regions
	// lead is the one that this region uses. pad is wordPad, or less over short links.
	lead, pad time.Duration
	// ways has how long news from here may take to each region, and leads the most that each may use.
	ways, leads [roster.MaxRegions]time.Duration
}

func (t *Table) planned() *plan {
	if h := t.host; t.plan.live == 0 || h.Now >= t.plan.until {
		slow := t.plan.slow
		if t.plan = t.makePlan(); t.plan.slow&^slow != 0 {
			t.untriedUntil = h.Now + tryingDisks
		}
	}
	return &t.plan
}

func (t *Table) makePlan() plan {
	h := t.host
	p := plan{until: h.Now + 2*Beat, live: t.live()}
	// A central region hears of bids sooner, so its words can lead by more.
	var remoteness, farthest [roster.MaxRegions]time.Duration
	for speaker := range p.live.All {
		for other := range p.live.All {
			remoteness[speaker] += h.Peers.OneWay(other, speaker) / time.Duration(p.live.Len())
		}
	}
	for listener := range p.live.All {
		speakers := slices.Collect(p.live.Without(listener).All)
		cost := func(speaker roster.Region) time.Duration {
			return remoteness[speaker] + h.Peers.OneWay(speaker, listener)
		}
		slices.SortStableFunc(speakers, func(a, b roster.Region) int { return cmp.Compare(cost(a), cost(b)) })
		for i, speaker := range speakers {
			// Those that tie all speak. Jitter would otherwise have each voter choose differently, and anew at each plan.
			if needed := h.Roster.Majority() - 1; i >= needed && cost(speaker)-cost(speakers[needed-1]) >= hop {
				break
			}
			if farthest[speaker] = max(farthest[speaker], h.Peers.OneWay(speaker, listener)); speaker == h.Self.Region {
				p.listeners = p.listeners.With(listener)
			} else if listener == h.Self.Region {
				p.speakers = p.speakers.With(speaker)
			}
		}
	}
	// Over short links a relay that waits fetches that at once.
	p.pad = min(wordPad, slices.Max(farthest[:]))
	cuts := slices.ContainsFunc(t.window.Auctions(), func(a *window.Auction) bool { return a.Lanes().Any() })
	for region := range p.live.All {
		if t.hasHolders(region, message.Holds) && !t.hasHolders(region, message.Holds|message.PromptDisk) {
			p.slow = p.slow.With(region)
		}
		margin := min(max(h.Peers.Jitter(region), hop), maxJitter, 4*p.pad)
		p.ways[region], p.leads[region] = h.Peers.OneWay(h.Self.Region, region)+margin, min(farthest[region]+p.pad, longestLead)
		// No cut is stamped further ahead than the longest lead, however long its way. It must still come before its moment is spoken for.
		for other := range p.live.All {
			if cuts {
				p.leads[region] = min(p.leads[region], max(longestLead-h.Peers.OneWay(other, region)-2*hop, p.pad))
			}
		}
	}
	p.lead = min(p.leads[h.Self.Region], 2*h.Peers.Reach(h.Now)) // one that hears nobody has no use for a lead
	return p
}

func (t *Table) hasHolders(region roster.Region, able message.Abilities) bool {
	h := t.host
	return len(h.Peers.AbleVoters(region, 0, able, h.Now)) >= h.Roster.Copies(region)
}

// leadAt returns how much of a lead is used at a network time. Words move on only at the beats at which they
// are pushed, so news has until the next of those.
func (p *plan) leadAt(lead, networkTime time.Duration) time.Duration {
	return max(lead+earlyBeat-sinceBeat(networkTime+earlyBeat), min(lead, p.pad))
}

// sinceBeat returns how long before a network time the last beat was.
func sinceBeat(networkTime time.Duration) time.Duration { return (networkTime%Beat + Beat) % Beat }

// UntilBeat returns how long it is to the beat after the one whose words are given at a network time.
func UntilBeat(networkTime time.Duration) time.Duration {
	return Beat + earlyBeat - sinceBeat(networkTime+earlyBeat)
}

// notice returns how far ahead news must be dated if it leaves now.
func (t *Table) notice() (notice time.Duration) {
	p := t.planned()
	for region := range p.live.All {
		notice = max(notice, p.ways[region]+p.leadAt(p.leads[region], t.host.NetworkTime+p.ways[region]))
	}
	return notice
}

// LongestNotice returns that for news which arrives just after a beat.
func (t *Table) LongestNotice() (longest time.Duration) {
	p := t.planned()
	for region := range p.live.All {
		longest = max(longest, p.ways[region]+p.leads[region])
	}
	return longest
}

func (t *Table) live() (live roster.Regions) {
	h := t.host
	heard := h.Peers.Live(h.Now)
	for region := range heard.All {
		if len(h.Peers.VotersUp(region, h.Now)) >= h.Roster.Copies(region) {
			live = live.With(region)
		}
	}
	if live.Len() < h.Roster.Majority() {
		return heard
	}
	return live
}

// Listeners returns the other regions that count on this one's words.
func (t *Table) Listeners() roster.Regions { return t.planned().listeners }

// Date dates a bid that this relay has found valid, and whose receipts from some regions should be everywhere after a wait.
func (t *Table) Date(to roster.Regions, wait time.Duration) message.Date {
	return message.Date{At: min(t.after(max(wait, t.notice()))+1, t.now()+maxDate), Entry: t.host.Self.ID, To: to}
}

// CutStamp returns the time from which a cut that is issued now counts.
func (t *Table) CutStamp() time.Duration {
	return min(t.Date(0, 0).At.Time(), LatestStamp(t.host.NetworkTime))
}

// LatestStamp returns the latest that a step which is stored at a network time becomes visible.
func LatestStamp(networkTime time.Duration) time.Duration {
	return (message.MilliOf(networkTime) + maxLead).Time()
}

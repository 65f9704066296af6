package visibility

import (
	"cmp"
	"slices"
	"time"

	"github.com/tollgate-relay/tollgate/internal/core/message"
	"github.com/tollgate-relay/tollgate/internal/core/roster"
)

// A region's words lead the clock by their way to the farthest region that counts on them, so a relay has proof of a moment
// as it comes. A date leaves time for its news to reach each region before that speaks for it, so voters seldom differ.

const (
	// Beat is how often words are pushed while proposers may ask.
	Beat = 10 * time.Millisecond
	// hop allows for a message's way within a region.
	hop = 2 * time.Millisecond
	// wordPad is how much longer a word lasts than its way takes. A whole beat would save the farthest relay 1 ms, and cost each bid 4.
	wordPad = Beat/2 + hop
	// maxJitter is the most that a date allows for. More is a queue, and would only delay every bid.
	maxJitter = 25 * time.Millisecond
	// maxDate is the furthest ahead that a relay with a right clock dates a bid.
	maxDate = 2 * maxLead
)

// plan is what the links call for, among the regions that can be part of a quorum.
type plan struct {
	until time.Duration
	live  roster.Regions
	// listeners count on this region's words.
	listeners roster.Regions
	// lead is this region's, and longestLead any region's.
	lead, longestLead time.Duration
	// notice is how far ahead news from this region must be dated.
	notice time.Duration
}

func (t *Table) planned() *plan {
	if h := t.host; t.plan.live == 0 || h.Now >= t.plan.until {
		t.plan = t.makePlan()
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
		slices.SortStableFunc(speakers, func(a, b roster.Region) int {
			return cmp.Compare(remoteness[a]+h.Peers.OneWay(a, listener), remoteness[b]+h.Peers.OneWay(b, listener))
		})
		for _, speaker := range speakers[:h.Roster.Majority()-1] {
			if farthest[speaker] = max(farthest[speaker], h.Peers.OneWay(speaker, listener)); speaker == h.Self.Region {
				p.listeners = p.listeners.With(listener)
			}
		}
	}
	// Over short links a relay that waits fetches that at once.
	pad := min(wordPad, slices.Max(farthest[:]))
	leadOf := func(region roster.Region) time.Duration {
		return min(farthest[region]+pad, (maxLead-1)*time.Millisecond)
	}
	p.lead = min(leadOf(h.Self.Region), 2*h.Peers.Reach(h.Now)) // one that hears nobody has no use for a lead
	for region := range p.live.All {
		p.longestLead = max(p.longestLead, leadOf(region))
		margin := min(max(h.Peers.Jitter(region), hop), maxJitter, 4*pad)
		p.notice = max(p.notice, h.Peers.OneWay(h.Self.Region, region)+leadOf(region)+margin)
	}
	return p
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
	return message.Date{At: min(t.after(max(wait, t.planned().notice))+1, t.now()+maxDate), Entry: t.host.Self.ID, To: to}
}

// CutStamp returns the time from which a cut that is issued now counts.
func (t *Table) CutStamp() time.Duration {
	return min(t.Date(0, 0).At.Time(), LatestStamp(t.host.NetworkTime))
}

// LatestStamp returns the latest that a step which is stored at a network time becomes visible.
func LatestStamp(networkTime time.Duration) time.Duration {
	return (message.MilliOf(networkTime) + maxLead).Time()
}

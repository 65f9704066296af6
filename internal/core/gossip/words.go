package gossip

import (
	"slices"
	"time"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/core/host"
	"github.com/tollgate-relay/tollgate/internal/core/message"
	"github.com/tollgate-relay/tollgate/internal/core/roster"
	"github.com/tollgate-relay/tollgate/internal/core/visibility"
)

// Every reply has the voters' words, but they come too seldom for a proposer. So while one may ask they are pushed too. At each
// beat a region's voters hand theirs to one of them in turn. It tells the regions that count on them, and at every other beat all.
// At other times they do so once after each new echo, for the stream of top bids.

const (
	wordBeat = visibility.Beat
	// gathering is how long the one whose turn it is waits for most of its neighbours' words.
	gathering = 3 * time.Millisecond
	// Words are pushed from this part of a slot before its start until it is sold, and for askedFor after a request that has had to wait.
	askedBefore, askedFor = 10, 2 * time.Second
)

// speaking is a voter's part in that.
type speaking struct {
	beating                  bool
	nextBeat, tellAt, toldAt time.Duration
	// heardBy is when other regions' words should have begun to come.
	heardBy time.Duration
	// gathered counts the words that it has been handed since it last told, when most reached toldUntil.
	gathered  int
	toldUntil message.Milli
	// lookedUntil is how far its own word went at the last tick, and soughtAt when it last pulled for a top bid.
	lookedUntil message.Milli
	soughtAt    time.Duration
	// tries is how often it may yet hand over an echo that its region has not been heard to pass on.
	tries int
	// askedUntil is the network time until which some request keeps words coming.
	askedUntil message.Milli
}

// Asked reports whether proposers may be asking for headers.
func (g *Gossip) Asked() bool { return g.voter != nil && g.voter.asked() }

func (v *voter) asked() bool {
	h := v.host
	left := v.askedUntil.Time() - h.NetworkTime
	return left > 0 && left <= 2*askedFor || v.selling()
}

// noteRequest keeps words coming for a request that waits. While a slot is on sale they come anyway, and should end soon after it is sold.
func (v *voter) noteRequest() {
	span := askedFor
	if v.selling() {
		span = MaxStaleness
	}
	v.keepPushing(message.MilliOf(v.host.NetworkTime + span))
}

func (v *voter) selling() bool {
	for _, a := range v.window.Auctions() {
		if len(a.Records) > 0 && v.sells(a.Key.Slot) && !v.parts.Sold(a.Key) {
			return true
		}
	}
	return false
}

func (v *voter) sells(slot auction.Slot) bool {
	h := v.host
	since := h.NetworkTime - h.SlotStart(slot)
	return since <= h.Deadlines(slot).Header && h.Due(h.Now-since-h.SlotDuration/askedBefore)
}

// keepPushing has words pushed until a time, unless only a wrong clock explains that.
func (v *voter) keepPushing(until message.Milli) {
	h := v.host
	latest := message.MilliOf(h.NetworkTime + 2*askedFor)
	if until > latest || until.Time() <= h.NetworkTime || until <= v.askedUntil && v.askedUntil <= latest {
		return
	}
	if v.askedUntil = until; !v.beating && v.pushesHelp() {
		h.WakeAt(h.Now)
	}
}

// pushesHelp is false over short links, where a relay that waits can fetch the words itself, and on full cores, where they would delay the burst.
func (v *voter) pushesHelp() bool {
	h := v.host
	return h.Peers.Reach(h.Now) > shortestRound/2 && !h.Peers.ShortOfCPU(h.Now)
}

func (v *voter) pushWords() {
	h := v.host
	was, freed := v.beating, v.Visibility.Freed()
	echoed, until := v.Visibility.Echoes(v.lookedUntil)
	v.lookedUntil = until
	switch v.beating = v.asked() && v.pushesHelp(); {
	case !v.beating:
		v.Visibility.Beating(host.Forever)
		v.pushEcho(echoed)
	case !was:
		v.Visibility.Beating(h.Now)
		v.heardBy = h.Now + h.Peers.MajorityRoundTrip(h.Now)
		fallthrough
	case h.Due(v.nextBeat) || freed:
		v.handOver()
		v.nextBeat = h.After(visibility.UntilBeat(h.NetworkTime))
	}
	if h.Due(v.tellAt) {
		v.tell()
	}
}

func (v *voter) turn() int { return int((v.host.NetworkTime + wordBeat/4).Abs() / wordBeat) }

func (v *voter) handOver() {
	h := v.host
	up := h.Peers.QuickVoters(h.Self.Region, h.Now)
	if len(up) == 0 || len(up) == 1 && up[0] == h.Self.ID {
		v.tellAt = h.Now
		return
	}
	h.Send(host.Direct(up[v.turn()%len(up)]), v.said(true))
}

func (v *voter) said(passOn bool) *message.Said {
	return &message.Said{Words: v.Visibility.Tell(v.Visibility.Words().Region(v.host.Self.Region)), PassOn: passOn, AskedUntil: v.askedUntil}
}

// OnSaid merges words that a voter has pushed.
func (g *Gossip) OnSaid(m *message.Said) {
	g.Visibility.Absorb(&m.Words)
	if g.voter == nil {
		return
	}
	if g.voter.keepPushing(m.AskedUntil); m.PassOn {
		g.voter.gather()
	} else if m.Words.Voters&g.Visibility.Words().Region(g.host.Self.Region) != 0 {
		g.voter.tries = 0
	}
}

func (v *voter) gather() {
	if v.gathered++; v.gathered >= v.host.Roster.Copies(v.host.Self.Region) {
		v.tell()
	} else {
		v.tellAt = min(v.tellAt, v.host.After(gathering))
	}
}

// tell passes the region's words on. Those that came too late for this beat go with the next, unless they take most further.
func (v *voter) tell() {
	h, said := v.host, v.said(false)
	v.tellAt, v.gathered = host.Forever, 0
	until := said.Words.Reach(h.Roster.Copies(h.Self.Region))
	if h.Now-v.toldAt < wordBeat*3/4 && (until-v.toldUntil).Time() < wordBeat/2 {
		return
	}
	v.toldAt, v.toldUntil, v.tries = h.Now, until, 0
	to := v.others
	if listeners := v.Visibility.Listeners().With(h.Self.Region); v.turn()%2 == 1 || !v.beating {
		to = slices.DeleteFunc(slices.Clone(to), func(id roster.RelayID) bool { return !listeners.Has(h.Roster.RegionOf(id)) })
	}
	h.Broadcast(to, said)
}

package admission

import (
	"math/big"
	"slices"
	"sort"
	"time"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/core/message"
	"github.com/tollgate-relay/tollgate/internal/core/roster"
)

// While bids rise fast, most regions have one that is nearly the best, and most of their launches would be overtaken.
// So a region launches only once its oldest unbeaten bid has waited for a better-placed region's launch in vain.
const (
	// Bids rise fast while offers stream, or if the region's best has been topped busyRungs times in busySpan.
	busyRungs, busySpan = 4, 140 * time.Millisecond
	// A rival is waited for if it has launched within rivalMemory, and is not farSlower over a megabyte. Its bids may trail by usualLag.
	rivalMemory, farSlower, usualLag = time.Second, 100 * time.Millisecond, 50 * time.Millisecond
	// A bid that has stood unbeaten for stand, and for a gap and a half, waits no longer. Behind a launch that is known to beat it, it has twice that.
	stand = 42 * time.Millisecond
	// A bid has jumped if it has risen jumpFactor times faster than those before, and by one part in leastJump.
	jumpFactor, leastJump = 3, 32
	// A ladder has mostRungs, which are at least wantSpacing apart.
	mostRungs = 256
)

// rung is the best firm bid that a region had been offered by some time.
type rung struct {
	at    time.Duration
	value float64
}

// race is a region's bids in one auction, beside the launches of others. There is one at a time, since two busy auctions are rare.
type race struct {
	key    auction.Key
	ladder []rung
	// matched is the best valid bid from another region, and launchedAt says when each last had one.
	matched    float64
	launchedAt [roster.MaxRegions]time.Duration
	// Offers have streamed since streamSince, and are taken to until streamUntil.
	streamSince, streamUntil time.Duration
}

func worth(rank *auction.Rank) float64 {
	value, _ := new(big.Int).SetBytes(rank.Value[:]).Float64()
	return value
}

// reached counts the rungs up to a time.
func (r *race) reached(at time.Duration) int {
	return sort.Search(len(r.ladder), func(i int) bool { return r.ladder[i].at > at })
}

func (r *race) valueAt(at time.Duration) float64 { return r.ladder[max(r.reached(at)-1, 0)].value }

// passedAt returns when the region was first offered more than a value, or else now.
func (r *race) passedAt(value float64, now time.Duration) time.Duration {
	if i := sort.Search(len(r.ladder), func(i int) bool { return r.ladder[i].value > value }); i < len(r.ladder) {
		return r.ladder[i].at
	}
	return now
}

// climb notes a firm bid that the region has been offered.
func (s *scheduler) climb(key auction.Key, rank *auction.Rank) {
	r, value := &s.race, worth(rank)
	if key != r.key && (key.Slot > r.key.Slot || len(r.ladder) == 0 || s.Now > r.ladder[len(r.ladder)-1].at+busySpan) {
		*r = race{key: key}
	}
	if key != r.key {
		return
	}
	// A rung is only a claim. One that was true would have been launched or beaten by now, and a false one must not hide the rest.
	if n := len(r.ladder); n > 0 && r.ladder[n-1].value > value && s.Now > r.ladder[n-1].at+uploadHold {
		believed := max(worth(s.bar(key)), value)
		r.ladder = slices.DeleteFunc(r.ladder, func(step rung) bool { return step.value > believed })
	}
	switch top := len(r.ladder) - 1; {
	case top >= 0 && value <= r.ladder[top].value:
	case top >= 0 && s.Now < r.ladder[top].at+wantSpacing:
		r.ladder[top].value = value
	default:
		r.ladder = append(r.ladder[max(top+2-mostRungs, 0):], rung{s.Now, value})
	}
}

func (s *scheduler) onStream(key auction.Key) {
	if r := &s.race; key == r.key {
		if s.Now > r.streamUntil+rivalMemory {
			r.streamSince = s.Now
		}
		r.streamUntil = s.Now + stand
	}
}

// onValid notes a bid that some region has just found valid, or pledged.
func (s *scheduler) onValid(entry roster.RelayID, m *message.Valid) {
	if r, rival := &s.race, s.Roster.RegionOf(entry); rival != s.Self.Region && m.Bid.Sequence == 0 && m.Bid.Key == r.key && !s.prospects.Doubts(r.key, &m.Bid.Rank.Builder) {
		r.matched, r.launchedAt[rival] = max(r.matched, worth(&m.Bid.Rank)), s.Now
	}
}

// yields reports whether a bid waits for another region's launch: one that is known to beat it, or one that is expected to.
// A launch is only its builder's word until it is valid, so the wait has a limit however many follow it.
func (s *scheduler) yields(w *want) bool {
	r, gap := &s.race, min(s.cost(max(s.usualBytes, unknownBytes)), slack)
	if w.Key != r.key || len(r.ladder) == 0 || w.Replaceable || w.Urgent || s.Due(r.passedAt(worth(s.bar(w.Key)), s.Now)+uploadHold+s.Peers.Farthest()+gap) {
		return false
	}
	matched, patient := r.matched, max(stand, gap*3/2)
	for rival, said := range s.rivals {
		if said.Launched.Key != w.Key {
			continue
		}
		if !w.Rank.Beats(&said.Launched.Rank) {
			return !s.Due(w.since + 2*patient)
		}
		matched, r.launchedAt[rival] = max(matched, worth(&said.Launched.Rank)), s.words[rival].at
	}
	rising := s.Now < r.streamUntil || len(r.ladder)-r.reached(s.Now-busySpan) >= busyRungs
	if !rising || w.last || s.Due(w.since+patient) {
		return false
	}
	wait := s.patience(gap)
	then, earlier := r.valueAt(max(s.Now-wait, r.streamSince)), r.valueAt(max(s.Now-2*wait, r.streamSince))
	jumped := worth(&w.Rank)-then > max(then/leastJump, jumpFactor*(then-earlier))
	return !jumped && !s.Due(r.passedAt(matched, s.Now)+wait)
}

// patience returns how long it takes to hear that a better-placed region has matched a bid, or zero if none is expected to.
// It has a gap for each of those, so that when the first fails the second fills in alone.
func (s *scheduler) patience(gap time.Duration) (wait time.Duration) {
	var gaps time.Duration
	for rival := range s.Peers.Live(s.Now).All {
		if !s.betterPlaced(rival) || s.Due(s.regions.AliveUntil(rival)) {
			continue
		}
		if gaps += gap; s.Now < s.race.launchedAt[rival]+rivalMemory && s.words[rival].Delay < s.timed(s.Now)+farSlower {
			wait = max(wait, s.Peers.OneWay(rival, s.Self.Region)+usualLag)
		}
	}
	if wait == 0 {
		return 0
	}
	return wait + gaps
}

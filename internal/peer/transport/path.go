package transport

import (
	"math"
	"time"
)

const (
	minRate = 500_000 // bytes a second

	// A link to another region is taken to lose this much until it is measured, and never less than the floor.
	farLossPrior, farLossFloor = 0.03, 0.005
	// Inside a region, repairs are cheaper than parity for less loss than this.
	nearLossFloor   = 0.003
	lossPriorWeight = 200  // packets
	lossMemory      = 4000 // packets
	minSample       = 32   // packets

	// Loss is congestion when it comes with a queue or a rising rate, or is too heavy to be anything else.
	shortQueue   = 20 * time.Millisecond
	longQueue    = 80 * time.Millisecond
	heavyLoss    = 0.4
	climbingLoss = 0.1
	backOff      = 0.85
	// A long queue counts once it has stood for this long. A pause at either end makes a few reports late, which then come together.
	standing = 5 * reportDelay / 2
	// After a cut the rate doubles in this time, and ever faster after that.
	recoveryTime = 1500 * time.Millisecond

	farRoundTrip, nearRoundTrip = 200 * time.Millisecond, 5 * time.Millisecond // until measured
)

// path is a sender's knowledge of the link to one peer: its round trip, its random loss, which
// parity makes up for, and its congestion, which only a lower rate does. It reads no clock.
type path struct {
	far       bool
	roundTrip time.Duration
	baseTrip  time.Duration // the shortest since the last cut; zero when there is none yet
	scattered lossCount     // recent packets, congestion and bursts aside
	inRuns    lossCount     // those of them that were lost a run at a time
	lossPrior float64       // what the way back loses
	doubtful  float64       // probes of a size that have not been confirmed, whose loss says nothing of the link
	last      tally         // where the next sample starts
	tallied   bool
	delivery  float64   // bytes a second, when packets last kept coming
	queuedAt  time.Time // since when every report has shown a long queue, or zero
	cutRate   float64
	cutAt     time.Time
	mtu       mtu
}

func newPath(far bool) path {
	if far {
		return path{far: true, roundTrip: farRoundTrip, lossPrior: farLossPrior}
	}
	return path{roundTrip: nearRoundTrip}
}

// rate returns the bytes a second to send at. A path that was never congested gets the ceiling.
func (p *path) rate(now time.Time, ceiling float64) float64 {
	if p.cutAt.IsZero() {
		return ceiling
	}
	age := float64(now.Sub(p.cutAt)) / float64(recoveryTime)
	return min(p.cutRate*math.Exp2(age*age), ceiling)
}

// loss returns the share of packets to expect to lose, erring high when few were counted.
func (p *path) loss() float64 {
	share := p.scattered.share(p.lossPrior)
	if !p.far && share < nearLossFloor {
		return 0
	}
	return min(max(share+math.Sqrt(share/(p.scattered.total+lossPriorWeight)), farLossFloor), heavyLoss)
}

// runLoss returns the share of runs to expect to lose whole. It is zero on most paths.
func (p *path) runLoss() float64 {
	if !p.far {
		return 0
	}
	return p.inRuns.share(0)
}

// observe takes a report's tally, and the round trip of the packet that prompted it.
func (p *path) observe(t tally, roundTrip time.Duration, now time.Time, ceiling float64) {
	if !p.tallied {
		p.last, p.tallied, p.roundTrip = t, true, roundTrip
	}
	p.roundTrip += (roundTrip - p.roundTrip) / 4
	if now.Add(-roundTrip).Before(p.cutAt) {
		p.last = t // sent at the old rate, so already acted on
		return
	}
	if p.baseTrip == 0 || roundTrip < p.baseTrip {
		p.baseTrip = roundTrip
	}
	if roundTrip-p.baseTrip <= longQueue {
		p.queuedAt = time.Time{}
	} else if p.queuedAt.IsZero() {
		p.queuedAt = now
	}
	if int32(t.Sent-p.last.Sent) < minSample {
		return
	}
	sent, received := float64(t.Sent-p.last.Sent), float64(t.Received-p.last.Received)
	if busy := t.Busy - p.last.Busy; busy > 0 && received >= minSample/4 {
		p.delivery = float64(t.Bytes-p.last.Bytes) / float64(busy) * 1e6
	}
	lost, inBursts, inRuns := max(sent-received, 0), float64(t.InBursts-p.last.InBursts), float64(t.InRuns-p.last.InRuns)
	tooLarge := min(lost, p.doubtful)
	p.last, p.doubtful, lost = t, p.doubtful-tooLarge, lost-tooLarge
	inRuns = min(inRuns, lost)
	// While the rate climbs past what a link has shown it can carry, new loss is put down to the climb.
	climbing := now.Sub(p.cutAt) > recoveryTime/3 && p.rate(now, ceiling) < ceiling
	if !p.queuedAt.IsZero() && now.Sub(p.queuedAt) >= standing || p.congested(lost, sent, roundTrip-p.baseTrip, climbing) {
		p.cut(now, ceiling)
	} else if !climbing {
		p.countLoss(max(lost-inBursts, 0), max(sent-inBursts, 0))
		p.inRuns.add(inRuns, sent, lossMemory)
	}
}

func (p *path) congested(lost, sent float64, queue time.Duration, climbing bool) bool {
	share := lost / sent
	return p.surprising(lost, sent) && (queue > shortQueue || share > heavyLoss || climbing && share > p.loss()+climbingLoss)
}

// surprising reports whether chance alone would hardly ever lose so many.
func (p *path) surprising(lost, sent float64) bool {
	expected := p.loss() * sent
	return lost > expected+3*math.Sqrt(expected)+1
}

// cut slows to a little under what the link delivered, so that its queue drains. The base round
// trip is measured afresh, so that a route that grew longer costs only one cut.
func (p *path) cut(now time.Time, ceiling float64) {
	rate := p.rate(now, ceiling)
	if p.delivery > 0 {
		rate = min(rate, p.delivery)
	}
	p.cutRate, p.cutAt, p.baseTrip = max(backOff*rate, minRate), now, 0
}

func (p *path) countLoss(lost, sent float64) {
	memory := float64(lossMemory)
	if p.surprising(lost, sent) {
		memory = lossPriorWeight // the link has changed
	}
	p.scattered.add(lost, sent, memory)
}

// lossCount is how many of the last few packets were lost.
type lossCount struct{ lost, total float64 }

func (c *lossCount) add(lost, sent, memory float64) {
	keep := min(memory/c.total, 1)
	c.lost, c.total = c.lost*keep+lost, c.total*keep+sent
}

// share leans on prior while few packets have been counted.
func (c *lossCount) share(prior float64) float64 {
	return (c.lost + prior*lossPriorWeight) / (c.total + lossPriorWeight)
}

// pacerBurst is how much unused time a pacer may catch up on. It covers a late timer.
const pacerBurst = 2 * time.Millisecond

// pacer spreads bytes over time.
type pacer struct{ next time.Time }

func (p *pacer) spend(bytes int, rate float64, now time.Time) {
	p.next = later(p.next, now.Add(-pacerBurst)).Add(time.Duration(float64(bytes) / rate * float64(time.Second)))
}

func later(a, b time.Time) time.Time {
	if a.After(b) {
		return a
	}
	return b
}

func earlier(a, b time.Time) time.Time {
	if a.Before(b) {
		return a
	}
	return b
}

// Package monitor watches a running relay. It logs each problem as it begins and
// ends, and each slot as it closes, and finds the slots that were missed.
package monitor

import (
	"context"
	"log/slog"
	"sync/atomic"
	"time"

	"github.com/tollgate-relay/tollgate/internal/base/wait"
	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/ops/metrics"
	"github.com/tollgate-relay/tollgate/internal/ops/slots"
	"github.com/tollgate-relay/tollgate/internal/ops/status"
)

const (
	lookEvery = 500 * time.Millisecond
	// missedSlots is how long a missed slot stays a problem: ten minutes of mainnet.
	missedSlots = 50
	// reviewedAtOnce covers the slots in which a relay can have had a part before it was paused.
	reviewedAtOnce = 3
	// answerTime is a little more than a signed block is given.
	answerTime = 4 * time.Second
)

// Config is what a Monitor watches, and whom it tells.
type Config struct {
	Status      func() status.Status
	Recorder    *slots.Recorder
	Teller      *slots.Teller
	PayloadIn   func(context.Context, auction.Slot) (auction.Hash, error)
	RollCall    *RollCall
	Disk        *DiskTimer
	Metrics     *metrics.Metrics
	BuilderName func(auction.PublicKey) string
	Logger      *slog.Logger
}

// Monitor is safe for concurrent use.
type Monitor struct {
	config                           Config
	lasting                          atomic.Pointer[status.Health]
	missed, missedByProposer, astray atomic.Pointer[status.Mishap]
	// astraySlots counts the slots in a row in which the relay's beacon nodes let it down.
	astraySlots atomic.Int64
}

// New returns a monitor that has seen nothing wrong.
func New(config Config) *Monitor {
	m := &Monitor{config: config}
	m.lasting.Store(&status.Health{})
	return m
}

// Lasting returns the problems of the last look that were no mere flicker. It costs far less than a status.
func (m *Monitor) Lasting() status.Health { return *m.lasting.Load() }

// Recent returns what has gone wrong in the last few slots.
func (m *Monitor) Recent() status.Recent {
	lately := func(missed *status.Mishap) *status.Mishap {
		if missed == nil || m.config.Recorder.Closed() > missed.Slot+missedSlots {
			return nil
		}
		return missed
	}
	recent := status.Recent{Bidding: m.config.Recorder.Bidding(), Missed: lately(m.missed.Load()), MissedByProposer: lately(m.missedByProposer.Load())}
	recent.DiskWrite, recent.DiskSluggish = status.InMillis(m.config.Disk.Slowest()), m.config.Disk.Sluggish()
	if m.astraySlots.Load() > 1 { // any node is slow to import a block now and then
		recent.BeaconNodesAstray = m.astray.Load()
	}
	return recent
}

// Run watches until ctx ends.
func (m *Monitor) Run(ctx context.Context) {
	c := m.config
	go c.RollCall.run(ctx)
	var changes status.Changes
	logged, before := c.Recorder.Closed(), c.Status()
	for range wait.Every(ctx, lookEvery) {
		now, closed := c.Status(), c.Recorder.Closed()
		m.logChanges(changes.Update(time.Now(), now.Problems))
		m.lasting.Store(new(changes.Lasting()))
		c.RollCall.own.Store(new(status.NewReport(now.Terms, m.Lasting())))
		c.Recorder.Troubled(closed+1, m.Lasting())
		if p := now.Problems.Stopping(status.Jobs...); p != nil { // even for a moment, this can cost a slot
			c.Recorder.Troubled(closed+1, status.Health{*p})
		}
		if closed != logged {
			if closed > logged+1 {
				c.Recorder.Slept(logged + 1)
			}
			m.closeSlot(closed, &before, &now)
			go m.reviewBeaconNodes(ctx, closed)
			go c.Teller.AskChain(ctx, closed, c.PayloadIn)
			// Only the next slot's parent shows what became of a slot.
			go m.reviewAll(ctx, now.Name, logged, closed)
			logged, before = closed, now
		}
	}
}

// logChanges gives each kind of problem a message of its own, so that one cannot use up another's share of the log.
func (m *Monitor) logChanges(begun, ended []status.Problem) {
	for _, p := range begun {
		level := slog.LevelWarn
		if len(p.Stops) > 0 {
			level = slog.LevelError
		}
		m.config.Logger.Log(context.Background(), level, "problem: "+p.Check, "detail", p.Detail, "stops", p.Stops, "fix", p.Fix)
	}
	for _, p := range ended {
		m.config.Logger.Info("resolved: "+p.Check, "detail", p.Detail)
	}
}

func (m *Monitor) closeSlot(slot auction.Slot, before, now *status.Status) {
	c := m.config
	line := []any{"slot", slot, "ready", now.Ready}
	if !now.Ready {
		line = append(line, "refusing", now.Refusing)
	}
	for _, record := range c.Recorder.Details(slots.Span{Last: slot, Count: 1}) {
		line = append(line, "parents", len(record.Parents), "abandoned", record.Abandoned())
		if best, found := record.Best(); found {
			builder := auction.PublicKey(best.Builder)
			line = append(line, "best_wei", auction.Value(best.Value).String(), "block", best.Block.String(), "builder", builder.String())
		}
	}
	for _, counter := range []string{"offers", "uploads", "launches", "saved"} {
		line = append(line, counter, now.Counters[counter]-before.Counters[counter])
	}
	fresh := 0
	for _, region := range now.Regions {
		if region.Fresh {
			fresh++
		}
	}
	c.Logger.Info("slot", append(line, "regions_fresh", fresh)...)
}

func (m *Monitor) reviewBeaconNodes(ctx context.Context, slot auction.Slot) {
	if fault := m.config.Teller.ReviewBeaconNodes(ctx, slot); fault == "" {
		m.astraySlots.Store(0)
	} else {
		m.astray.Store(&status.Mishap{Slot: slot, Cause: fault})
		m.astraySlots.Add(1)
	}
}

// reviewAll has one slot to review, unless the relay has been paused. It then first lets the requests that waited be answered.
func (m *Monitor) reviewAll(ctx context.Context, self string, first, end auction.Slot) {
	if end > first+1 && !wait.For(ctx, answerTime) {
		return
	}
	for slot := first; slot < min(end, first+reviewedAtOnce); slot++ {
		m.review(ctx, self, slot)
	}
}

func (m *Monitor) review(ctx context.Context, self string, slot auction.Slot) {
	if sold := m.config.Teller.Sale(slot); sold != nil {
		m.config.Metrics.AuctionWon(m.config.BuilderName(auction.PublicKey(sold.Builder)))
	}
	story := m.config.Teller.Review(ctx, self, slot)
	if ctx.Err() != nil || story.Outcome == slots.Unknown {
		return
	}
	m.config.Metrics.SlotEnded(story.Outcome)
	switch mishap := (&status.Mishap{Slot: slot, Cause: story.Cause}); {
	case story.Outcome == slots.Missed && story.ProposersFault:
		m.missedByProposer.Store(mishap)
	case story.Outcome == slots.Missed:
		m.missed.Store(mishap)
	case story.Outcome == slots.Empty:
		m.config.Logger.Warn("a slot for which a header was served has no block", "slot", slot, "cause", story.Cause)
	}
}

package sim

import (
	"slices"
	"time"

	"github.com/tollgate-relay/tollgate/internal/lab/scenario"
)

// recoveryLimit bounds how long a saboteur waits for its last victims.
const recoveryLimit = 10 * time.Second

// saboteur plays a devnet's random faults, one after another. Each impairs one region.
type saboteur struct {
	*world
	destroysData bool
}

func (s saboteur) next() {
	plan := sellingScenario()
	f, pause := plan.RandomFaults.Draw(s.random, &plan.Network)
	s.after(pause, func() {
		one := pick(s.dice, s.relays...)
		switch {
		case f.Kind.DestroysData() && !s.destroysData:
			s.next()
		case f.On != "":
			s.lieInWait(&f)
		case slices.Contains(plan.Network.Regions, f.Relays[0]):
			s.impair(&f, func(r *relay) bool { return r.Region == one.Region })
		default:
			s.impair(&f, only(one))
		}
	})
}

func (s saboteur) lieInWait(f *scenario.Fault) {
	on := map[scenario.Trigger]momentKind{scenario.OnHeader: headerServed, scenario.OnAck: bidAcked}[f.On]
	s.chaos.ambushes = append(s.chaos.ambushes, plot{on: on, spring: func(_ *world, m moment) {
		if f.Relays[0] == scenario.Entry {
			m.relay = m.bid.entry
		}
		s.impair(f, only(m.relay))
	}})
}

func (s saboteur) impair(f *scenario.Fault, victims group) {
	s.count("fault: " + string(f.Kind))
	likenessOf(f)(s.world, victims, f.For.Duration)
	giveUpAt := s.now + f.For.Duration + recoveryLimit
	unready := func(r *relay) bool {
		return victims(r) && (!r.runningSince(s.now) || r.process.node.Ready(r.clocks()) != nil)
	}
	var look func()
	look = func() {
		if s.now < giveUpAt && slices.ContainsFunc(s.relays, unready) {
			s.after(50*ms, look)
		} else {
			s.next()
		}
	}
	s.after(f.For.Duration*11/10, look)
}

// likenessOf returns the simulator's way to play a devnet's fault.
func likenessOf(f *scenario.Fault) func(*world, group, time.Duration) {
	return map[scenario.Kind]func(*world, group, time.Duration){
		scenario.Kill:        stopping(crash).strike,
		scenario.Restart:     stopping(crash).strike,
		scenario.Freeze:      toEach((*world).pause),
		scenario.Starve:      toEach((*world).starve),
		scenario.Wipe:        stopping(wipe).strike,
		scenario.Rollback:    stopping(rollBack).strike,
		scenario.SlowDisk:    toEach((*world).slowDisk),
		scenario.FailingDisk: toEach((*world).failDisk),
		scenario.FeedStall:   toEach((*world).stallFeed),
		scenario.Cut:         (*world).partition,
		scenario.CutOneWay:   (*world).cutOneWay,
		scenario.ClockOffset: toEach(func(w *world, r *relay, span time.Duration) { w.stepClock(r, f.By.Duration, span) }),
		scenario.Corrupt: toEach(func(w *world, r *relay, span time.Duration) {
			w.corrupt(r, span)
			w.stop(r, powerLoss, span)
		}),
		scenario.Degrade: func(w *world, victims group, span time.Duration) {
			w.worsen(victims, f.By.Duration, f.Loss, span)
			w.worsen(victims.others, f.By.Duration, f.Loss, span)
		},
	}[f.Kind]
}

// Package changeover finds the moment at which a relay that cannot talk to this release may be restarted on it.
//
// The quorum passes from the old relays to the new ones at some restart, and no operator knows at which. For that moment nobody can deliver a block.
// So every relay stops half way through a slot: that slot's payload has left by then, and the next slot's is not due until the new relay is up.
// A header may be out for the next slot already, and a relay that is slow to start, or on the smaller side, cannot deliver it. So that slot should be one that nobody can buy.
// If none is in sight, the new voters deliver such a header, since they resume from the old ones' checkpoints.
package changeover

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"time"

	"github.com/tollgate-relay/tollgate/internal/base/wait"
	"github.com/tollgate-relay/tollgate/internal/chain/eth"
	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/core/level"
	"github.com/tollgate-relay/tollgate/internal/ops/config"
	"github.com/tollgate-relay/tollgate/internal/ops/policy"
	"github.com/tollgate-relay/tollgate/internal/ops/status"
)

const (
	// lookAhead is how long before its moment the relay is asked about the other voters.
	lookAhead = 500 * time.Millisecond
	// tolerance is how late a moment may still be used. A longer delay, as after a pause of the machine, waits for the next slot.
	tolerance = 250 * time.Millisecond
	// recovery is in how many slots running a quorum can be out of step, and yet come back by itself, as after a reboot.
	recovery = 3
)

// Status is the part of a relay's that every release from v0.6.0 on gives alike.
type Status struct {
	Name    string `json:"name"`
	Version string `json:"version"`
	Started bool   `json:"started"`
	Voter   bool   `json:"voter"`
	Level   struct {
		Offers level.Range `json:"offers"`
	} `json:"level"`
	ClockAhead status.Millis     `json:"clock_ahead_ms"`
	Regions    []Region          `json:"regions"`
	Peers      []Peer            `json:"peers"`
	Terms      map[string]string `json:"terms"`
	// stalled counts the slots in a row in which the relay was in step with no quorum, or could sell nothing.
	stalled int
}

// Region counts a region's voters, and those that the relay hears.
type Region struct {
	Name     string `json:"name"`
	Voters   int    `json:"voters"`
	VotersUp int    `json:"voters_up"`
	// Fresh is set if the relay is in step with them.
	Fresh bool `json:"fresh"`
}

// Peer is a relay with which something is amiss.
type Peer struct {
	Name     string `json:"name"`
	Region   string `json:"region"`
	Voter    bool   `json:"voter"`
	Silent   bool   `json:"silent"`
	Mismatch string `json:"mismatch"`
	// Terms is nil unless they differ.
	Terms map[string]string `json:"terms"`
}

func (p Peer) hasChangedOver() bool { return p.Voter && strings.Contains(p.Mismatch, "wire version") }

// sells is false once the old relays have lost their quorum. Waiting would then only keep the new ones from theirs.
// It is not enough that voters are up: one that has lost its disk waits for those that have changed over.
func (s *Status) sells() bool {
	return s.stalled <= recovery && s.inMostRegions(func(r Region) bool { return 2*r.VotersUp > r.Voters })
}

func (s *Status) inMostRegions(works func(Region) bool) bool {
	var working int
	for _, r := range s.Regions {
		if works(r) {
			working++
		}
	}
	return 2*working > len(s.Regions)
}

// whyWait fails while a voter runs neither release. The old relays could then lose their quorum, with a header out, before the new ones have one.
func (s *Status) whyWait() error {
	var short []string
	for _, r := range s.Regions {
		missing := r.Voters - r.VotersUp
		for _, p := range s.Peers {
			if p.Region == r.Name && p.hasChangedOver() {
				missing--
			}
		}
		if missing > 0 {
			short = append(short, r.Name)
		}
	}
	if !s.sells() {
		return nil
	} else if len(short) == 0 {
		return s.whyUnagreed()
	}
	return fmt.Errorf("a voter runs neither release in %s: start it, or wait until its seat has moved", strings.Join(short, ", "))
}

// Job waits for one relay's moment.
type Job struct {
	Network *eth.Network
	// Slot is the last that the old relay is to deliver. One that has passed stands for the next.
	Slot auction.Slot
	// Drain is how long the relay goes on after it is told to stop.
	Drain time.Duration
	Fetch func(context.Context) (Status, error)
	// Buyers lists the slots whose proposers the relay would serve.
	Buyers func(context.Context) ([]auction.Slot, error)
	// Roster reads the relay's file as it is now, and Note leaves word for the new relay.
	Roster func() (*config.Roster, error)
	Note   func(policy.Note) error
	// SeesCheckpoint reports whether a relay that started where this command runs would find the old one's.
	SeesCheckpoint func() bool
	Out            io.Writer
}

var errNoCheckpoint = errors.New("this voter's checkpoint is not in /dev/shm here, so the new relay could not deliver a header that is out: " +
	"give the old container --ipc=host, and run this command with the new one's flags")

// whyExposed fails if a header for the slot after this one could go undelivered, and waiting can prevent that.
func (j *Job) whyExposed(slot auction.Slot, s *Status, buyers []auction.Slot, unlisted error) error {
	if !s.sells() {
		return nil
	} else if unlisted != nil {
		return fmt.Errorf("the relay does not say which slots are on sale: %w", unlisted)
	}
	// Duties cover this epoch and the next. If none of the next is listed, the relay may only have yet to hear of them.
	epoch := j.Network.Epoch
	free := slot + 1
	for slices.Contains(buyers, free) {
		free++
	}
	switch {
	case free > slot+1 && epoch(free) <= epoch(slot)+1:
		return fmt.Errorf("a header may be out for slot %d, and none can be for slot %d", slot+1, free)
	case free == slot+1 && (epoch(free) == epoch(slot) || slices.ContainsFunc(buyers, func(later auction.Slot) bool { return later > free })):
	case s.Voter && !j.SeesCheckpoint():
		return errNoCheckpoint
	}
	return nil
}

// Run returns nil at the moment at which the relay is to be told to stop.
func (j *Job) Run(ctx context.Context) error {
	s, err := j.look(ctx)
	if err != nil {
		return err
	}
	file, err := j.Roster()
	if err != nil {
		return err
	}
	if _, err := j.Buyers(ctx); errors.Is(err, errUnreachable) {
		return fmt.Errorf("%w\nRun this on the relay's own network, with the `listen` and `trusted_proxies` that it was started with", err)
	}
	slot := max(j.Slot, j.firstSlot(&s, lookAhead+rollCallTime(file)))
	if j.Slot != 0 && slot != j.Slot {
		fmt.Fprintf(j.Out, "It is too late for slot %d. That does no harm.\n", j.Slot)
	}
	fmt.Fprintf(j.Out, "%s runs %s. It changes over after slot %d at the earliest, at %s.\n", s.Name, s.Version, slot, j.moment(slot, &s).UTC().Format("2006-01-02 15:04:05 MST"))
	if err := s.whyWait(); err != nil {
		fmt.Fprintf(j.Out, "Before then, mend this: %v.\n", err)
	}
	if silent := s.silent(); len(silent) > 0 {
		fmt.Fprintf(j.Out, "Before then, start or remove %s. The new relays bid no stake until they have seen every relay's roster file.\n", strings.Join(silent, ", "))
	}
	if s.Voter && !j.SeesCheckpoint() {
		fmt.Fprintf(j.Out, "Before then, mend this: %v.\n", errNoCheckpoint)
	}
	for ; wait.For(ctx, time.Until(j.moment(slot, &s))-lookAhead); slot = max(slot+1, j.firstSlot(&s, lookAhead)) {
		stalled := s.stalled
		if s, err = j.look(ctx); err != nil {
			return err
		}
		asking, cancel := context.WithDeadline(ctx, j.moment(slot, &s)) // or a slow refusal would miss every moment
		buyers, unlisted := j.Buyers(asking)
		cancel()
		// A table that needs a voter of the other release stays out of use, however fresh the auction's quorum is.
		refuses := unlisted != nil && !errors.Is(unlisted, errUnreachable) && slices.ContainsFunc(s.Peers, Peer.hasChangedOver)
		if refuses || !s.inMostRegions(func(r Region) bool { return r.Fresh }) {
			s.stalled = stalled + 1
		}
		if err := cmp.Or(s.whyWait(), j.whyExposed(slot, &s, buyers, unlisted), j.note(&s)); err != nil {
			fmt.Fprintf(j.Out, "Not after slot %d, since %v.\n", slot, err)
		} else if moment := j.moment(slot, &s); wait.For(ctx, time.Until(moment)) && time.Since(moment) <= tolerance {
			fmt.Fprintf(j.Out, "Restart %s on the new release now, so that it stops half way through slot %d.\n", s.Name, slot)
			return nil
		}
	}
	return errors.New("interrupted: the relay has not changed over")
}

func (j *Job) look(ctx context.Context) (Status, error) {
	s, err := j.Fetch(ctx)
	switch {
	case err != nil:
		return s, fmt.Errorf("%w\nIf the relay is stopped, start it on the old release and run this again, so that its files are compared with the others'", err)
	case !s.Started:
		return s, fmt.Errorf("%s is still starting: try again once `tollgate status` succeeds", s.Name)
	case s.Level.Offers.Newest >= level.Oldest:
		return s, fmt.Errorf("%s already speaks level %v, and needs no change-over", s.Name, s.Level.Offers)
	}
	return s, nil
}

// moment is by this machine's clock, which is the relay's. The voters' clocks say when the slot is.
func (j *Job) moment(slot auction.Slot, s *Status) time.Time {
	return j.Network.Midway(slot).Add(-j.Drain + s.ClockAhead.Duration())
}

// firstSlot returns the first whose moment is some time away.
func (j *Job) firstSlot(s *Status, notice time.Duration) auction.Slot {
	slot := j.Network.SlotAt(time.Now().Add(j.Drain - s.ClockAhead.Duration()))
	for time.Until(j.moment(slot, s)) < notice {
		slot++
	}
	return slot
}

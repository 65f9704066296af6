// Package changeover finds the moment at which a relay that cannot talk to this release may be restarted on it.
//
// The quorum passes from the old relays to the new ones at some restart, and no operator knows at which. For that moment nobody can deliver a block.
// So every relay stops half way through a slot: that slot's payload has left by then, and the next slot's is not due until the new relay is up.
// A header that was served early for the next slot is delivered by the new voters, which resume from the old ones' checkpoints.
package changeover

import (
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/tollgate-relay/tollgate/internal/base/wait"
	"github.com/tollgate-relay/tollgate/internal/chain/eth"
	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/core/level"
	"github.com/tollgate-relay/tollgate/internal/ops/status"
)

const (
	// lookAhead is how long before its moment the relay is asked about the other voters.
	lookAhead = 500 * time.Millisecond
	// tolerance is how late a moment may still be used. A longer delay, as after a pause of the machine, waits for the next slot.
	tolerance = 250 * time.Millisecond
)

// Status is the part of a relay's that every release from v0.6.0 on gives alike.
type Status struct {
	Name    string `json:"name"`
	Version string `json:"version"`
	Started bool   `json:"started"`
	Level   struct {
		Offers level.Range `json:"offers"`
	} `json:"level"`
	ClockAhead status.Millis     `json:"clock_ahead_ms"`
	Regions    []Region          `json:"regions"`
	Peers      []Peer            `json:"peers"`
	Terms      map[string]string `json:"terms"`
}

// Region counts a region's voters, and those that the relay hears.
type Region struct {
	Name     string `json:"name"`
	Voters   int    `json:"voters"`
	VotersUp int    `json:"voters_up"`
}

// Peer is a relay with which something is amiss.
type Peer struct {
	Name     string `json:"name"`
	Region   string `json:"region"`
	Voter    bool   `json:"voter"`
	Mismatch string `json:"mismatch"`
	// Terms is nil unless they differ.
	Terms map[string]string `json:"terms"`
}

// whyWait fails while a voter runs neither release. The old relays could then lose their quorum, with a header out, before the new ones have one.
// Once they have lost it they serve nothing, and waiting would only keep the new ones from theirs.
func (s *Status) whyWait() error {
	var working int
	var short []string
	for _, r := range s.Regions {
		if 2*r.VotersUp > r.Voters {
			working++
		}
		missing := r.Voters - r.VotersUp
		for _, p := range s.Peers {
			if p.Region == r.Name && p.Voter && strings.Contains(p.Mismatch, "wire version") {
				missing--
			}
		}
		if missing > 0 {
			short = append(short, r.Name)
		}
	}
	if 2*working <= len(s.Regions) {
		return nil
	} else if len(short) == 0 {
		return s.whyUnagreed()
	}
	return fmt.Errorf("a voter runs neither release in %s: start it, or wait until its seat has moved", strings.Join(short, ", "))
}

// whyUnagreed fails while the relays' files differ on what decides money. New relays cannot see an old one's file, and do not wait for it.
func (s *Status) whyUnagreed() error {
	for _, p := range s.Peers {
		for _, key := range slices.Concat(slices.Sorted(maps.Keys(s.Terms)), slices.Sorted(maps.Keys(p.Terms))) {
			if p.Terms != nil && p.Terms[key] != s.Terms[key] && (key == "close_at" || strings.HasPrefix(key, "on_chain_builder.")) {
				return fmt.Errorf("`%s` is %q here, but %q at %s: make it the same, as `tollgate status` says", key, s.Terms[key], p.Terms[key], p.Name)
			}
		}
	}
	return nil
}

// Job waits for one relay's moment.
type Job struct {
	Network *eth.Network
	// Slot is the last that the old relay is to deliver. One that has passed stands for the next.
	Slot auction.Slot
	// Drain is how long the relay goes on after it is told to stop.
	Drain time.Duration
	Fetch func(context.Context) (Status, error)
	Out   io.Writer
}

// Run returns nil at the moment at which the relay is to be told to stop.
func (j *Job) Run(ctx context.Context) error {
	s, err := j.look(ctx)
	if err != nil {
		return err
	}
	slot := max(j.Slot, j.firstSlot(&s))
	if j.Slot != 0 && slot != j.Slot {
		fmt.Fprintf(j.Out, "It is too late for slot %d. That does no harm.\n", j.Slot)
	}
	fmt.Fprintf(j.Out, "%s runs %s. It changes over after slot %d, at %s.\n", s.Name, s.Version, slot, j.moment(slot, &s).UTC().Format("2006-01-02 15:04:05 MST"))
	if err := s.whyWait(); err != nil {
		fmt.Fprintf(j.Out, "Before then, mend this: %v.\n", err)
	}
	for ; wait.For(ctx, time.Until(j.moment(slot, &s))-lookAhead); slot = max(slot+1, j.firstSlot(&s)) {
		if s, err = j.look(ctx); err != nil {
			return err
		}
		if err := s.whyWait(); err != nil {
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
		return s, fmt.Errorf("%w\nIf the relay is stopped, just start it on the new release", err)
	case !s.Started:
		return s, fmt.Errorf("%s is still starting: try again once `tollgate status` succeeds", s.Name)
	case s.Level.Offers.Newest >= level.Oldest:
		return s, fmt.Errorf("%s already speaks level %v, and needs no change-over", s.Name, s.Level.Offers)
	}
	return s, nil
}

// moment is by this machine's clock, which is the relay's. The voters' clocks say when the slot is.
func (j *Job) moment(slot auction.Slot, s *Status) time.Time {
	return j.Network.SlotStart(slot).Add(j.Network.SlotDuration/2 - j.Drain + s.ClockAhead.Duration())
}

// firstSlot returns the first whose moment can still be met.
func (j *Job) firstSlot(s *Status) auction.Slot {
	slot := j.Network.SlotAt(time.Now().Add(j.Drain - s.ClockAhead.Duration()))
	for time.Until(j.moment(slot, s)) < lookAhead {
		slot++
	}
	return slot
}

package slots

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/ops/status"
)

// slowSave is twice what the longest links and a simulator need between an upload and its acknowledgement.
const slowSave status.Millis = 500

// Bidding judges the relay by what became of its bids in the last two slots, and in the one on sale.
func (r *Recorder) Bidding() (bidding status.Bidding) {
	closed := r.Closed()
	r.mu.Lock()
	defer r.mu.Unlock()
	var failed, refused []*status.Mishap
	var excused bool
	for slot := max(closed, 1) - 1; slot <= closed+1; slot++ {
		record := r.find(slot)
		if record == nil || record.restored { // the restart may have been the cure
			continue
		}
		if record.Saved > 0 {
			bidding.Slow = record.slowness()
		}
		// An outage that is over must not keep the relay unready.
		excused = excused || record.Saved > 0 || !record.Problems.Does(status.TakeBids)
		if why, relaysFault := record.whyNoneSaved(); why != nil && slot <= closed {
			if refused = append(refused, why); relaysFault {
				failed = append(failed, why)
			}
		} else if slot > closed && len(record.Leaders) > 0 {
			refused = nil
		}
	}
	switch {
	case excused:
	case len(failed) == 2:
		bidding.Failing = failed[1]
	case len(refused) == 2:
		bidding.Refused = refused[1]
	}
	return bidding
}

// whyNoneSaved explains a slot in which the relay saved no bid. Anybody can send bad
// bids, so those mean something only if no good one came in anywhere.
func (r *Record) whyNoneSaved() (why *status.Mishap, relaysFault bool) {
	if i := slices.IndexFunc(r.Entries, func(e Entry) bool { return e.Refusal.Code == auction.Unavailable }); i >= 0 {
		return &status.Mishap{Slot: r.Slot, Cause: r.Entries[i].Refusal.Detail}, true
	}
	refusals := slices.DeleteFunc(slices.Clone(r.Refusals), func(t Tally) bool { return t.Request != "bid" || t.Code == hungUp })
	if len(r.Leaders) > 0 || len(refusals) == 0 {
		return nil, false
	}
	most := slices.MaxFunc(refusals, func(a, b Tally) int { return a.Count - b.Count })
	// A simulator on the wrong chain calls every block invalid.
	return &status.Mishap{Slot: r.Slot, Cause: most.String()}, most.Code == auction.Unavailable || most.Code == auction.SimulationFailed
}

// slowness goes by the middle one of the saved bids, and leaves out the upload, which is the builder's affair.
func (r *Record) slowness() *status.Mishap {
	saved := slices.DeleteFunc(slices.Clone(r.Entries), func(e Entry) bool { return !e.Saved })
	slices.SortFunc(saved, func(a, b Entry) int { return cmp.Compare(a.sinceUpload("saved"), b.sinceUpload("saved")) })
	if len(saved) == 0 {
		return nil
	}
	middle := saved[(len(saved)-1)/2]
	if took := middle.sinceUpload("saved"); took > slowSave {
		return &status.Mishap{Slot: r.Slot, Cause: fmt.Sprintf("%s from upload to disk, of which validation took %s", took, middle.sinceUpload("valid"))}
	}
	return nil
}

// sinceUpload is zero unless the bid was uploaded and then reached the step.
func (e Entry) sinceUpload(name string) status.Millis {
	place := func(name string) int { return slices.IndexFunc(e.Steps, func(s Step) bool { return s.Name == name }) }
	if uploaded, reached := place("received"), place(name); uploaded >= 0 && reached >= 0 {
		return e.Steps[reached].After - e.Steps[uploaded].After
	}
	return 0
}

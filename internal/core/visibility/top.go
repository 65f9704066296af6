package visibility

import (
	"slices"
	"time"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/core/message"
	"github.com/tollgate-relay/tollgate/internal/core/register"
)

// A relay shows a top bid only once words prove that it has won a date. So a voter speaks as soon as it can echo one, whether or not anybody asks.

// Won returns a stored bid that has won the latest date which a quorum's words reach, or lost it only to a better one. It may be nil.
func (t *Table) Won(key auction.Key) *auction.Bid {
	t.Speak()
	moment := t.words.Latest(t.now())
	echoed := t.words.AtLeast(key, moment)
	if echoed == nil {
		return nil
	}
	if k := t.find(echoed.StepID()); k.isStored() && !t.mayHaveFallen(k, moment) {
		return k.step.Bid
	}
	return nil
}

// mayHaveFallen reports whether a bid's receipts came so late that voters may have stopped echoing it since a moment.
// A word may be behind the clock as a date lapses, and the echo falls where the word is. One from before every known date is for another.
func (t *Table) mayHaveFallen(k *known, moment message.Milli) bool {
	storedAt := t.after(k.step.MergedAt - t.host.Now)
	lapses := func(date message.Milli) bool {
		return moment < date+lapse && date+lateness < storedAt && date+lapse-lateness <= t.now()
	}
	return moment < t.now() && (moment < slices.Min(k.dates) || slices.ContainsFunc(k.dates, lapses))
}

// awaitEcho notes a bid's date, and arranges a tick for when this voter's word can reach it.
func (t *Table) awaitEcho(k *known, date message.Milli) {
	if slices.Contains(k.dates, date) && !k.isStored() {
		return
	}
	k.dates = append(k.dates, date)
	if h := t.host; h.Self.Voter && register.Compare(k.bid, t.words.Last(h.Self.ID, k.bid.Key)) != 0 {
		date = min(max(date, t.spoken), t.now()+maxDate)
		t.unspoken = append(t.unspoken, date)
		h.WakeAt(t.speaksFor(date))
	}
}

// speaksFor returns when the word is next worth taking further, for the sake of a moment.
func (t *Table) speaksFor(moment message.Milli) time.Duration {
	h, p := t.host, t.planned()
	wait := max(moment.Time()-h.NetworkTime-p.lead+t.missedBy(), 0)
	if p.lead > p.pad && t.after(t.reach()) < moment {
		wait += (Beat - sinceBeat(h.NetworkTime+wait)) % Beat
	}
	return h.Now + wait
}

// Echoes takes the word as far as any date that is due, and reports whether it has changed from a moment on. It returns how far the word goes.
func (t *Table) Echoes(since message.Milli) (changed bool, until message.Milli) {
	h := t.host
	if len(t.unspoken) > 0 {
		t.Speak()
	}
	t.unspoken = slices.DeleteFunc(t.unspoken, func(date message.Milli) bool {
		return date < t.spoken || date+lapse < t.now() || date > t.now()+maxDate
	})
	if len(t.unspoken) > 0 {
		if at := t.speaksFor(slices.Min(t.unspoken)); at > h.Now {
			h.WakeAt(at)
		} else { // it waits for a receipt, or may not speak yet
			h.WakeAt(h.Now + UntilBeat(h.NetworkTime))
		}
	}
	return t.words.ChangedSince(h.Self.ID, since), t.spoken
}

package admission

import "time"

// A bid that enters at several relays is launched once. Only its builder knows in time which relays those are: news from another
// region takes as long as a copy would. So each relay tells builders its lead, and they ask all but the soonest to stand by.
// A relay that stands by takes over if it hears of no launch, or if the one that it has heard of misses its date.

const (
	// launchTime is how long another relay has to get a grant for a bid, and find it valid.
	launchTime = 40 * time.Millisecond
	// A bid that has been stored from elsewhere is usually outbid within confirmAfter. If not, it is uploaded here too, since only its payload shows that it is the same.
	confirmAfter = 300 * time.Millisecond
	// The lead is worked out each leadEvery while bids come, and told if it has moved by leadStep.
	leadEvery, leadStep = 200 * time.Millisecond, 3 * time.Millisecond
)

// Lead is an effect: news that a bid which is found valid here takes about so long to be served everywhere.
type Lead struct{ Time time.Duration }

// lead is what builders were last told.
type lead struct{ told, nextAt time.Duration }

func (a *Admission) tellLead() {
	if a.Now < a.lead.nextAt {
		return
	}
	a.lead.nextAt = a.Now + leadEvery
	if latest := a.config.Replicator.Lead(); (latest - a.lead.told).Abs() >= leadStep {
		a.lead.told = latest
		a.Emit(Lead{latest})
	}
}

// standBy leaves an offer that is about to be queued to another relay, if its builder asks for that. While a region is lost, that relay may be.
func (a *Admission) standBy(w *waiting) {
	if w.Standby = w.Standby && w.Sequence == 0 && w.account.class == member && a.config.Replicator.Silent() == 0; !w.Standby {
		return
	}
	if until := w.arrived + launchTime + a.Peers.Reach(a.Now); !a.Due(until) {
		w.standsBy, a.standbys = true, append(a.standbys, standby{w, until})
	}
}

type standby struct {
	*waiting
	until time.Duration
}

// takeOver lets the offers that have stood by for long enough compete.
func (a *Admission) takeOver() {
	for len(a.standbys) > 0 && a.Due(a.standbys[0].until) {
		w := a.standbys[0].waiting
		w.standsBy, a.standbys[0], a.standbys = false, standby{}, a.standbys[1:]
		if a.byRank.Has(w) {
			a.file(w.account)
		}
	}
}

// isHeldBack reports whether a better bid, or the same one from another relay, makes it useless to launch an offer now.
func (a *Admission) isHeldBack(w *waiting) bool {
	bar := a.config.Replicator.Bar(w.Key)
	if *bar != w.Rank || w.Sequence != 0 {
		return bar.Beats(&w.Rank)
	}
	top := a.config.Window.Find(w.Key).Register.Top()
	if top != nil && top.Rank == w.Rank {
		return w.Standby && !a.Due(w.arrived+confirmAfter)
	}
	return a.config.Replicator.Underway(w.Key, &w.Rank)
}

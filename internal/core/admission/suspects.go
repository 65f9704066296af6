package admission

import (
	"maps"
	"slices"
	"time"
)

// Builders behind one proxy share an address, and so one upload at a time. An address therefore has a second account
// for the keys whose bids have lately failed there, which leaves the first to the rest. More keys buy no more accounts.

// suspectName names a key at an address.
func suspectName(class class, offer *Offer) accountName {
	return accountName{class: class, address: offer.Sender, builder: offer.Rank.Builder}
}

// suspect moves a failed bid's key to its address's second account, with the bids that wait.
func (a *Admission) suspect(failed *waiting) {
	from := failed.account
	if from.class == member {
		return
	}
	if a.suspects[suspectName(from.class, &failed.Offer)] = a.Now + doubt; from.suspects {
		return
	}
	for _, q := range a.queues {
		if q.lanes[from] == nil {
			continue
		}
		for _, w := range slices.DeleteFunc(slices.Clone(q.lanes[from].offers), func(w *waiting) bool { return w.Rank.Builder != failed.Rank.Builder }) {
			a.remove(w)
			w.account = a.open(accountName{class: from.class, address: from.address, suspects: true}, from.network)
			a.count(w.account, +1)
			a.count(from, -1)
			a.add(q, w)
		}
	}
}

func (a *Admission) isSuspect(class class, offer *Offer) bool {
	return a.Now < a.suspects[suspectName(class, offer)]
}

func (a *Admission) forgetSuspects() {
	maps.DeleteFunc(a.suspects, func(_ accountName, until time.Duration) bool { return a.Now >= until })
}

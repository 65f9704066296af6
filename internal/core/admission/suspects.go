package admission

import (
	"maps"
	"slices"
	"time"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
)

// Builders behind one proxy share an address, and so one upload at a time. An address therefore has a second account
// for the keys whose bids have lately failed there, which leaves the first to the rest. More keys buy no more accounts.

// slowAfter leaves the next bid at the address time to be saved within a second.
const slowAfter = 400 * time.Millisecond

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
	if a.suspects[suspectName(from.class, &failed.Offer)] = a.Now + doubt; !from.suspects {
		a.changeAccount(from, failed.Rank.Builder)
	}
}

// setSlowAside treats the key of a slow bid as a suspect until that ends, if the second account is free. Its failure may take seconds to come.
func (a *Admission) setSlowAside() {
	var slow []*waiting
	for _, w := range a.uploading {
		if from := w.account; from.class != member && !from.suspects && from.offers > 1 && a.Now-w.uploadingSince >= slowAfter {
			slow = append(slow, w)
		}
	}
	slices.SortFunc(slow, rankOrder)
	for _, w := range slow {
		from := w.account
		if to := a.accounts[from.other()]; to != nil && to.offers > 0 {
			continue
		}
		to := a.open(from.other(), from.network)
		w.account, w.aside, to.uploading, from.uploading = to, true, true, false
		a.suspects[suspectName(from.class, &w.Offer)] = a.Now + doubt
		a.count(to, +1)
		a.changeAccount(from, w.Rank.Builder)
		a.count(from, -1)
		a.file(from)
	}
}

// acquit undoes setSlowAside for a bid that was valid.
func (a *Admission) acquit(w *waiting) {
	if w.aside {
		w.aside = false
		delete(a.suspects, suspectName(w.account.class, &w.Offer))
		a.changeAccount(w.account, w.Rank.Builder)
	}
}

// changeAccount moves a key's waiting bids to their address's other account.
func (a *Admission) changeAccount(from *account, key auction.PublicKey) {
	for _, q := range a.queues {
		if q.lanes[from] == nil {
			continue
		}
		for _, w := range slices.DeleteFunc(slices.Clone(q.lanes[from].offers), func(w *waiting) bool { return w.Rank.Builder != key }) {
			a.remove(w)
			w.account = a.open(from.other(), from.network)
			a.count(w.account, +1)
			a.count(from, -1)
			a.add(q, w)
		}
	}
}

func (n accountName) other() accountName {
	n.suspects = !n.suspects
	return n
}

func (a *Admission) isSuspect(class class, offer *Offer) bool {
	return a.Now < a.suspects[suspectName(class, offer)]
}

func (a *Admission) forgetSuspects() {
	maps.DeleteFunc(a.suspects, func(_ accountName, until time.Duration) bool { return a.Now >= until })
}

package sim

import (
	"math/bits"
	"slices"
	"time"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/core/headers"
	"github.com/tollgate-relay/tollgate/internal/core/host"
	"github.com/tollgate-relay/tollgate/internal/core/message"
	"github.com/tollgate-relay/tollgate/internal/core/node"
	"github.com/tollgate-relay/tollgate/internal/core/visibility"
)

// askHeader asks one relay for an auction's winner, as of a moment if one is given, however late it is.
func (w *world) askHeader(r *relay, key auction.Key, asOf *time.Duration, done func(host.Answer)) {
	w.query(r, headers.Query{Key: key, Moment: asOf}, done)
}

// query does as a relay does: it tries the latest snapshot, and then the node.
func (w *world) query(r *relay, q headers.Query, done func(host.Answer)) {
	if !r.up() {
		return
	}
	p := r.process
	q.Key = q.Key.Bare()
	answered := func(a host.Answer) {
		a = w.vet(q, a)
		if done != nil || w.trace.Gossip {
			w.logf("%v serves %s: %v", p, describeKey(q.Key), w.outcome(a))
		}
		w.checkHeader(p, q, a)
		if done != nil {
			done(a)
		}
	}
	p.run(func() {
		w.checkNetworkTime(p)
		if bid, sure := p.snapshot.Winner(q, p.clocks().Mono); sure {
			w.count("header: from the snapshot")
			answered(host.Answer{Bid: bid})
			return
		}
		p.ask(&request{what: "header", answered: answered}, func(id host.RequestID) node.Event { return node.Header{Request: id, Query: q} })
	})
}

// checkAgreement compares two answers that were given as of one moment.
func (w *world) checkAgreement(r *relay, key auction.Key, asOf time.Duration, first, second host.Answer) {
	same := w.ledger.find(first.Bid) == w.ledger.find(second.Bid)
	if excuse := w.agreementExcuse(key, asOf); excuse != "" {
		w.excuses("two winners, as "+excuse, !same)
		return
	}
	w.count("checked: agreement")
	if w.chaos.skewed.active() {
		w.count("checked: agreement with clocks out")
	}
	if !w.steadySince(asOf - settleTime) {
		w.count("checked: agreement amid faults")
	}
	if !same {
		w.violate(Agreed, "%v served %v as of %v, and another relay %v", r, w.outcome(second), asOf, w.outcome(first))
	}
}

// agreementExcuse returns the first of P5's conditions that did not hold, if any.
func (w *world) agreementExcuse(key auction.Key, asOf time.Duration) string {
	since := asOf - settleTime
	switch {
	case len(w.rivals(key)) > 1 && (w.ledger.announcedAt[key.Bare()] > since || !w.steadySince(since)):
		return "feeds were changing their attributes"
	case !w.keepsTimeSince(asOf):
		return "network time may have been wrong"
	}
	return ""
}

// word is how far a voter has spoken, and in which of its runs.
type word struct {
	by    *process
	until message.Milli
}

// checkWord sees that a voter speaks for no moment that its last run did, while relays remember that. Two relays could otherwise prove two winners.
func (p *process) checkWord(m *message.Words) {
	w := p.world
	seat := slices.Index(w.roster.AllVoters(), p.ID)
	if w.rosters.changing || seat < 0 || m.Voters>>seat&1 == 0 || !w.chaos.skewed.absentSince(w.now-2*clockMemory) {
		return
	}
	own := m.Spans[bits.OnesCount64(m.Voters&(1<<seat-1))]
	if last := p.word; last.by != nil && last.by != p && m.At+own.Since < last.until && visibility.Horizon(w.now) < last.until.Time() {
		w.violate(Agreed, "%v speaks from %v, and its last run spoke until %v", p, (m.At + own.Since).Time(), last.until.Time())
	}
	p.word = word{p, m.At + own.Until}
}

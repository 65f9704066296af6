package metrics

import (
	"cmp"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/tollgate-relay/tollgate/internal/ops/slots"
)

// unlisted stands for every builder without a name, so that a stranger cannot make a series.
const unlisted = "unlisted"

type outcomes struct{ builderBids, auctionsWon, slots *prometheus.CounterVec }

func newOutcomes(registry prometheus.Registerer) outcomes {
	counter := func(name, help string, labels ...string) *prometheus.CounterVec {
		vector := prometheus.NewCounterVec(prometheus.CounterOpts{Name: prefix + name, Help: help}, labels)
		registry.MustRegister(vector)
		return vector
	}
	o := outcomes{
		builderBids: counter("builder_bids_total", "Bids that came in at this relay, by the builder that they name and by answer. "+
			"A bid may be refused before its signature is checked.", "builder", "outcome"),
		auctionsWon: counter("builder_auctions_won_total", "Slots in which the builder's block was delivered. Every relay counts each slot.", "builder"),
		slots:       counter("slots_total", "Slots by what became of them, as far as this relay's own clients were concerned.", "outcome"),
	}
	// An alert on a rate misses the first event of a series that did not exist.
	for _, outcome := range slots.Outcomes {
		o.slots.WithLabelValues(string(outcome))
	}
	return o
}

// BuilderBid counts the answer to a bid. The builder's name is empty unless it is listed.
func (o outcomes) BuilderBid(builder string, result error) {
	o.builderBids.WithLabelValues(cmp.Or(builder, unlisted), outcomeOf(result)).Inc()
}

// AuctionWon counts a slot for the builder whose block was delivered.
func (o outcomes) AuctionWon(builder string) {
	o.auctionsWon.WithLabelValues(cmp.Or(builder, unlisted)).Inc()
}

// SlotEnded counts a slot.
func (o outcomes) SlotEnded(outcome slots.Outcome) { o.slots.WithLabelValues(string(outcome)).Inc() }

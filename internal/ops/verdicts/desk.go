package verdicts

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/core/roster"
	"github.com/tollgate-relay/tollgate/internal/ingest/stream"
	"github.com/tollgate-relay/tollgate/internal/ops/config"
	"github.com/tollgate-relay/tollgate/internal/ops/status"
	"github.com/tollgate-relay/tollgate/internal/ops/survey"
	"github.com/tollgate-relay/tollgate/internal/peer/rpc"
	"github.com/tollgate-relay/tollgate/internal/records/ledger"
)

// Config is what a Desk works with.
type Config struct {
	Book   *Book
	Self   roster.RelayID
	Peers  rpc.Peers
	Relays func(auction.Slot) []config.Member
	// Leavers names the relays that may have taken bids for a slot, and have since left the roster.
	Leavers func(auction.Slot) []string
	// Public reports whether anybody can learn an auction's best bids.
	Public    func(auction.Key) bool
	Delivered func(auction.Slot) (ledger.Row, bool)
}

// Desk answers look-ups from all relays' books.
type Desk struct {
	config Config
	survey *survey.Survey[question, stream.Verdicts]
}

// NewDesk also gives this relay's verdicts to the peers that ask.
func NewDesk(c Config) *Desk {
	turn := make(chan struct{}, 1) // so that look-ups take one core at most
	return &Desk{c, survey.New(c.Peers, c.Self, "verdicts/1/find", func(ctx context.Context, q question) stream.Verdicts {
		select {
		case turn <- struct{}{}:
			defer func() { <-turn }()
			return c.Book.find(q, c.Public)
		case <-ctx.Done():
			return stream.Verdicts{Gaps: []stream.Gap{{Reason: noAnswer}}}
		}
	})}
}

// LookUp asks every relay on behalf of a builder, whom the caller has authenticated at an address.
func (d *Desk) LookUp(ctx context.Context, bid Ref, asker string) (*stream.Verdicts, error) {
	replies := d.survey.Ask(ctx, survey.Patience, d.config.Relays(bid.Slot), question{bid, asker})
	all := survey.WithSilent(replies, d.config.Leavers(bid.Slot))
	for i := len(replies); i < len(all); i++ {
		all[i].Answer = &stream.Verdicts{Gaps: []stream.Gap{{Reason: left}}}
	}
	r := join(all)
	if len(r.Bids)+len(r.Unattributed) == 0 {
		return nil, whyNone(r.Gaps)
	}
	if row, found := d.config.Delivered(bid.Slot); found {
		if r.Delivered = rivalOf(row.Key, row.Rank, 0); row.IsContested() {
			r.Delivered.Value = ""
		}
	}
	return r, nil
}

func join(replies []survey.Reply[stream.Verdicts]) *stream.Verdicts {
	r := &stream.Verdicts{Bids: []stream.Verdict{}, Unattributed: []stream.Verdict{}, Gaps: []stream.Gap{}}
	for _, reply := range replies {
		part := cmp.Or(reply.Answer, &stream.Verdicts{Gaps: []stream.Gap{{Reason: noAnswer}}})
		add := func(all *[]stream.Verdict, verdicts []stream.Verdict) {
			for _, v := range verdicts {
				v.Relay = reply.Relay
				*all = append(*all, v)
			}
			slices.SortStableFunc(*all, func(a, b stream.Verdict) int { return cmp.Compare(a.ReceivedAt, b.ReceivedAt) })
		}
		add(&r.Bids, part.Bids)
		add(&r.Unattributed, part.Unattributed)
		for _, gap := range part.Gaps {
			r.Gaps = append(r.Gaps, stream.Gap{Relay: reply.Relay, Reason: gap.Reason})
		}
	}
	return r
}

// whyNone denies a bid only if no relay has a gap.
func whyNone(gaps []stream.Gap) error {
	if len(gaps) == 0 {
		return auction.Refuse(auction.UnknownBid, "every relay answered, and none was sent this bid while its slot was on sale")
	}
	relays := map[string][]string{}
	for _, gap := range gaps {
		relays[gap.Reason] = append(relays[gap.Reason], gap.Relay)
	}
	var causes []string
	for _, reason := range slices.Sorted(maps.Keys(relays)) {
		causes = append(causes, fmt.Sprintf("at %s, %s (%s)", status.Some(relays[reason]), wordsFor[reason], reason))
	}
	code := auction.Expired
	if len(relays[noAnswer])+len(relays[inFlight]) > 0 {
		code = auction.Unavailable // asking again may help
	}
	return auction.Refuse(code, "the relays cannot tell what became of this bid: %s", strings.Join(causes, "; "))
}

package slots

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"sync"

	"github.com/ethereum/go-ethereum/common"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/core/roster"
	"github.com/tollgate-relay/tollgate/internal/ops/config"
	"github.com/tollgate-relay/tollgate/internal/ops/status"
	"github.com/tollgate-relay/tollgate/internal/ops/survey"
	"github.com/tollgate-relay/tollgate/internal/peer/rpc"
	"github.com/tollgate-relay/tollgate/internal/records/ledger"
)

// Teller makes stories from the relays' records.
type Teller struct {
	recorder    *Recorder
	survey      *survey.Survey[Span, []Record]
	relays      func() []config.Member
	builderName func(auction.PublicKey) string
	delivered   func(auction.Slot) (ledger.Row, bool)
}

// NewTeller also gives this relay's records to the peers that ask.
func NewTeller(
	recorder *Recorder, book *ledger.Ledger, peers rpc.Peers, self roster.RelayID, relays func() []config.Member, builderName func(auction.PublicKey) string,
) *Teller {
	summaries := func(_ context.Context, span Span) []Record { return append([]Record{}, recorder.Summaries(span)...) }
	return &Teller{recorder, survey.New(peers, self, "slots/1/records", summaries), relays, builderName, book.DeliveredIn}
}

// Tell asks every relay, and returns a story for each slot, oldest first.
func (t *Teller) Tell(ctx context.Context, span Span) (stories Stories) {
	replies := t.survey.Ask(ctx, survey.Patience, t.relays(), span)
	for _, slot := range span.slots() {
		story := t.recorder.story(slot, t.Sale(slot), t.recorder.withLeavers(slot, replies))
		if story.Winner != nil {
			t.name(&story, story.Winner.Bid)
		}
		for _, leader := range story.leaders() {
			t.name(&story, leader.item.Bid)
		}
		for _, entry := range gather(&story, func(r *Record) []Entry { return r.Entries }) {
			t.name(&story, entry.item.Bid)
		}
		stories = append(stories, story)
	}
	return stories
}

// Sale returns the ledger's bid for a slot, or nil. Unlike the records, it outlives restarts and the relay that published.
func (t *Teller) Sale(slot auction.Slot) *Winner {
	if row, found := t.delivered(slot); found {
		return saleOf(row)
	}
	return nil
}

func saleOf(row ledger.Row) *Winner {
	return &Winner{Bid: bidOf(row.Key, row.Rank), Signed: true, Inferred: row.IsInferred()}
}

func (t *Teller) name(story *Story, bid Bid) {
	key := auction.PublicKey(bid.Builder)
	if name := t.builderName(key); name != "" {
		story.Builders[key.String()] = name
	}
}

// mostReviewers is the largest network in which followers too ask every relay about a slot. All would ask at once.
const mostReviewers = 64

// Review judges a slot that is over. It asks the other relays only if this one's record looks bad,
// since another may have served or published the block. So a quiet network sends nothing.
func (t *Teller) Review(ctx context.Context, self string, slot auction.Slot) Story {
	span := Span{slot, 1}
	story := t.recorder.ownStory(slot, t.Sale(slot), self)
	_, unsure := first(story.blocks(), func(q Request) bool { return q.Refusal.Code != auction.UnknownBid })
	unsure = story.Outcome == Unsold && unsure || story.Outcome == Delivered && story.isHearsay()
	if story.Outcome == Missed || story.Outcome == Empty || story.Outcome == Unknown || unsure || story.disputed {
		relays := t.relays()
		if len(relays) > mostReviewers && !slices.ContainsFunc(relays, func(m config.Member) bool { return m.Name == self && m.Voter }) {
			return Story{Slot: slot, Outcome: Unknown}
		}
		return t.Tell(ctx, span)[0]
	}
	return story
}

// ReviewBeaconNodes says how the relay's own beacon nodes let it down in a slot, if they did: they announced a
// parent long after the first peer, or never one that most regions did. Only the second case needs others asked.
func (t *Teller) ReviewBeaconNodes(ctx context.Context, slot auction.Slot) (fault string) {
	span := Span{slot, 1}
	others := sync.OnceValue(func() []survey.Reply[[]Record] {
		return t.survey.Ask(ctx, survey.Patience, survey.OnePerRegion(t.relays(), int(slot)), span)
	})
	for _, record := range t.recorder.Summaries(span) {
		fault = record.beaconFault(status.InMillis(t.recorder.network.SlotDuration/6), others)
	}
	return fault
}

func (r *Record) beaconFault(patience status.Millis, others func() []survey.Reply[[]Record]) string {
	for _, p := range r.Parents {
		switch {
		case p.Abandoned != nil || r.Partial:
		case p.Announced == nil && mostAnnounced(others(), p.Hash):
			return fmt.Sprintf("they never announced parent %s, which most regions did, so they are far behind or on another fork", short(p.Hash))
		case p.Announced != nil && *p.Announced-p.Opened > patience:
			return fmt.Sprintf("they announced its auction %s after another relay's nodes did", *p.Announced-p.Opened)
		}
	}
	return ""
}

func mostAnnounced(replies []survey.Reply[[]Record], parent common.Hash) bool {
	announced := 0
	for _, reply := range replies {
		for _, record := range *cmp.Or(reply.Answer, &[]Record{}) {
			if p := record.parent(parent); p != nil && p.Announced != nil && p.Abandoned == nil {
				announced++
			}
		}
	}
	return 2*announced > len(replies)
}

func (r *Recorder) story(slot auction.Slot, sale *Winner, replies []survey.Reply[[]Record]) Story {
	s := Story{Slot: slot, Start: r.network.SlotStart(slot), Witnesses: []Witness{}, Silent: []string{}, Blank: []string{}, Builders: map[string]string{}}
	s.sale, s.due = sale, status.InMillis(r.network.AttestationsDue(slot)-r.network.LengthOf(slot)/24)
	for _, reply := range replies {
		if reply.Answer == nil {
			s.Silent = append(s.Silent, reply.Relay)
		} else if i := slices.IndexFunc(*reply.Answer, func(record Record) bool { return record.Slot == slot }); i < 0 {
			s.Blank = append(s.Blank, reply.Relay)
		} else {
			s.Witnesses = append(s.Witnesses, Witness{reply.Relay, (*reply.Answer)[i]})
		}
	}
	s.judge(slot <= r.Closed())
	return s
}

func (r *Recorder) ownStory(slot auction.Slot, sale *Winner, self string) Story {
	return r.story(slot, sale, []survey.Reply[[]Record]{{Relay: self, Answer: new(r.Summaries(Span{slot, 1}))}})
}

// Closed returns the last slot for which no more bids or blocks are taken.
func (r *Recorder) Closed() auction.Slot {
	return r.network.SlotAt(r.now().Add(-r.network.LengthOf(r.network.SlotAt(r.now())) / 3))
}

// OutcomeOf judges a sale in the ledger by this relay's own records.
func (r *Recorder) OutcomeOf(row ledger.Row) Outcome {
	story := r.ownStory(row.Key.Slot, saleOf(row), "")
	return story.SureOutcome()
}

// SureOutcome is Unknown for a delivered block until the witnesses' own nodes have gone on to the next slot.
func (s *Story) SureOutcome() Outcome {
	if s.Outcome == Delivered && s.isHearsay() {
		return Unknown
	}
	return s.Outcome
}

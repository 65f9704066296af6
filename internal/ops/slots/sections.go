package slots

import (
	"cmp"
	"fmt"
	"math/big"
	"slices"
	"strings"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/ops/config"
	"github.com/tollgate-relay/tollgate/internal/ops/status"
)

// A story shows this many bids and requests. The JSON has every record whole.
const shownBids, shownRequests = 5, 10

// section is one part of a story, which text.go and page.go lay out.
type section struct {
	Heading string
	Items   []item
}

// item is one parent, bid or request: a short label, and the lines that tell of it.
type item struct {
	Label string
	Lines []string
}

func newItem(label, format string, args ...any) item {
	return item{label, []string{fmt.Sprintf(format, args...)}}
}

func (i *item) add(format string, args ...any) {
	i.Lines = append(i.Lines, fmt.Sprintf(format, args...))
}

// headline says who won, and for how much.
func (s *Story) headline() string {
	switch w := s.Winner; {
	case w != nil && w.Inferred:
		return fmt.Sprintf("%s won, probably with %s", s.builder(w.Builder), roughEther(w.Value))
	case w != nil && w.Signed:
		return fmt.Sprintf("%s won with %s", s.builder(w.Builder), roughEther(w.Value))
	case w != nil:
		return fmt.Sprintf("%s bid the most, %s", s.builder(w.Builder), roughEther(w.Value))
	case s.Outcome == Unknown || s.Outcome == Delivered || s.Outcome == Missed:
		return "no record of its bids"
	case len(s.leaders()) > 0:
		return "no bid on a parent that stayed on the chain"
	}
	return "no bid"
}

// sources says whose records the story rests on.
func (s *Story) sources() (lines []string) {
	lines = []string{fmt.Sprintf("Times count from its start, at %s. Relays with a record: %d.", s.Start.UTC().Format(time.DateTime+" UTC"), len(s.Witnesses))}
	if len(s.Silent) > 0 {
		lines = append(lines, fmt.Sprintf("No answer from %s.", status.Some(s.Silent)))
	}
	if len(s.Blank) > 0 && len(s.Witnesses) > 0 {
		lines = append(lines, fmt.Sprintf("No record at %s.", status.Some(s.Blank)))
	}
	if partial := s.partial(); len(partial) > 0 {
		lines = append(lines, fmt.Sprintf("Only part of the slot is on record at %s, after a restart or a pause.", status.Some(partial)))
	}
	return lines
}

func (s *Story) bidsHeading() string {
	var offered, saved int
	for _, witness := range s.Witnesses {
		offered, saved = offered+witness.Offered, saved+witness.Saved
	}
	if gaps, _ := s.gaps(); gaps == 0 {
		return fmt.Sprintf("Best bids, of %d received and %d saved", offered, saved)
	}
	led := len(groups(s.leaders(), func(l Leader) Bid { return l.Bid }))
	return fmt.Sprintf("Best bids, of at least %d received and %d saved", max(offered, led), max(saved, led))
}

func (s *Story) sections() []section {
	header := func(q Request) string {
		if q.Block == (common.Hash{}) {
			return "no bid"
		}
		return fmt.Sprintf("%s for %s", short(q.Block), ether(q.Value))
	}
	return slices.DeleteFunc([]section{
		{"Parents", s.parentItems()},
		{s.bidsHeading(), s.bidItems()},
		{"Requests for a header", requestItems(s.headers(), header)},
		{"Signed blocks", requestItems(s.blocks(), func(q Request) string { return "block " + short(q.Block) + " delivered" })},
		{"Publishing", s.publicationItems()},
		{"Refusals", s.refusalItems()},
		{"Problems during the auction", s.problemItems()},
	}, func(part section) bool { return len(part.Items) == 0 })
}

// groups collects the items that are alike, in the order in which each kind first appears.
func groups[T any, K comparable](all []seen[T], keyOf func(T) K) (grouped [][]seen[T]) {
	places := map[K]int{}
	for _, s := range all {
		place, known := places[keyOf(s.item)]
		if !known {
			place, places[keyOf(s.item)], grouped = len(grouped), len(grouped), append(grouped, nil)
		}
		grouped[place] = append(grouped[place], s)
	}
	return grouped
}

func relaysOf[T any](group []seen[T]) string {
	var names []string
	for _, s := range group {
		if !slices.Contains(names, s.relay) {
			names = append(names, s.relay)
		}
	}
	return status.Some(names)
}

// spread words when the first and the last relay saw something.
func spread[T any](s *Story, group []seen[T], at func(T) status.Millis) string {
	if group = firstHand(s, group); len(group) == 0 {
		return "at a time that no whole record has"
	}
	order := func(a, b seen[T]) int { return cmp.Compare(at(a.item), at(b.item)) }
	earliest, latest := slices.MinFunc(group, order), slices.MaxFunc(group, order)
	if len(group) == 1 {
		return fmt.Sprintf("at %s at %s", moment(at(earliest.item)), earliest.relay)
	}
	return fmt.Sprintf("at %s, within %s at %d relays (%s last)", moment(at(earliest.item)), at(latest.item)-at(earliest.item), len(group), latest.relay)
}

func (s *Story) parentItems() (items []item) {
	for _, group := range groups(gather(s, func(r *Record) []Parent { return r.Parents }), func(p Parent) common.Hash { return p.Hash }) {
		p := group[0].item
		parent := newItem(short(p.Hash), "proposer %#x…, opened %s", p.Proposer[:4], spread(s, group, func(p Parent) status.Millis { return p.Opened }))
		if heard := slices.DeleteFunc(firstHand(s, group), func(p seen[Parent]) bool { return p.item.Announced != nil }); len(heard) > 0 {
			parent.add("not announced by the beacon nodes of %s", relaysOf(heard))
		}
		if gone := slices.DeleteFunc(group, func(p seen[Parent]) bool { return p.item.Abandoned == nil }); len(gone) > 0 {
			parent.add("abandoned in a reorg %s", spread(s, gone, func(p Parent) status.Millis { return *p.Abandoned }))
		}
		items = append(items, parent)
	}
	return items
}

// bidItems tells of the best bids, with those on abandoned parents last, and then of any other that was signed.
func (s *Story) bidItems() (items []item) {
	leaders, entries := s.leaders(), gather(s, func(r *Record) []Entry { return r.Entries })
	var bids []Entry
	for _, leader := range leaders {
		bids = append(bids, Entry{Bid: leader.item.Bid, Saved: true})
	}
	for _, entry := range entries {
		bids = append(bids, entry.item)
	}
	standing := slices.Collect(s.standing(func(r *Record) []Parent { return r.Parents }))
	stands := func(e Entry) int { return min(slices.Index(standing, e.Parent), 0) }
	slices.SortStableFunc(bids, func(a, b Entry) int { return cmp.Or(stands(b)-stands(a), b.compare(a)) })
	told, blocks := map[Bid]bool{}, s.blocks()
	for _, bid := range bids {
		_, signed := first(blocks, func(q Request) bool { return q.Block == bid.Block })
		if told[bid.Bid] || len(told) >= shownBids && !signed {
			continue
		}
		told[bid.Bid] = true
		course := newItem(short(bid.Block), "%s from %s, on parent %s", ether(bid.Value), s.builder(bid.Builder), short(bid.Parent))
		if w := s.Winner; w != nil && w.Signed && w.Bid == bid.Bid && w.Inferred {
			course.add("signed by the proposer, probably at this value")
		} else if w != nil && w.Signed && w.Bid == bid.Bid {
			course.add("signed by the proposer")
		}
		for _, entry := range entries {
			if entry.item.Bid == bid.Bid {
				course.add("reached %s at %s%s", entry.relay, moment(entry.item.Arrived), path(entry.item))
			}
		}
		if led := slices.DeleteFunc(slices.Clone(leaders), func(l seen[Leader]) bool { return l.item.Bid != bid.Bid }); len(led) > 0 {
			led = slices.CompactFunc(led, func(a, b seen[Leader]) bool { return a.relay == b.relay }) // it leads again if a better one is withdrawn
			course.add("became the best %s", spread(s, led, func(l Leader) status.Millis { return l.Visible }))
		}
		items = append(items, course)
	}
	return items
}

func path(e Entry) (text string) {
	for _, step := range e.Steps {
		text += fmt.Sprintf(", %s %s", step.Name, step.After.Signed())
	}
	if e.Refusal.Code != "" {
		text += ", then " + e.Refusal.String()
	}
	return text
}

func (s *Story) builder(key config.PublicKey) string {
	return cmp.Or(s.Builders[auction.PublicKey(key).String()], fmt.Sprintf("%#x…", key[:4]))
}

// requestItems has an item for each caller and answer. It shows those nearest the slot's start, when its proposer calls.
func requestItems(requests []seen[Request], success func(Request) string) (items []item) {
	grouped := groups(requests, Request.alike)
	left := max(len(grouped)-shownRequests, 0)
	for range left {
		if last := len(grouped) - 1; grouped[0][0].item.offCenter() > grouped[last][0].item.offCenter() {
			grouped = grouped[1:]
		} else {
			grouped = grouped[:last]
		}
	}
	for _, group := range grouped {
		q, count := group[0].item, 0
		for _, r := range group {
			q.Took, count = max(q.Took, r.item.Took), count+r.item.Count
		}
		answer := q.Refusal.String()
		if q.Refusal.Code == "" {
			answer = success(q)
		}
		request := newItem(moment(q.At), "%s got %s", q.Caller, answer)
		request.add("%d × at %s, within %s", count, relaysOf(group), q.Took)
		items = append(items, request)
	}
	if left > 0 {
		items = append(items, newItem("…", "and %d more, which the JSON has", left))
	}
	return items
}

func (s *Story) publicationItems() (items []item) {
	for _, group := range groups(s.publications(), func(p Publication) string { return p.Problem }) {
		p := group[0].item
		attempt := newItem(moment(p.At), "%s", cmp.Or(p.Problem, short(p.Block)+" validated and broadcast"))
		attempt.add("at %s, the first in %s", relaysOf(group), p.Took)
		items = append(items, attempt)
	}
	return items
}

func (s *Story) refusalItems() (items []item) {
	for _, group := range groups(gather(s, func(r *Record) []Tally { return r.Refusals }), func(t Tally) string { return t.Request + string(t.Code) }) {
		total, t := 0, group[0].item
		for _, tally := range group {
			total += tally.item.Count
		}
		items = append(items, newItem(fmt.Sprintf("%d × %s", total, t.Request), "%s, at %s", t.Refusal, relaysOf(group)))
	}
	return items
}

func (s *Story) problemItems() (items []item) {
	for _, group := range groups(gather(s, func(r *Record) []status.Problem { return r.Problems }), func(p status.Problem) string { return p.Detail }) {
		items = append(items, newItem(group[0].item.Check, "%s, at %s", group[0].item.Detail, relaysOf(group)))
	}
	return items
}

func short(hash common.Hash) string { return fmt.Sprintf("%#x…", hash[:5]) }

func ether(wei Wei) string { return config.Ether(wei).String() + " ETH" }

// roughEther rounds to five decimals, unless that would leave nothing.
func roughEther(wei Wei) string {
	rounded := new(big.Rat).SetFrac(auction.Value(wei).Big(), big.NewInt(1e18)).FloatString(5)
	if rough := strings.TrimSuffix(strings.TrimRight(rounded, "0"), "."); rough != "0" {
		return rough + " ETH"
	}
	return ether(wei)
}

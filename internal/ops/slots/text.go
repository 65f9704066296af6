package slots

import (
	"cmp"
	"fmt"
	"io"
	"slices"
	"strings"
	"text/tabwriter"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/ops/config"
	"github.com/tollgate-relay/tollgate/internal/ops/status"
)

// The text shows this many bids and requests. The JSON has every record whole.
const shownBids, shownRequests = 5, 10

// Stories is the body of GET /slots.
type Stories []Story

// Write prints a line for each story.
func (stories Stories) Write(out io.Writer) error {
	w := tabwriter.NewWriter(out, 0, 0, 2, ' ', 0)
	fmt.Fprintln(w, "SLOT\tOUTCOME\tWHY")
	for _, s := range stories {
		fmt.Fprintf(w, "%d\t%s\t%s\n", s.Slot, s.Outcome, s.Cause)
	}
	if len(stories) > 0 && len(stories[0].Silent) > 0 {
		fmt.Fprintf(w, "\nNo answer from %s, which may have served or published more.\n", status.Some(stories[0].Silent))
	}
	return w.Flush()
}

// Write prints the story for a person.
func (s *Story) Write(out io.Writer) error {
	w := tabwriter.NewWriter(out, 0, 0, 2, ' ', 0)
	fmt.Fprintf(w, "Slot %d is %s: %s.\n", s.Slot, strings.ToUpper(string(s.Outcome)), s.Cause)
	fmt.Fprintf(w, "Times count from its start, at %s. Relays with a record: %d.\n", s.Start.UTC().Format(time.DateTime+" UTC"), len(s.Witnesses))
	if len(s.Silent) > 0 {
		fmt.Fprintf(w, "No answer from %s.\n", status.Some(s.Silent))
	}
	if len(s.Blank) > 0 && len(s.Witnesses) > 0 {
		fmt.Fprintf(w, "No record at %s.\n", status.Some(s.Blank))
	}
	section := func(heading string, lines []string) {
		if len(lines) > 0 {
			fmt.Fprintf(w, "\n%s\n  %s\n", heading, strings.Join(lines, "\n  "))
		}
	}
	var offered, saved int
	for _, witness := range s.Witnesses {
		offered, saved = offered+witness.Offered, saved+witness.Saved
	}
	section("Parents", s.parentLines())
	section(fmt.Sprintf("Best bids, of %d received and %d saved", offered, saved), s.bidLines())
	section("Requests for a header", requestLines(s.headers(), func(q Request) string {
		if q.Block == (common.Hash{}) {
			return "no bid"
		}
		return fmt.Sprintf("%s for %s", short(q.Block), ether(q.Value))
	}))
	section("Signed blocks", requestLines(s.blocks(), func(q Request) string { return "block " + short(q.Block) + " delivered" }))
	section("Publishing", s.publicationLines())
	section("Refusals", s.refusalLines())
	section("Problems during the auction", s.problemLines())
	return w.Flush()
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
		names = append(names, s.relay)
	}
	return status.Some(slices.Compact(names))
}

// spread words when the first and the last relay saw something.
func spread[T any](group []seen[T], at func(T) status.Millis) string {
	order := func(a, b seen[T]) int { return cmp.Compare(at(a.item), at(b.item)) }
	earliest, latest := slices.MinFunc(group, order), slices.MaxFunc(group, order)
	if len(group) == 1 {
		return fmt.Sprintf("at %s at %s", moment(at(earliest.item)), earliest.relay)
	}
	return fmt.Sprintf("at %s, within %s at %d relays (%s last)", moment(at(earliest.item)), at(latest.item)-at(earliest.item), len(group), latest.relay)
}

func (s *Story) parentLines() (lines []string) {
	for _, group := range groups(gather(s, func(r *Record) []Parent { return r.Parents }), func(p Parent) common.Hash { return p.Hash }) {
		p := group[0].item
		lines = append(lines, fmt.Sprintf("%s\tproposer %#x…, opened %s", short(p.Hash), p.Proposer[:4], spread(group, func(p Parent) status.Millis { return p.Opened })))
		if heard := slices.DeleteFunc(slices.Clone(group), func(p seen[Parent]) bool { return p.item.Announced != nil }); len(heard) > 0 {
			lines = append(lines, "\tnot announced by the beacon nodes of "+relaysOf(heard))
		}
		if gone := slices.DeleteFunc(group, func(p seen[Parent]) bool { return p.item.Abandoned == nil }); len(gone) > 0 {
			lines = append(lines, "\tabandoned in a reorg "+spread(gone, func(p Parent) status.Millis { return *p.Abandoned }))
		}
	}
	return lines
}

// bidLines tells of the best bids, with those on abandoned parents last, and then of any other that was signed.
func (s *Story) bidLines() (lines []string) {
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
		lines = append(lines, fmt.Sprintf("%s\t%s from %s, on parent %s", short(bid.Block), ether(bid.Value), s.builder(bid.Builder), short(bid.Parent)))
		for _, entry := range entries {
			if entry.item.Bid == bid.Bid {
				lines = append(lines, fmt.Sprintf("\treached %s at %s%s", entry.relay, moment(entry.item.Arrived), path(entry.item)))
			}
		}
		if led := slices.DeleteFunc(slices.Clone(leaders), func(l seen[Leader]) bool { return l.item.Bid != bid.Bid }); len(led) > 0 {
			lines = append(lines, "\tbecame the best "+spread(led, func(l Leader) status.Millis { return l.Visible }))
		}
	}
	return lines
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

// requestLines has a line for each caller and answer. It shows those nearest the slot's start, when its proposer calls.
func requestLines(requests []seen[Request], success func(Request) string) (lines []string) {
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
		lines = append(lines, fmt.Sprintf("%s\t%s got %s", moment(q.At), q.Caller, answer), fmt.Sprintf("\t%d × at %s, within %s", count, relaysOf(group), q.Took))
	}
	if left > 0 {
		lines = append(lines, fmt.Sprintf("and %d more, which --json shows", left))
	}
	return lines
}

func (s *Story) publicationLines() (lines []string) {
	for _, group := range groups(s.publications(), func(p Publication) string { return p.Problem }) {
		p := group[0].item
		lines = append(lines, fmt.Sprintf("%s\t%s\tin %s\t%s", moment(p.At), relaysOf(group), p.Took, cmp.Or(p.Problem, short(p.Block)+" validated and broadcast")))
	}
	return lines
}

func (s *Story) refusalLines() (lines []string) {
	for _, group := range groups(gather(s, func(r *Record) []Tally { return r.Refusals }), func(t Tally) string { return t.Request + string(t.Code) }) {
		total, t := 0, group[0].item
		for _, tally := range group {
			total += tally.item.Count
		}
		lines = append(lines, fmt.Sprintf("%d × %s\t%s, at %s", total, t.Request, t.Refusal, relaysOf(group)))
	}
	return lines
}

func (s *Story) problemLines() (lines []string) {
	for _, group := range groups(gather(s, func(r *Record) []status.Problem { return r.Problems }), func(p status.Problem) string { return p.Detail }) {
		lines = append(lines, fmt.Sprintf("%s: %s", relaysOf(group), group[0].item.Detail))
	}
	return lines
}

func short(hash common.Hash) string { return fmt.Sprintf("%#x…", hash[:5]) }

func ether(wei Wei) string { return config.Ether(wei).String() + " ETH" }

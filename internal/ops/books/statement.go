package books

import (
	"context"
	"fmt"
	"net/url"

	"github.com/fxamacker/cbor/v2"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/ops/status"
)

// fetchAhead is how many requests a statement has under way.
const fetchAhead = 3

// Difference is a place where the chain and the relays' record do not agree, or could not be compared.
type Difference struct {
	Slot auction.Slot `json:"slot,string"`
	What string       `json:"what"`
}

// Summary is what a statement says beside its lines.
type Summary struct {
	Extent
	Total Amounts
	// Opening and Closing are the first and last balances that were read in its slots, if any were.
	Opening, Closing *Balance
	// Entries are those of its balances that have a builder for the first time.
	Entries     []Balance
	Differences []Difference
	Wallet      WalletCheck
	// Unread counts the slots whose page is missing. None of their sales is in the statement.
	Unread auction.Slot

	balances  balances
	seams     seams
	unreadEnd auction.Slot
}

// Read gives each line of a range to visit, in order, from the books of the voter with an admin listener.
func Read(ctx context.Context, admin, from, to string, visit func(*Line)) (*Summary, error) {
	s := &Summary{}
	if err := status.Fetch(ctx, admin, "/books?"+url.Values{"from": {from}, "to": {to}}.Encode(), &s.Extent); err != nil {
		return nil, err
	} else if s.Epoch == 0 || s.Epoch > slotsPerRequest {
		return nil, fmt.Errorf("%s is no relay's admin listener", admin)
	}
	s.balances.epoch = s.Epoch
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var sent refills
	enter := func(sheets []*worked) {
		for _, sheet := range sheets {
			if sheet.first < s.End {
				s.enter(sheet, visit)
			}
		}
	}
	for answer := range s.fetch(ctx, admin) {
		part := <-answer
		if part.err != nil {
			return nil, part.err
		}
		for i := range part.sheets {
			enter(sent.add(&part.sheets[i], s.Epoch))
		}
	}
	enter(sent.flush())
	s.differ(s.Wallet.UncheckedFrom, s.Wallet.difference())
	return s, ctx.Err()
}

// worked is a folio whose lines have been worked out. Its page is nil if that is missing.
type worked struct {
	first auction.Slot
	page  *Page
	lines []Line
}

type fetched struct {
	sheets []worked
	err    error
}

// fetch begins early, for the bids that the first balance has yet to lose, and ends late, for the last refills' deposits.
func (s *Summary) fetch(ctx context.Context, admin string) <-chan chan fetched {
	answers := make(chan chan fetched, fetchAhead-1)
	first := max(s.First/s.Epoch*s.Epoch, s.Begins+(owedEpochs+1)*s.Epoch) - (owedEpochs+1)*s.Epoch
	step, needed, end := slotsPerRequest/s.Epoch*s.Epoch, s.End, s.End+queueSlots
	go func() {
		defer close(answers)
		for at := first; at < end; at += step {
			answer := make(chan fetched, 1)
			select {
			case answers <- answer:
			case <-ctx.Done():
				return
			}
			go func() {
				sheets, err := fetchSome(ctx, admin, at, min(at+step, end), needed)
				answer <- fetched{sheets, err}
			}()
		}
	}()
	return answers
}

// fetchSome treats a page from needed on as missing if it cannot be worked out.
func fetchSome(ctx context.Context, admin string, first, end, needed auction.Slot) (sheets []worked, _ error) {
	var encoded []byte
	var folios []Folio
	if err := status.Fetch(ctx, admin, fmt.Sprintf("/books/pages?first=%d&end=%d", first, end), &encoded); err != nil {
		return nil, err
	} else if err := cbor.Unmarshal(encoded, &folios); err != nil {
		return nil, err
	}
	for _, f := range folios {
		sheet := worked{first: f.First}
		if len(f.Page) > 0 {
			page, err := decodePage(f.Page)
			if err == nil {
				sheet.lines, err = f.lines(&page)
			}
			if err == nil {
				sheet.page = &page
			} else if f.First < needed {
				return nil, err
			}
		}
		sheets = append(sheets, sheet)
	}
	return sheets, nil
}

func (s *Summary) has(slot auction.Slot) bool { return s.First <= slot && slot < s.End }

func (s *Summary) differ(slot auction.Slot, what string) {
	if what != "" && s.has(slot) {
		s.Differences = append(s.Differences, Difference{slot, what})
	}
}

func (s *Summary) enter(sheet *worked, visit func(*Line)) {
	if sheet.page == nil {
		s.miss(max(sheet.first, s.First), min(sheet.first+s.Epoch, s.End))
		return
	}
	for i := range sheet.lines {
		if line := &sheet.lines[i]; s.has(line.Slot) {
			s.Total.add(&line.Amounts)
			s.differ(line.Slot, line.Difference)
			s.Wallet.add(line)
			visit(line)
		}
	}
	for _, b := range sheet.page.Blocks {
		s.checkBalances(b.Slot)
		s.balances.add(b)
		s.differ(b.Slot, s.seams.add(sheet.page, b))
		if b.Unchecked && s.has(b.Slot) {
			s.Wallet.miss(b.Slot)
		}
	}
	s.checkBalances(sheet.first + s.Epoch)
	s.balances.note(sheet.page)
}

const unread = "the books lack the pages from here on, since this voter is behind the others, or none has yet read those blocks from its beacon node"

func (s *Summary) miss(first, end auction.Slot) {
	if first < end {
		if s.Unread == 0 || first != s.unreadEnd {
			s.differ(first, unread)
		}
		s.Unread, s.unreadEnd = s.Unread+end-first, end
	}
	s.balances, s.seams = balances{epoch: s.Epoch, blindUntil: end + owedEpochs*s.Epoch}, seams{}
}

func (s *Summary) checkBalances(slot auction.Slot) {
	for {
		balance, difference, found := s.balances.before(slot)
		if !found {
			return
		} else if s.differ(balance.Slot, difference); !s.has(balance.Slot) {
			continue
		}
		if len(balance.Entered) > 0 {
			s.Entries = append(s.Entries, balance)
		}
		if s.Closing = &balance; s.Opening == nil {
			s.Opening = &balance
		}
	}
}

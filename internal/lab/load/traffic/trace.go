package traffic

import (
	"bytes"
	"cmp"
	"encoding/csv"
	"errors"
	"fmt"
	"io"
	"maps"
	"math"
	"math/big"
	"os"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"

	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
)

// traceColumns are the columns that a trace must have, in any order. It may have a clientColumn too.
var traceColumns = []string{"slot", "time_ms", "builder", "relay", "parent", "value", "items"}

const (
	clientColumn = "client"

	maxTraceItems = 60_000
	maxTraceBlobs = 256
	maxTraceTime  = time.Minute
	blobBytes     = 137_264
	maxBidBytes   = 19 << 20
)

// trace is a recorded schedule.
type trace map[auction.Slot][]Bid

func (t trace) Bids(slot auction.Slot) []Bid { return t[slot] }

func loadTrace(settings Settings, relays []Relay, seed uint64, first auction.Slot) (Source, error) {
	text := []byte(settings.TraceText)
	if settings.Trace != "" {
		var err error
		if text, err = os.ReadFile(settings.Trace); err != nil {
			return nil, fmt.Errorf("read the bid trace: %w", err)
		}
	}
	t, err := parseTrace(bytes.NewReader(text), settings, relays)
	if err != nil {
		return nil, fmt.Errorf("bid trace %s: %w", cmp.Or(settings.Trace, "in trace_text"), err)
	}
	return t.startingAt(first, settings, seed), nil
}

// startingAt moves the trace so that it starts in slot first, and chooses the client of each bid that names none.
func (t trace) startingAt(first auction.Slot, settings Settings, seed uint64) trace {
	lowest := slices.Min(slices.Collect(maps.Keys(t)))
	moved := make(trace, len(t))
	for slot, bids := range t {
		sortByDue(bids)
		rng := Rand(seed, "encodings", uint64(slot))
		for i := range bids {
			if !bids[i].clientNamed {
				bids[i].Encoding = settings.drawEncoding(rng)
			}
		}
		moved[slot-lowest+first] = bids
	}
	return moved
}

func parseTrace(r io.Reader, settings Settings, relays []Relay) (trace, error) {
	text, err := io.ReadAll(transform.NewReader(r, unicode.BOMOverride(transform.Nop)))
	if err != nil {
		return nil, err
	}
	rows := newRowReader(string(text))
	p := &traceParser{maxBuilders: settings.Builders, relays: relays, builders: map[string]int{}, items: map[auction.Slot]*slotItems{}}
	t := trace{}
	for {
		row, err := rows.Read()
		if errors.Is(err, io.EOF) {
			break
		} else if err != nil {
			return nil, err // names the line
		}
		if err := p.addRow(t, row); err != nil {
			line, _ := rows.FieldPos(0)
			return nil, fmt.Errorf("line %d: %w", line, err)
		}
	}
	if len(t) == 0 {
		return nil, errors.New("it has no bids")
	}
	return t, nil
}

// A comment needs a space after its #, since a spreadsheet writes a failed cell as #N/A.
var comment = regexp.MustCompile(`(?m)^#( .*)?$`)

// newRowReader reads CSV as spreadsheets save it, split by commas, semicolons or tabs.
func newRowReader(text string) *csv.Reader {
	text = strings.NewReplacer("\r\n", "\n", "\r", "\n").Replace(text)
	text = comment.ReplaceAllString(text, "")
	rows := csv.NewReader(strings.NewReader(text))
	if i := strings.IndexAny(text, ",;\t"); i >= 0 {
		rows.Comma = rune(text[i])
	}
	rows.FieldsPerRecord, rows.TrimLeadingSpace = -1, rows.Comma != '\t'
	return rows
}

type traceParser struct {
	maxBuilders int
	relays      []Relay
	header      []string
	builders    map[string]int
	items       map[auction.Slot]*slotItems
}

func (p *traceParser) addRow(t trace, row []string) error {
	for i := range row {
		row[i] = strings.TrimSpace(row[i])
	}
	switch {
	case strings.Join(row, "") == "":
		return nil
	case strings.HasPrefix(row[0], "#"):
		return fmt.Errorf("%q is not a value; if the line is a comment, put a space after the #", row[0])
	case p.header == nil:
		return p.setHeader(row)
	case len(row) != len(p.header):
		return fmt.Errorf("it has %d fields, but the header has %d", len(row), len(p.header))
	}
	field := func(name string) string { return row[slices.Index(p.header, name)] }
	number, err := strconv.ParseUint(field("slot"), 10, 63)
	if err != nil {
		return fmt.Errorf("slot %q is not a whole number", field("slot"))
	}
	slot := auction.Slot(number)
	if p.items[slot] == nil {
		p.items[slot] = &slotItems{txs: map[string]Tx{}, blobs: map[string]int{}}
	}
	var bid Bid
	var errs [7]error
	bid.Due, errs[0] = parseDue(field("time_ms"))
	bid.Builder, errs[1] = p.builder(field("builder"))
	bid.Relays, errs[2] = p.relaysNamed(field("relay"))
	bid.Parent, errs[3] = parseParent(field("parent"))
	bid.Value, errs[4] = parseValue(field("value"))
	bid.Txs, bid.Blobs, errs[5] = p.items[slot].parse(field("items"))
	if slices.Contains(p.header, clientColumn) && field(clientColumn) != "" {
		bid.clientNamed = true
		bid.Encoding, errs[6] = parseClient(field(clientColumn))
	}
	t[slot] = append(t[slot], bid)
	return errors.Join(errs[:]...)
}

func (p *traceParser) setHeader(row []string) error {
	for _, name := range row {
		p.header = append(p.header, strings.ToLower(name))
	}
	for _, name := range append(slices.Clip(traceColumns), clientColumn) {
		switch i := slices.Index(p.header, name); {
		case i < 0 && name == clientColumn:
		case i < 0:
			return fmt.Errorf(`the header lacks the column %q; it needs %s, and any line above it must start with "# "`,
				name, strings.Join(traceColumns, ","))
		case slices.Contains(p.header[i+1:], name):
			return fmt.Errorf("the header has the column %q twice", name)
		}
	}
	return nil
}

// builder numbers builders in order of appearance.
func (p *traceParser) builder(name string) (int, error) {
	if name == "" {
		return 0, errors.New("the builder has no name")
	}
	if _, known := p.builders[name]; !known {
		if len(p.builders) == p.maxBuilders {
			return 0, fmt.Errorf("builder %q is one more than the scenario's %d; raise traffic.builders", name, p.maxBuilders)
		}
		p.builders[name] = len(p.builders)
	}
	return p.builders[name], nil
}

// relaysNamed resolves a list of relays' names or numbers.
func (p *traceParser) relaysNamed(list string) (indexes []int, err error) {
	for _, name := range strings.Fields(list) {
		i := slices.IndexFunc(p.relays, func(r Relay) bool { return r.Name == name })
		if number, err := strconv.Atoi(name); i < 0 && err == nil {
			i = number
		}
		if i < 0 || i >= len(p.relays) {
			return nil, fmt.Errorf("there is no relay %q; give a name such as %q, or a number below %d", name, p.relays[0].Name, len(p.relays))
		}
		indexes = append(indexes, i)
	}
	if len(indexes) == 0 {
		return nil, errors.New("the bid names no relay")
	}
	return indexes, nil
}

func parseDue(text string) (time.Duration, error) {
	millis, err := strconv.ParseFloat(text, 64)
	if err != nil || math.IsNaN(millis) || math.Abs(millis) > float64(maxTraceTime.Milliseconds()) {
		return 0, fmt.Errorf("time_ms %q is not a number of milliseconds within %v of the slot's start", text, maxTraceTime)
	}
	return time.Duration(millis * float64(time.Millisecond)), nil
}

func parseParent(text string) (int, error) {
	if text == "" || strings.EqualFold(text, "head") {
		return FollowHead, nil
	}
	if n, err := strconv.Atoi(text); err == nil && n > 0 {
		return n, nil
	}
	return 0, fmt.Errorf(`parent %q is neither "head" nor a number from 1`, text)
}

func parseClient(text string) (Encoding, error) {
	switch encoding := Encoding(strings.ToLower(text)); {
	case encoding == HeaderFirst:
		return "", nil
	case slices.Contains(allEncodings, encoding):
		return encoding, nil
	default:
		return "", fmt.Errorf("client %q is neither %q nor a whole body's encoding, one of %q", text, HeaderFirst, allEncodings)
	}
}

func parseValue(text string) (value auction.Value, err error) {
	wei, ok := new(big.Int).SetString(text, 10)
	if !ok || wei.Sign() <= 0 || wei.BitLen() > 8*len(value) {
		return value, fmt.Errorf("value %q is not a positive whole number of wei", text)
	}
	wei.FillBytes(value[:])
	return value, nil
}

// slotItems remembers the payload items that a slot's bids have named.
type slotItems struct {
	txs   map[string]Tx
	blobs map[string]int
}

func (s *slotItems) parse(list string) (txs []Tx, blobs []int, err error) {
	bytes := 0
	for _, item := range strings.Fields(list) {
		name, size, _ := strings.Cut(item, ":")
		if size == "blob" {
			if _, known := s.blobs[name]; !known {
				s.blobs[name] = len(s.blobs)
			}
			blobs = append(blobs, s.blobs[name])
			bytes += blobBytes
			continue
		}
		tx, err := s.tx(name, size)
		if err != nil {
			return nil, nil, fmt.Errorf("item %q: %w", item, err)
		}
		txs = append(txs, tx)
		bytes += int(tx.Size)
	}
	switch {
	case len(txs) == 0 || len(txs) > maxTraceItems:
		return nil, nil, fmt.Errorf("the bid has %d transactions, but needs 1 to %d", len(txs), maxTraceItems)
	case len(blobs) > maxBlobs || len(s.blobs) > maxTraceBlobs:
		return nil, nil, fmt.Errorf("a bid may have %d blobs, and a slot %d", maxBlobs, maxTraceBlobs)
	case bytes > maxBidBytes:
		return nil, nil, fmt.Errorf("the items total %d bytes, but a bid may have %d", bytes, maxBidBytes)
	}
	return txs, blobs, nil
}

func (s *slotItems) tx(name, sizeText string) (Tx, error) {
	size, err := strconv.ParseUint(sizeText, 10, 32)
	if err != nil || size == 0 || size > maxTxBytes {
		return Tx{}, fmt.Errorf("write NAME:blob, or NAME:BYTES with 1 to %d bytes", maxTxBytes)
	}
	padded := max(uint32(size), MinTxBytes)
	if _, known := s.txs[name]; !known {
		s.txs[name] = Tx{ID: uint32(len(s.txs)), Size: padded}
	}
	if tx := s.txs[name]; tx.Size != padded {
		return Tx{}, fmt.Errorf("it had %d bytes earlier in the slot", tx.Size)
	}
	return s.txs[name], nil
}

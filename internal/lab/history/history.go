// Package history records what clients sent to a relay network and got back,
// along with the chain's events and the faults injected. A history file holds
// one JSON record a line, in any order, so files merge by concatenation.
package history

// History is everything recorded in a run. Its lists are in no particular order.
type History struct {
	Run          Run
	Bids         []*Bid
	Asks         []*Ask
	Offers       []*Offer
	Leaves       []*Leaf
	Tops         []*Top
	Signings     []*Signing
	Deliveries   []*Delivery
	ReadBacks    []*ReadBack
	Publications []*Publication
	ChainEvents  []*ChainEvent
	Faults       []*Fault
	Samples      []*Sample
	Timings      []*Timings
	Pings        []*Ping
	Debts        []*Debt
	Resumes      []*Resume
	Executions   []*Execution
	Terms        []*Terms
	AddressLists []*AddressList
}

// Record is a Run, Bid, Ask, Offer, Leaf, Top, Signing, Delivery, ReadBack, Publication,
// ChainEvent, Fault, Sample, Timings, Ping, Debt, Resume, Execution, Terms or AddressList, or a pointer to one.
type Record interface{ line() Line }

// Line is one line of a history file. Exactly one field is set.
type Line struct {
	Run         *Run         `json:"run,omitempty"`
	Bid         *Bid         `json:"bid,omitempty"`
	Ask         *Ask         `json:"ask,omitempty"`
	Offer       *Offer       `json:"offer,omitempty"`
	Leaf        *Leaf        `json:"leaf,omitempty"`
	Top         *Top         `json:"top,omitempty"`
	Signing     *Signing     `json:"signing,omitempty"`
	Delivery    *Delivery    `json:"delivery,omitempty"`
	ReadBack    *ReadBack    `json:"read_back,omitempty"`
	Publication *Publication `json:"publication,omitempty"`
	ChainEvent  *ChainEvent  `json:"chain_event,omitempty"`
	Fault       *Fault       `json:"fault,omitempty"`
	Sample      *Sample      `json:"sample,omitempty"`
	Timings     *Timings     `json:"timings,omitempty"`
	Ping        *Ping        `json:"ping,omitempty"`
	Debt        *Debt        `json:"debt,omitempty"`
	Resume      *Resume      `json:"resume,omitempty"`
	Execution   *Execution   `json:"execution,omitempty"`
	Terms       *Terms       `json:"terms,omitempty"`
	AddressList *AddressList `json:"address_list,omitempty"`
}

// LineOf returns a copy of the record as it is written in a file.
func LineOf(record Record) Line { return record.line() }

func (r Run) line() Line         { return Line{Run: &r} }
func (b Bid) line() Line         { return Line{Bid: &b} }
func (a Ask) line() Line         { return Line{Ask: &a} }
func (o Offer) line() Line       { return Line{Offer: &o} }
func (l Leaf) line() Line        { return Line{Leaf: &l} }
func (t Top) line() Line         { return Line{Top: &t} }
func (s Signing) line() Line     { return Line{Signing: &s} }
func (d Delivery) line() Line    { return Line{Delivery: &d} }
func (r ReadBack) line() Line    { return Line{ReadBack: &r} }
func (p Publication) line() Line { return Line{Publication: &p} }
func (e ChainEvent) line() Line  { return Line{ChainEvent: &e} }
func (f Fault) line() Line       { return Line{Fault: &f} }
func (s Sample) line() Line      { return Line{Sample: &s} }
func (t Timings) line() Line     { return Line{Timings: &t} }
func (p Ping) line() Line        { return Line{Ping: &p} }
func (d Debt) line() Line        { return Line{Debt: &d} }
func (r Resume) line() Line      { return Line{Resume: &r} }
func (e Execution) line() Line   { return Line{Execution: &e} }
func (t Terms) line() Line       { return Line{Terms: &t} }
func (l AddressList) line() Line { return Line{AddressList: &l} }

// Add appends copies of the records.
func (h *History) Add(records ...Record) {
	for _, record := range records {
		h.add(record.line())
	}
}

func (h *History) add(line Line) {
	if line.Run != nil {
		h.describe(line.Run)
	}
	appendIfSet(&h.Bids, line.Bid)
	appendIfSet(&h.Asks, line.Ask)
	appendIfSet(&h.Offers, line.Offer)
	appendIfSet(&h.Leaves, line.Leaf)
	appendIfSet(&h.Tops, line.Top)
	appendIfSet(&h.Signings, line.Signing)
	appendIfSet(&h.Deliveries, line.Delivery)
	appendIfSet(&h.ReadBacks, line.ReadBack)
	appendIfSet(&h.Publications, line.Publication)
	appendIfSet(&h.ChainEvents, line.ChainEvent)
	appendIfSet(&h.Faults, line.Fault)
	appendIfSet(&h.Samples, line.Sample)
	appendIfSet(&h.Timings, line.Timings)
	appendIfSet(&h.Pings, line.Ping)
	appendIfSet(&h.Debts, line.Debt)
	appendIfSet(&h.Resumes, line.Resume)
	appendIfSet(&h.Executions, line.Execution)
	appendIfSet(&h.Terms, line.Terms)
	appendIfSet(&h.AddressLists, line.AddressList)
}

func (h *History) describe(run *Run) {
	uncertainty := max(h.Run.ClockUncertainty, run.ClockUncertainty)
	if len(h.Run.Relays) == 0 {
		h.Run = *run
	}
	h.Run.ClockUncertainty = uncertainty
}

func appendIfSet[T any](list *[]*T, record *T) {
	if record != nil {
		*list = append(*list, record)
	}
}

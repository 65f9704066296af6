package submission

import (
	"cmp"
	"encoding/binary"
	"slices"
)

// Sections is an SSZ submission cut at its offsets.
type Sections struct {
	fork   Fork
	layout layout
	// Whole and execution start with the fixed parts of those containers.
	Whole, execution                                 []byte
	extraData, Transactions, Withdrawals, AccessList []byte
	bundle, Requests                                 []byte
}

// CutSections checks the offsets of a submission and of its execution payload.
func CutSections(fork Fork, submission []byte) (*Sections, error) {
	l := layoutOf(submission)
	outer, err := l.cut(submission)
	if err := cmp.Or(fork.checkLayout(l), err); err != nil {
		return nil, Malformed("submission", err)
	}
	return (&Sections{fork: fork, layout: l, Whole: submission, execution: outer[0], bundle: outer[1], Requests: outer[2]}).cutExecution()
}

// SectionsOf is CutSections for the fields of a submission that came in another container.
func SectionsOf(fork Fork, signed Signed, execution, requests []byte) (*Sections, error) {
	s := &Sections{fork: fork, execution: execution, Requests: requests}
	s.layout, s.Whole = signed.fixed()
	return s.cutExecution()
}

func (s *Sections) cutExecution() (*Sections, error) {
	inner, err := s.fork.executionLayout().cut(s.execution)
	if err != nil {
		return nil, Malformed(s.fork.String()+" execution payload", err)
	}
	inner = append(inner, nil) // for forks with no access list
	s.extraData, s.Transactions, s.Withdrawals, s.AccessList = inner[0], inner[1], inner[2], inner[3]
	return s, nil
}

// Frame encodes the submission without its transactions, access list and blobs.
func (s *Sections) Frame() []byte { return (&Body{Frame: s}).join().Bytes() }

// IsFrame reports whether the submission has nothing that belongs in other pieces.
func (s *Sections) IsFrame() bool {
	return len(s.Transactions) == 0 && len(s.AccessList) == 0 && slices.Equal(s.bundle, JoinBundle(nil).Bytes())
}

// DenebExecution encodes the fields that a frame's execution payload has in every fork.
func (s *Sections) DenebExecution() []byte {
	return executionLayout.join(s.execution, Rope{s.extraData}, nil, Rope{s.Withdrawals}).Bytes()
}

// SlotNumber is for Gloas and later.
func (s *Sections) SlotNumber() uint64 { return binary.LittleEndian.Uint64(s.execution[slotNumberAt:]) }

// JoinFrame encodes a frame from what ReadSigned, DenebExecution, SlotNumber and Requests give.
func JoinFrame(fork Fork, signed Signed, denebExecution []byte, slotNumber uint64, requests []byte) ([]byte, error) {
	inner, err := executionLayout.cut(denebExecution)
	if err != nil {
		return nil, err
	}
	fixed := make([]byte, slotNumberAt)
	copy(fixed, denebExecution)
	frame := &Sections{
		fork:      fork,
		execution: binary.LittleEndian.AppendUint64(fixed, slotNumber),
		extraData: inner[0], Withdrawals: inner[2], Requests: requests,
	}
	frame.layout, frame.Whole = signed.fixed()
	return frame.Frame(), fork.checkLayout(frame.layout)
}

// Execution encodes the execution payload.
func (b *Body) Execution() Rope {
	transactions := make([]Rope, len(b.Transactions))
	for i := range transactions {
		transactions[i] = Rope{b.Transactions[i].Data}
	}
	s, l := b.Frame, b.Frame.fork.executionLayout()
	fields := []Rope{{s.extraData}, Container(transactions...), {s.Withdrawals}, b.AccessList}
	return l.join(s.execution, fields[:len(l.offsetsAt)]...)
}

func (b *Body) join() Rope {
	return b.Frame.layout.join(b.Frame.Whole, b.Execution(), JoinBundle(b.Blobs), Rope{b.Frame.Requests})
}

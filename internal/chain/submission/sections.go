package submission

import (
	"encoding/binary"
	"slices"
)

// Sections is an SSZ submission cut at its offsets.
type Sections struct {
	fork Fork
	// Whole and execution start with the fixed parts of those containers.
	Whole, execution                                 []byte
	extraData, transactions, withdrawals, accessList []byte
	bundle, Requests                                 []byte
}

// CutSections checks the offsets of a submission and of its execution payload.
func CutSections(fork Fork, submission []byte) (*Sections, error) {
	outer, err := submissionLayout.cut(submission)
	if err != nil {
		return nil, Malformed("submission", err)
	}
	inner, err := fork.executionLayout().cut(outer[0])
	if err != nil {
		return nil, Malformed(fork.String()+" execution payload", err)
	}
	inner = append(inner, nil) // for forks with no access list
	return &Sections{
		fork: fork, Whole: submission, execution: outer[0], bundle: outer[1], Requests: outer[2],
		extraData: inner[0], transactions: inner[1], withdrawals: inner[2], accessList: inner[3],
	}, nil
}

// IsFrame reports whether the submission has nothing that belongs in other pieces.
func (s *Sections) IsFrame() bool {
	return len(s.transactions) == 0 && len(s.accessList) == 0 && slices.Equal(s.bundle, JoinBundle(nil).Bytes())
}

// DenebExecution encodes the fields that a frame's execution payload has in every fork.
func (s *Sections) DenebExecution() []byte {
	return executionLayout.join(s.execution, Rope{s.extraData}, nil, Rope{s.withdrawals}).Bytes()
}

// SlotNumber is for Gloas and later.
func (s *Sections) SlotNumber() uint64 { return binary.LittleEndian.Uint64(s.execution[slotNumberAt:]) }

// JoinFrame encodes a frame from what SignedTrace, DenebExecution, SlotNumber and Requests give.
func JoinFrame(fork Fork, trace [SignedTraceSize]byte, denebExecution []byte, slotNumber uint64, requests []byte) ([]byte, error) {
	inner, err := executionLayout.cut(denebExecution)
	if err != nil {
		return nil, err
	}
	fixed := make([]byte, slotNumberAt)
	copy(fixed, denebExecution)
	frame := &Sections{
		fork:      fork,
		Whole:     slices.Concat(trace[:TraceSize], make([]byte, PrefixSize-SignedTraceSize), trace[TraceSize:]),
		execution: binary.LittleEndian.AppendUint64(fixed, slotNumber),
		extraData: inner[0], withdrawals: inner[2], Requests: requests,
	}
	return (&Body{Frame: frame}).join().Bytes(), nil
}

// Execution encodes the execution payload.
func (b *Body) Execution() Rope {
	transactions := make([]Rope, len(b.Transactions))
	for i := range transactions {
		transactions[i] = Rope{b.Transactions[i].Data}
	}
	s, l := b.Frame, b.Frame.fork.executionLayout()
	fields := []Rope{{s.extraData}, Container(transactions...), {s.withdrawals}, b.AccessList}
	return l.join(s.execution, fields[:len(l.offsetsAt)]...)
}

func (b *Body) join() Rope {
	return submissionLayout.join(b.Frame.Whole, b.Execution(), JoinBundle(b.Blobs), Rope{b.Frame.Requests})
}

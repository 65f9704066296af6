package window

import (
	"cmp"
	"slices"
	"time"

	"github.com/tollgate-relay/tollgate/internal/core/message"
)

// Every builder needs cuts, so a pull cannot name them all. It names runs of the batches in which they were issued.
// A relay that has a batch has each of its cuts or a later step, and so need never be sent it again.

type batchName struct{ origin, number uint64 }

// batches are those that a relay has merged on one parent.
type batches struct {
	// runs are in order, and never change, since pulls share them.
	runs []message.Run
	cuts map[batchName]heldBatch
}

type heldBatch struct {
	cuts []message.Cut
	// nextSweep is the horizon from which it is next searched for spent cuts. That costs far more than sending them.
	nextSweep time.Duration
}

// batchSweep is how often that is.
const batchSweep = time.Second

// AddBatch notes a batch whose cuts are about to be merged, unless it has been already.
func (p *Parent) AddBatch(batch message.Batch) (isNew bool) {
	b, name := &p.batches, batchName{batch.Origin, batch.Number}
	if _, held := b.cuts[name]; held {
		return false
	} else if b.cuts == nil {
		b.cuts = map[batchName]heldBatch{}
	}
	b.cuts[name] = heldBatch{cuts: batch.Cuts}
	run := message.Run{Origin: batch.Origin, First: batch.Number, Last: batch.Number}
	from, _ := slices.BinarySearchFunc(b.runs, run, func(a, b message.Run) int {
		return cmp.Or(cmp.Compare(a.Origin, b.Origin), cmp.Compare(a.First, b.First))
	})
	to := from
	if to < len(b.runs) && b.runs[to].Origin == run.Origin && b.runs[to].First == run.Last+1 {
		run.Last, to = b.runs[to].Last, to+1
	}
	if from > 0 && b.runs[from-1].Origin == run.Origin && b.runs[from-1].Last+1 == run.First {
		run.First, from = b.runs[from-1].First, from-1
	}
	b.runs = slices.Concat(b.runs[:from], []message.Run{run}, b.runs[to:])
	return true
}

// Runs describes its batches to a peer.
func (p *Parent) Runs() []message.Run { return p.batches.runs }

// BatchesBeyond returns those that are in none of a peer's runs, without the cuts whose work others had done by the horizon.
func (p *Parent) BatchesBeyond(theirs []message.Run, horizon time.Duration) (missing []message.Batch) {
	for _, run := range p.batches.runs {
		for number := run.First; run.First <= number && number <= run.Last; number++ {
			for len(theirs) > 0 && cmp.Or(cmp.Compare(theirs[0].Origin, run.Origin), cmp.Compare(theirs[0].Last, number)) < 0 {
				theirs = theirs[1:]
			}
			if len(theirs) > 0 && theirs[0].Origin == run.Origin && theirs[0].First <= number {
				number = theirs[0].Last
				continue
			}
			missing = append(missing, message.Batch{Origin: run.Origin, Number: number, Cuts: p.swept(batchName{run.Origin, number}, horizon)})
		}
	}
	return missing
}

func (p *Parent) swept(name batchName, horizon time.Duration) []message.Cut {
	b := p.batches.cuts[name]
	if horizon < b.nextSweep {
		return b.cuts
	}
	b.nextSweep = horizon + batchSweep
	if isSpent := func(cut message.Cut) bool { return p.isSpent(cut, horizon) }; slices.ContainsFunc(b.cuts, isSpent) {
		b.cuts = slices.DeleteFunc(slices.Clone(b.cuts), isSpent)
	}
	p.batches.cuts[name] = b
	return b.cuts
}

func (p *Parent) isSpent(cut message.Cut, horizon time.Duration) bool {
	step := cut.On(p.Key)
	if step.IsCeiling() {
		return !p.ceilings[cut.Builder].Has(step)
	}
	at, passed := p.Unpledged.For(step).Passes(step)
	return passed && at <= horizon
}

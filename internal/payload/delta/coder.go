// Package delta codes a builder's access lists against its earlier ones, and bundles its transactions. Package payload expands them.
//
// Two stored bids of a busy builder are many changes apart, so the last list alone is a poor base. A Coder
// remembers each address and storage key once, with the bytes that followed it (journal/deltas.md).
package delta

import (
	"bytes"
	"slices"

	"github.com/tollgate-relay/tollgate/internal/base/guard"
	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/payload"
)

// A list is coded if one in worthwhile of its keys is known. Below that, coding takes longer than the bytes would.
const worthwhile = 4

// offsetBytes is what the limit on a submission's size counts for each piece.
const offsetBytes = 4

// Coder codes the payloads of one sender. How long it takes tells of the lists that it has seen, so
// senders must never share one. The zero value is ready. It is not safe for concurrent use.
type Coder struct {
	slot    auction.Slot
	memory  memory
	bundler bundler
	// list is the last one, and unlearned has the names of its runs if it went as it was.
	list      []byte
	unlearned []auction.Hash
}

// CodeAndBundle is Code for a builder, which may bundle the transactions that it has not sent yet.
func (c *Coder) CodeAndBundle(slot auction.Slot, p payload.Payload, sent func(name auction.Hash) bool) payload.Payload {
	if len(p) < 2 || p.IsDelta() {
		return p
	}
	c.try(func() { p = formOf(c.bundler.bundle(c.codeList(slot, p), sent), p) })
	return p
}

// Code returns a delta that stands for p, or else p itself if that is about as good.
func (c *Coder) Code(slot auction.Slot, p payload.Payload) payload.Payload {
	c.try(func() { p = formOf(c.codeList(slot, p), p) })
	return p
}

// try forgets everything after a panic on a list's bytes. The payload can still go as it is.
func (c *Coder) try(work func()) {
	if guard.Run(func() error { work(); return nil }) != nil {
		*c = Coder{}
	}
}

func formOf(d payload.Delta, plain payload.Payload) payload.Payload {
	if !d.WithinLimits() {
		return plain
	}
	if coded := d.Payload(); len(coded) <= payload.MaxPieces && coded.Size()+offsetBytes*len(coded) <= payload.MaxBytes {
		return coded
	}
	return plain
}

// codeList returns a delta that has only a rest, unless coding the list gains.
func (c *Coder) codeList(slot auction.Slot, p payload.Payload) payload.Delta {
	if slot != c.slot { // relays share pieces only within a slot
		*c = Coder{slot: slot}
	}
	runs := listOf(p)
	if runs == nil {
		return payload.Delta{Rest: p}
	}
	gains := c.Gains(slot, runs[0].Data)
	if c.join(runs); !gains {
		for _, run := range runs {
			c.unlearned = append(c.unlearned, run.Name)
		}
		return payload.Delta{Rest: p}
	}
	c.memory.prepare(len(c.list))
	c.memory.forgetBeyond(payload.MaxSourceBytes(len(c.list)) - len(c.list)/2)
	d := code(&c.memory, c.list)
	if d.Rest = slices.Concat(p[:1], p[1+len(runs):]); d.WithinLimits() {
		return d
	}
	return payload.Delta{Rest: p}
}

// Gains reports whether Code would code the list that starts with a run. Accounts are in the order of their addresses, so that is a fair sample.
func (c *Coder) Gains(slot auction.Slot, run []byte) bool {
	if c.Learn(); slot != c.slot || c.memory.bytes == 0 {
		return false
	}
	all, known := 0, 0
	c.try(func() {
		for _, key := range keysOf(run) {
			if all++; c.memory.find(key) != nowhere {
				known++
			}
		}
	})
	return known > 0 && known*worthwhile >= all
}

// Learn does the work that the last Code left for later. Call it once nothing waits for that payload, or the next will wait.
func (c *Coder) Learn() {
	if c.unlearned != nil {
		c.try(c.learn)
	}
}

func (c *Coder) learn() {
	c.memory.prepare(len(c.list))
	c.memory.forgetBeyond(payload.MaxSourceBytes(len(c.list)) - len(c.list))
	first := c.memory.next()
	for i, name := range c.unlearned {
		run := c.list[i*payload.RunBytes:]
		c.memory.add(payload.Piece{Name: name, Data: bytes.Clone(run[:min(len(run), payload.RunBytes)])})
	}
	for at, key := range keysOf(c.list) {
		c.memory.index(key, (first+at)%places)
	}
	c.unlearned = nil
}

// Bytes returns about how much memory the coder holds.
func (c *Coder) Bytes() int {
	return c.memory.bytes + len(c.memory.buckets)*4*len(bucket{}) + cap(c.list)
}

func (c *Coder) join(runs payload.Payload) {
	c.list = slices.Grow(c.list[:0], runs.Size())
	for _, run := range runs {
		c.list = append(c.list, run.Data...)
	}
}

// listOf returns the runs of a payload's access list, if it has several and a delta would be cut into the same.
func listOf(p payload.Payload) payload.Payload {
	if len(p) < 2 || p.IsDelta() {
		return nil
	}
	count := ListRuns(p[1].Data)
	if count == 0 || count >= len(p) || count*payload.RunBytes > payload.MaxMade {
		return nil
	}
	if last := len(p[count].Data); last == 0 || last > payload.RunBytes ||
		slices.ContainsFunc(p[1:count], func(run payload.Piece) bool { return len(run.Data) != payload.RunBytes }) {
		return nil
	}
	return p[1 : 1+count]
}

// ListRuns returns how many pieces an access list has, if data is the first of several, and otherwise 0.
// No transaction looks like that, as its piece has all that its RLP prefix announces.
func ListRuns(data []byte) int {
	if len(data) != payload.RunBytes || data[0] <= longList || data[0] > longList+3 {
		return 0
	}
	if size := longSize(data, longList); size > payload.RunBytes {
		return (size + payload.RunBytes - 1) / payload.RunBytes
	}
	return 0
}

package ethtest

import (
	"encoding/binary"
	"iter"
	"slices"
	"sync"
)

// AccessList returns an EIP-7928 block access list of about size bytes, for transactions that
// are known only by their names. Lists change from block to block as real ones do:
//
//   - A transaction always touches the same accounts and slots, which lie all over the list.
//   - Transactions run in an order of their own, as if by fee, so a new one shifts the indices after it.
//   - A change to a balance or slot alters every later value of it, and each transaction pays the coinbase.
//   - A transaction that trades in a pool writes other values everywhere if an earlier trade has changed.
func AccessList(size int, transactions iter.Seq[uint64]) []byte {
	return AccessListOf(size, slices.Collect(transactions), false)
}

var executions = sync.Pool{New: func() any { return new(execution) }}

// AccessListOf is AccessList for transactions that may run in the order given. It overwrites the names.
func AccessListOf(size int, names []uint64, inOrder bool) []byte {
	for i, name := range names {
		names[i] = mix(name, 0)
	}
	if !inOrder {
		slices.Sort(names)
	}
	names = names[:min(len(names), 1<<indexBits-1)]

	e := executions.Get().(*execution)
	defer executions.Put(e)
	*e = execution{
		accesses: e.accesses[:0], spare: e.spare, outcomes: append(e.outcomes[:0], 0),
		pools: make([]uint64, 1+size/bytesPerPool), popular: uint64(1 + size/bytesPerPopular), //nolint:gosec // not negative
	}
	for _, transaction := range names {
		e.run(dice(transaction), float64(size)/float64(len(names)))
	}
	e.sort()
	return e.encode(make(rlpWriter, 0, size+size/8))
}

// The rates in this file follow the lists of 81 mainnet blocks (journal/access-lists.md). A call
// stands for one mainnet transaction, and a longer list has more calls in each transaction.
const (
	senderBytes, callBytes        = 56, 280
	bytesPerPopular, bytesPerPool = 1500, 4000
)

// access packs an account, one of its fields, a slot and an index, so that numbers sort in the list's order.
type access uint64

const indexBits, slotBits, fieldBits, accountBits = 16, 22, 3, 23

// An account's fields, in the order of their encoding.
const storageChanges, storageReads, balanceChanges, nonceChanges, codeChanges, noField = 0, 1, 2, 3, 4, 5

func (a access) index() uint64   { return uint64(a) % (1 << indexBits) }
func (a access) place() uint64   { return uint64(a) >> indexBits }
func (a access) slot() uint64    { return a.place() % (1 << slotBits) }
func (a access) field() uint64   { return a.place() >> slotBits % (1 << fieldBits) }
func (a access) account() uint64 { return a.place() >> (slotBits + fieldBits) }

// execution gathers what a block's transactions do.
type execution struct {
	accesses, spare []access
	// outcomes has a number for each index, from which the values that it writes follow.
	outcomes []uint64
	// pools has the state of each slot that many transactions trade in.
	pools []uint64
	// popular is how many contracts are shared between transactions.
	popular uint64
}

func (e *execution) run(d dice, bytes float64) {
	index, outcome := uint64(len(e.outcomes)), d.roll()
	touch := func(account, field, slot uint64) {
		at := index
		switch slot %= 1 << slotBits; field {
		case storageChanges:
			slot &^= 1
		case storageReads: // no slot is both read and written
			slot, at = slot|1, 0
		}
		place := (account%(1<<accountBits)<<fieldBits|field)<<slotBits | slot
		e.accesses = append(e.accesses, access(place<<indexBits|at))
	}
	slots := func(account, field uint64, mean float64) {
		for range d.count(mean) {
			touch(account, field, d.roll())
		}
	}
	const coinbase = 0x4838b1
	sender := d.roll()
	touch(sender, balanceChanges, 0)
	touch(sender, nonceChanges, 0)
	touch(coinbase, balanceChanges, 0)

	for range d.count((bytes - senderBytes) / callBytes) {
		for range d.count(0.74) { // an account that no other transaction changes
			own := d.roll()
			slots(own, storageChanges, 1.9)
			slots(own, storageReads, 3.4)
			for range d.count(0.45) {
				touch(own, balanceChanges, 0)
			}
		}
		for range d.count(0.69) { // an account that is only read
			read := d.roll()
			touch(read, noField, 0)
			slots(read, storageReads, 1.6)
		}
		token := mix(d.favourite(e.popular), 1)
		slots(token, storageChanges, 1.2)
		slots(token, storageReads, 1.13)
		for range d.count(0.33) {
			touch(mix(d.favourite(e.popular), 1), balanceChanges, 0)
		}
		for range d.count(0.2) {
			pool := d.favourite(uint64(len(e.pools)))
			outcome = mix(outcome, e.pools[pool])
			e.pools[pool] = outcome
			touch(mix(pool, 1), storageChanges, 2)
			touch(mix(pool, 1), storageChanges, 4)
		}
	}
	e.outcomes = append(e.outcomes, outcome)
}

// sort is by radix, which is several times as fast here. Accesses are made in the order of their indices, so those bits need no pass.
func (e *execution) sort() {
	const digitBits = 12
	from, to := e.accesses, slices.Grow(e.spare[:0], len(e.accesses))[:len(e.accesses)]
	for shift := indexBits; shift < 64; shift += digitBits {
		var next [1 << digitBits]int32
		for _, a := range from {
			next[a>>shift%(1<<digitBits)]++
		}
		var total int32
		for digit, count := range next {
			next[digit], total = total, total+count
		}
		for _, a := range from {
			place := &next[a>>shift%(1<<digitBits)]
			to[*place] = a
			*place++
		}
		from, to = to, from
	}
	e.accesses, e.spare = slices.Compact(from), to
}

func (e *execution) encode(w rlpWriter) []byte {
	var scratch [32]byte
	rest := e.accesses
	writeSlot := func() { w.bytes(slotKey(&scratch, rest[0])) }
	// writeChanges takes the accesses to one place.
	writeChanges := func(valueBytes int) {
		place := rest[0].place()
		for value := place; len(rest) > 0 && rest[0].place() == place; rest = rest[1:] {
			value = mix(value, e.outcomes[rest[0].index()])
			change := w.open()
			w.index(rest[0].index())
			w.bytes(noise(&scratch, 0x80, value)[:valueBytes])
			w.close(change)
		}
	}
	list := w.open()
	for len(rest) > 0 {
		account, entry := rest[0].account(), w.open()
		w.bytes(noise(&scratch, 0, account, byte(account>>16), byte(account>>8), byte(account))[:20])
		for field := uint64(storageChanges); field <= codeChanges; field++ {
			items := w.open()
			for len(rest) > 0 && rest[0].account() == account && rest[0].field() == field {
				switch field {
				case storageChanges:
					slot := w.open()
					writeSlot()
					changes := w.open()
					writeChanges(12)
					w.close(changes)
					w.close(slot)
				case storageReads:
					writeSlot()
					rest = rest[1:]
				case balanceChanges:
					writeChanges(8)
				case nonceChanges:
					writeChanges(1)
				}
			}
			w.close(items)
		}
		for len(rest) > 0 && rest[0].account() == account {
			rest = rest[1:]
		}
		w.close(entry)
	}
	w.close(list)
	return w
}

// slotKey keeps the slots' order. A third are small numbers, and the rest look like hashes.
func slotKey(scratch *[32]byte, a access) []byte {
	slot := a.slot()
	key := noise(scratch, 0x80, a.place(), byte(slot>>16), byte(slot>>8), byte(slot))
	if slot < 1<<slotBits/3 {
		return key[:3]
	}
	return key
}

// noise fills scratch from a seed, after any bytes that it must start with. It sets
// the bits of lead in the first byte, since RLP allows a number no leading zero.
func noise(scratch *[32]byte, lead byte, seed uint64, start ...byte) []byte {
	for i := range uint64(4) {
		binary.BigEndian.PutUint64(scratch[8*i:], mix(seed, i))
	}
	copy(scratch[:], start)
	scratch[0] |= lead
	return scratch[:]
}

// dice is a SplitMix64 generator. A load makes a list for each of thousands of bids a second, so seeding must be free.
type dice uint64

func (d *dice) roll() uint64 {
	*d++
	return mix(uint64(*d), 0)
}

// count rounds mean up or down at random.
func (d *dice) count(mean float64) int { return int(mean + float64(d.roll()>>11)/(1<<53)) }

// favourite draws a number below n, and favours the low ones.
func (d *dice) favourite(n uint64) uint64 { return d.roll() % (1 + d.roll()%n) }

func mix(a, b uint64) uint64 {
	z := a*0x9e3779b97f4a7c15 + b + 1
	z = (z ^ z>>30) * 0xbf58476d1ce4e5b9
	z = (z ^ z>>27) * 0x94d049bb133111eb
	return z ^ z>>31
}

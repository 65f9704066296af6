package merge

import "encoding/binary"

// Name is a piece's name in a manifest.
type Name = [16]byte

// EncodeNames codes names as alternating runs: some that are new, and some copied from a place in base.
func EncodeNames(base, names []Name) (delta []byte) {
	places := make(map[Name]int, len(base))
	for i, name := range base {
		places[name] = i + 1
	}
	for at := 0; len(names) > 0; {
		fresh := 0
		for fresh < len(names) && places[names[fresh]] == 0 {
			fresh++
		}
		delta = binary.AppendVarint(delta, int64(fresh))
		for _, name := range names[:fresh] {
			delta = append(delta, name[:]...)
		}
		from, run := at, 0
		if names = names[fresh:]; len(names) > 0 {
			from = places[names[0]] - 1
		}
		for run < len(names) && from+run < len(base) && names[run] == base[from+run] {
			run++
		}
		delta = binary.AppendVarint(binary.AppendVarint(delta, int64(from-at)), int64(run))
		names, at = names[run:], from+run
	}
	return delta
}

// DecodeNames undoes EncodeNames.
func DecodeNames(base []Name, delta []byte) (names []Name, err error) {
	number := func(least, most int) int {
		value, n := binary.Varint(delta)
		if n <= 0 || value < int64(least) || value > int64(most) || len(names) > maxIndex {
			delta, err = nil, ErrMalformed
			return 0
		}
		delta = delta[n:]
		return int(value)
	}
	for at := 0; len(delta) > 0; {
		for range number(0, maxIndex) {
			if len(delta) < len(Name{}) {
				return nil, ErrMalformed
			}
			names, delta = append(names, Name(delta)), delta[len(Name{}):]
		}
		at += number(-at, len(base)-at)
		run := number(0, len(base)-at)
		names, at = append(names, base[at:at+run]...), at+run
	}
	return names, err
}

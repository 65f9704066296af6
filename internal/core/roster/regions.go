package roster

import "math/bits"

// Regions is a set of regions. The zero value is empty.
type Regions uint16

// With returns the set and one more region.
func (s Regions) With(region Region) Regions { return s | 1<<region }

// Without returns the set less one region.
func (s Regions) Without(region Region) Regions { return s &^ (1 << region) }

// Has reports whether a region is in the set.
func (s Regions) Has(region Region) bool { return s&(1<<region) != 0 }

// Len returns the number of regions in the set.
func (s Regions) Len() int { return bits.OnesCount16(uint16(s)) }

// All yields the regions in order.
func (s Regions) All(yield func(Region) bool) {
	for region := Region(0); s>>region != 0; region++ {
		if s.Has(region) && !yield(region) {
			return
		}
	}
}

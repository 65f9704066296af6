package proofs

import (
	"encoding/binary"

	bls "github.com/consensys/gnark-crypto/ecc/bls12-381"
	"github.com/consensys/gnark-crypto/ecc/bls12-381/fr"
	"golang.org/x/sys/cpu"
)

// newWide returns a verifier that works on eight points at a time, or nil without AVX-512 IFMA.
func newWide() Verifier {
	if !cpu.X86.HasAVX512IFMA || !cpu.X86.HasAVX512DQ {
		return nil
	}
	return newVerifier(wide{})
}

// point8 is eight points in projective coordinates, each below 2p. The formulas are those of
// Renes, Costello and Batina (2016), which hold for every pair of points on a curve of odd order.
type point8 struct{ x, y, z fp8 }

// pick sets each lane of p to that lane of the table's entry with the lane's index.
//
//go:noescape
func pick(p *point8, table *[16]point8, indices *[lanes]uint64)

type wide struct{}

func (wide) lanes() int       { return lanes }
func (wide) infinity() point8 { return point8{y: one} }

func (wide) add(p, q *point8) {
	var xx, yy, zz, xy, yz, xz, plus, minus fp8
	mul(&zz, &p.z, &q.z)
	mul(&xx, &p.x, &q.x)
	mul(&yy, &p.y, &q.y)
	mul2(&xz, &p.x, &q.z, &p.z, &q.x)
	times(&zz, &zz, 12)
	mul2(&xy, &p.x, &q.y, &p.y, &q.x)
	times(&xz, &xz, 12)
	mul2(&yz, &p.y, &q.z, &p.z, &q.y)
	times(&xx, &xx, 3)
	add(&plus, &yy, &zz)
	sub(&minus, &yy, &zz)
	sub(&zz, &zero, &xz)
	mul2(&p.y, &xx, &xz, &plus, &minus)
	mul2(&p.z, &xx, &xy, &yz, &plus)
	mul2(&p.x, &xy, &minus, &yz, &zz)
}

func (wide) double(p *point8) {
	var yy, zz, xy, yz, plus, minus fp8
	square(&zz, &p.z)
	square(&yy, &p.y)
	mul(&xy, &p.x, &p.y)
	times(&minus, &zz, 36)
	times(&zz, &zz, 12)
	mul(&yz, &p.y, &p.z)
	sub(&minus, &yy, &minus)
	add(&plus, &yy, &zz)
	times(&yy, &yy, 8)
	add(&xy, &xy, &xy)
	mul2(&p.y, &minus, &plus, &yy, &zz)
	mul(&p.z, &yy, &yz)
	mul(&p.x, &xy, &minus)
}

// inSubgroup is the test that gnark-crypto uses: p + seed²·φ(p) is infinite.
func (w wide) inSubgroup(p *point8) bool {
	q := *p
	mul(&q.x, &q.x, &cubeRoot)
	for range 2 {
		base := q
		for bit := 62; bit >= 0; bit-- {
			if w.double(&q); seed>>bit&1 == 1 {
				w.add(&q, &base)
			}
		}
	}
	w.add(&q, p)
	return q.z.allZero()
}

func (w wide) decode(compressed []byte) ([]point8, bool) {
	const together = 2 // so that one's multiplications fill the other's waits
	count := (len(compressed)/pointSize + lanes - 1) / lanes
	points := make([]point8, count, count+together)
	for at := 0; at < count; at += together {
		var flags [together][lanes]byte
		var powers [16][together]fp8
		group, squares := points[at:at+together], &powers[1]
		for i := range group {
			var ok bool
			x := &group[i].x
			if flags[i], ok = x.read(compressed[min((at+i)*lanes*pointSize, len(compressed)):]); !ok {
				return nil, false
			}
			square(&squares[i], x)
			mul2(&squares[i], &squares[i], x, &four, &one)
			group[i].y, group[i].z = one, one
		}
		for n := 2; n < len(powers); n++ {
			for i := range group {
				mul(&powers[n][i], &powers[n-1][i], &squares[i])
			}
		}
		for bit, digit := 379, uint(0); bit >= 0; bit-- {
			for i := range group {
				square(&group[i].y, &group[i].y)
			}
			if digit = (digit<<1 | rootExponent.Bit(bit)) & 15; bit%4 == 0 && digit != 0 {
				for i := range group {
					mul(&group[i].y, &group[i].y, &powers[digit][i])
				}
			}
		}
		for i := range group {
			if !group[i].finish(&squares[i], flags[i]) {
				return nil, false
			}
		}
	}
	return points, true
}

// read takes the x of up to eight points. An infinite one gets 0, which is on the curve.
func (x *fp8) read(compressed []byte) (flags [lanes]byte, ok bool) {
	infinite := [pointSize]byte{compressedFlag | infiniteFlag}
	for lane := range lanes {
		raw := infinite
		copy(raw[:], compressed[min(lane*pointSize, len(compressed)):])
		if flags[lane] = raw[0]; raw[0]&compressedFlag == 0 || raw[0]&infiniteFlag != 0 && raw != infinite {
			return flags, false
		}
		var padded [8 + pointSize]byte
		raw[0] &= 0x1f
		copy(padded[8:], raw[:])
		for i := range limbs {
			x[i][lane] = binary.BigEndian.Uint64(padded[pointSize-i*limbBits/8:]) >> (i * limbBits % 8) & limbMask
		}
		if x.compare(&modulus, lane) >= 0 {
			return flags, false
		}
	}
	mul(x, x, &entering)
	return flags, true
}

// finish checks that y is a root of ySquared, and applies the flags.
func (p *point8) finish(ySquared *fp8, flags [lanes]byte) bool {
	var rest, negative fp8
	square(&rest, &p.y)
	sub(&rest, &rest, ySquared)
	mul(&negative, &p.y, &minusOne)
	y := p.y.plain()
	for lane, flag := range flags {
		if flag&infiniteFlag != 0 {
			p.z.take(&zero, lane)
		} else if larger := y.compare(&halfModulus, lane) > 0; larger != (flag&largerFlag != 0) {
			p.y.take(&negative, lane)
		}
	}
	return rest.allZero()
}

// total takes four bits of every factor at a time.
func (w wide) total(points []point8, factors []fr.Element) (total bls.G1Affine) {
	tables, words := make([][16]point8, len(points)), make([][4]uint64, len(points)*lanes)
	for i := range tables {
		tables[i][0], tables[i][1] = w.infinity(), points[i]
		for n := 2; n < 16; n += 2 {
			tables[i][n] = tables[i][n/2]
			w.double(&tables[i][n])
			tables[i][n+1] = tables[i][n]
			w.add(&tables[i][n+1], &points[i])
		}
	}
	for i := range factors {
		words[i] = factors[i].Bits()
	}
	sum, term, begun := w.infinity(), point8{}, false
	for bit := 252; bit >= 0; bit -= 4 {
		for n := 0; n < 4 && begun; n++ {
			w.double(&sum)
		}
		for i := range tables {
			var digits [lanes]uint64
			for lane := range digits {
				digits[lane] = words[i*lanes+lane][bit/64] >> (bit % 64) & 15
			}
			if digits != [lanes]uint64{} {
				pick(&term, &tables[i], &digits)
				w.add(&sum, &term)
				begun = true
			}
		}
	}
	var all bls.G1Jac
	x, y, z := sum.x.elements(), sum.y.elements(), sum.z.elements()
	for i := range lanes {
		all.AddAssign(&bls.G1Jac{X: *x[i].Mul(&x[i], &z[i]), Y: *y[i].Mul(&y[i], &z[i]).Mul(&y[i], &z[i]), Z: z[i]})
	}
	return *total.FromJacobian(&all)
}

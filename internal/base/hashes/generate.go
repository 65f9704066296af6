//go:build ignore

// This program prints kernels_amd64.s.
package main

import (
	"fmt"
	"math"
	"math/big"
	"strings"
)

// Truth tables for VPTERNLOG, whose first input is its destination.
const xor3, choose, majority, xorAndNot = 0x96, 0xca, 0xe8, 0xd2

func emit(format string, args ...any) { fmt.Printf("\t"+format+"\n", args...) }

func data(name string, width int, values ...uint64) {
	for i, value := range values {
		fmt.Printf("DATA %s<>+%d(SB)/%d, $%#x\n", name, width*i, width, value)
	}
	fmt.Printf("GLOBL %s<>(SB), RODATA|NOPTR, $%d\n\n", name, width*len(values))
}

// kernel loads its arguments into DI, SI, BX and CX, and repeats a body with DX at each step of the last.
func kernel(name string, args []string, step int, before, body, after func()) {
	registers := []string{"DI", "SI", "BX", "CX"}
	fmt.Printf("TEXT ·%s(SB), NOSPLIT, $0-%d\n", name, 8*len(args))
	for i, arg := range args {
		emit("MOVQ %s+%d(FP), %s", arg, 8*i, registers[i])
	}
	emit("XORL DX, DX")
	before()
	fmt.Println("loop:")
	body()
	emit("ADDQ $%d, DX", step)
	emit("CMPQ DX, %s", registers[len(args)-1])
	emit("JB loop")
	after()
	emit("VZEROUPPER")
	emit("RET\n")
}

func processor() {
	fmt.Println("TEXT ·cpuid(SB), NOSPLIT, $0-20")
	emit("MOVL leaf+0(FP), AX\n\tXORL CX, CX\n\tCPUID\n\tMOVL AX, a+8(FP)\n\tMOVL BX, b+12(FP)\n\tMOVL CX, c+16(FP)\n\tRET\n")
	fmt.Println("TEXT ·savedRegisters(SB), NOSPLIT, $0-4")
	emit("XORL CX, CX\n\tXGETBV\n\tMOVL AX, ret+0(FP)\n\tRET\n")
}

func shaConstants() {
	var rounds []uint64
	for n := int64(2); len(rounds) < 64; n++ {
		if big.NewInt(n).ProbablyPrime(0) {
			rounds = append(rounds, uint64(math.Cbrt(float64(n))*(1<<32))%(1<<32))
		}
	}
	data("shaRounds", 4, rounds...)
	data("byteSwap", 8, 0x0405060700010203, 0x0c0d0e0f08090a0b)
}

// shaPair has each lane's state in two registers and its schedule in the next four. X0 is the instructions' own.
func shaPair() {
	each := func(do func(lane, abef, cdgh int, w func(int) int)) {
		for lane := range 2 {
			do(lane, 1+6*lane, 2+6*lane, func(i int) int { return 3 + 6*lane + i%4 })
		}
	}
	kernel("shaPair", []string{"state", "first", "second", "bytes"}, 64, func() {
		emit("VMOVDQU byteSwap<>(SB), X14")
		each(func(lane, abef, cdgh int, _ func(int) int) {
			emit("VMOVDQU %d(DI), X%d", 32*lane, abef)
			emit("VMOVDQU %d(DI), X%d", 32*lane+16, cdgh)
		})
	}, func() {
		for i := range 16 {
			each(func(lane, abef, cdgh int, w func(int) int) {
				if i < 4 {
					emit("VMOVDQU %d(%s)(DX*1), X%d", 16*i, []string{"SI", "BX"}[lane], w(i))
					emit("VPSHUFB X14, X%d, X%d", w(i), w(i))
				} else {
					emit("SHA256MSG1 X%d, X%d", w(i+1), w(i))
					emit("VPALIGNR $4, X%d, X%d, X13", w(i+2), w(i+3))
					emit("VPADDD X13, X%d, X%d", w(i), w(i))
					emit("SHA256MSG2 X%d, X%d", w(i+3), w(i))
				}
				emit("VPADDD shaRounds<>+%d(SB), X%d, X0", 16*i, w(i))
				emit("SHA256RNDS2 X0, X%d, X%d", abef, cdgh)
				emit("VPSHUFD $0x0e, X0, X0")
				emit("SHA256RNDS2 X0, X%d, X%d", cdgh, abef)
			})
		}
		each(func(lane, abef, cdgh int, _ func(int) int) {
			for half, r := range []int{abef, cdgh} {
				emit("VPADDD %d(DI), X%d, X%d", 32*lane+16*half, r, r)
				emit("VMOVDQU X%d, %d(DI)", r, 32*lane+16*half)
			}
		})
	}, func() {})
}

// butterfly replaces each two rows that are a distance apart by two mixes of them. It renames registers, and the last is spare.
func butterfly(rows []int, distance int, low, high string) {
	spare := len(rows) - 1
	for i := range spare {
		if i&distance == 0 {
			a, b := rows[i], rows[i+distance]
			emit("%s Z%d, Z%d, Z%d", low, b, a, rows[spare])
			emit("%s Z%d, Z%d, Z%d", high, b, a, b)
			rows[i], rows[spare] = rows[spare], a
		}
	}
}

// sigma leaves its result in Z25.
func sigma(x, first, second int, last string, third int) {
	emit("VPRORD $%d, Z%d, Z25", first, x)
	emit("VPRORD $%d, Z%d, Z26", second, x)
	emit("%s $%d, Z%d, Z27", last, third, x)
	emit("VPTERNLOGD $%#x, Z27, Z26, Z25", xor3)
}

// shaWide has the state in Z0 to Z7, and the schedule in sixteen of Z8 to Z24.
func shaWide() {
	add := func(from, to int) { emit("VPADDD Z%d, Z%d, Z%d", from, to, to) }
	logic := func(table, x, y, z int) {
		emit("VMOVDQA32 Z%d, Z25", x)
		emit("VPTERNLOGD $%#x, Z%d, Z%d, Z25", table, z, y)
	}
	kernel("shaWide", []string{"state", "input", "bytes"}, 64, func() {
		emit("VBROADCASTI32X4 byteSwap<>(SB), Z31")
		for i := range 8 {
			emit("VMOVDQU32 %d(DI), Z%d", 64*i, i)
		}
	}, func() {
		var rows []int
		for lane := range 16 {
			emit("MOVQ %d(SI), AX", 24*lane)
			emit("VMOVDQU32 (AX)(DX*1), Z%d", 8+lane)
			emit("PREFETCHT0 192(AX)(DX*1)")
			emit("VPSHUFB Z31, Z%d, Z%d", 8+lane, 8+lane)
			rows = append(rows, 8+lane)
		}
		rows = append(rows, 24)
		butterfly(rows, 1, "VPUNPCKLDQ", "VPUNPCKHDQ")
		butterfly(rows, 2, "VPUNPCKLQDQ", "VPUNPCKHQDQ")
		butterfly(rows, 4, "VSHUFI32X4 $0x88,", "VSHUFI32X4 $0xdd,")
		butterfly(rows, 8, "VSHUFI32X4 $0x88,", "VSHUFI32X4 $0xdd,")
		w := func(i int) int { return rows[i&12+[]int{0, 2, 1, 3}[i%4]] }
		for i := range 64 {
			r := func(letter byte) int { return (int(letter-'a') - i) & 7 }
			if i >= 16 {
				sigma(w(i-15), 7, 18, "VPSRLD", 3)
				add(25, w(i))
				add(w(i-7), w(i))
				sigma(w(i-2), 17, 19, "VPSRLD", 10)
				add(25, w(i))
			}
			emit("VPADDD.BCST shaRounds<>+%d(SB), Z%d, Z%d", 4*i, r('h'), r('h'))
			add(w(i), r('h'))
			logic(choose, r('e'), r('f'), r('g'))
			add(25, r('h'))
			sigma(r('e'), 6, 11, "VPRORD", 25)
			add(25, r('h'))
			add(r('h'), r('d'))
			logic(majority, r('a'), r('b'), r('c'))
			add(25, r('h'))
			sigma(r('a'), 2, 13, "VPRORD", 22)
			add(25, r('h'))
		}
		for i := range 8 {
			emit("VPADDD %d(DI), Z%d, Z%d", 64*i, i, i)
			emit("VMOVDQU32 Z%d, %d(DI)", i, 64*i)
		}
	}, func() {})
}

func keccakConstants() {
	rounds, bit := make([]uint64, 24), byte(1)
	for i := range 7 * len(rounds) {
		rounds[i/7] |= uint64(bit&1) << (1<<(i%7) - 1)
		bit = bit<<1 ^ bit>>7*0x71
	}
	data("keccakRounds", 8, rounds...)
}

// keccak permutes the first 25 registers of a width. It renames them in place of moving words, which end where they began.
func keccak(width string) {
	op := func(format string, args ...any) { emit(strings.ReplaceAll(format, "#", width), args...) }
	var a [5][5]int
	for i := range 25 {
		a[i%5][i/5] = i
	}
	for round := range 24 {
		for x, column := range a {
			op("VMOVDQA64 #%d, #%d", column[0], 25+x)
			op("VPTERNLOGQ $%d, #%d, #%d, #%d", xor3, column[1], column[2], 25+x)
			op("VPTERNLOGQ $%d, #%d, #%d, #%d", xor3, column[3], column[4], 25+x)
		}
		for x, column := range a {
			op("VPROLQ $1, #%d, #30", 25+(x+1)%5)
			for _, word := range column {
				op("VPTERNLOGQ $%d, #30, #%d, #%d", xor3, 25+(x+4)%5, word)
			}
		}
		before := a
		for t, x, y := 0, 1, 0; t < 24; t, x, y = t+1, y, (2*x+3*y)%5 {
			op("VPROLQ $%d, #%d, #%d", (t+1)*(t+2)/2%64, before[x][y], before[x][y])
			a[y][(2*x+3*y)%5] = before[x][y]
		}
		for y := range 5 {
			row := []int{a[0][y], a[1][y], a[2][y], a[3][y], a[4][y], 30, 31}
			op("VMOVDQA64 #%d, #30", row[0])
			op("VMOVDQA64 #%d, #31", row[1])
			for x := range 5 {
				op("VPTERNLOGQ $%d, #%d, #%d, #%d", xorAndNot, row[x+2], row[x+1], row[x])
			}
		}
		op("VPXORQ.BCST keccakRounds<>+%d(SB), #0, #0", 8*round)
	}
}

// words emits an instruction for each of so many words, with its offset and its register.
func words(count, bytes int, format string) func() {
	return func() {
		for i := range count {
			emit(format, bytes*i, i)
		}
	}
}

func keccakWide() {
	fmt.Println("TEXT ·keccakWide(SB), NOSPLIT, $0-8")
	emit("MOVQ state+0(FP), DI")
	words(25, 64, "VMOVDQU64 %d(DI), Z%d")()
	keccak("Z")
	words(25, 64, "VMOVDQU64 Z%[2]d, %[1]d(DI)")()
	emit("VZEROUPPER\n\tRET\n")
}

// keccakBlocks has one lane. Vector registers hold all its state, and take half as many instructions.
func keccakBlocks() {
	kernel("keccakBlocks", []string{"state", "input", "bytes"}, 136, words(25, 8, "VMOVQ %d(DI), X%d"), func() {
		words(17, 8, "VPXORQ.BCST %d(SI)(DX*1), X%d, X%[2]d")()
		keccak("X")
	}, words(25, 8, "VMOVQ X%[2]d, %[1]d(DI)"))
}

func main() {
	fmt.Print("// Code generated by generate.go. DO NOT EDIT.\n\n#include \"textflag.h\"\n\n")
	processor()
	shaConstants()
	shaPair()
	shaWide()
	keccakConstants()
	keccakWide()
	keccakBlocks()
}

package kzg

import (
	_ "embed"
	"sync"

	ckzg "github.com/ethereum/c-kzg-4844/v2/bindings/go"
)

// ceremony is the output of Ethereum's public KZG ceremony: the points of c-kzg's
// trusted_setup.txt, in that order, which a Go program cannot embed from there.
//
//go:embed ceremony.bin
var ceremony []byte

const (
	g1Bytes = 4096 * 48
	g2Bytes = 65 * 96
)

var loaded = make(chan struct{})

// loading takes about 1.5 s of one core. It uses idle time, so that a relay that
// has restarted, and any beside it on the machine, can vote and serve meanwhile.
var loading = sync.OnceValue(func() (hurry func()) {
	const lowestPriority = 19
	return inIdleTime(lowestPriority, func() {
		lagrange, g2, monomial := ceremony[:g1Bytes], ceremony[g1Bytes:][:g2Bytes], ceremony[g1Bytes+g2Bytes:]
		if err := ckzg.LoadTrustedSetup(monomial, lagrange, g2, 0); err != nil {
			panic(err) // the points are part of the program
		}
		close(loaded)
	})
})

// Load starts to load the library in the background, unless that has begun.
func Load() { loading() }

// Ready reports whether the library has loaded, so that a check need not wait for it.
func Ready() bool {
	select {
	case <-loaded:
		return true
	default:
		return false
	}
}

func awaitLoaded() {
	if hurry := loading(); !Ready() {
		hurry()
		<-loaded
	}
}

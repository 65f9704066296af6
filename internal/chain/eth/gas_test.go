package eth

import (
	"math"
	"testing"

	"github.com/stretchr/testify/assert"
)

func TestGasLimitMovesTowardTheRegisteredOne(t *testing.T) {
	const parent = 30_000_000
	for registered, want := range map[uint64]uint64{
		parent:         parent,
		parent + 100:   parent + 100,
		parent - 100:   parent - 100,
		36_000_000:     30_029_295,
		math.MaxUint64: 30_029_295,
		0:              29_970_705,
	} {
		registration := Registration{GasLimit: registered}
		assert.NoError(t, SignedTrace{GasLimit: want}.CheckGasLimit(parent, registration))
		assert.ErrorContains(t, SignedTrace{GasLimit: want + 1}.CheckGasLimit(parent, registration), "incorrect gas_limit")
		assert.NoError(t, SignedTrace{GasLimit: want + 1}.CheckGasLimit(0, registration), "the parent is unknown")
	}
}

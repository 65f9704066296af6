package register

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/tollgate-relay/tollgate/internal/core/roster"
)

func TestRepeatsFromOneRegionDoNotMakeAMajority(t *testing.T) {
	rs := Receipts{}.Add(Receipt{Region: 0}).Add(Receipt{Region: 0, Holders: []roster.RelayID{1}}).Add(Receipt{Region: 1})
	assert.Len(t, rs, 2)
	assert.Equal(t, roster.Regions(0b11), rs.Regions())
}

// A set that has been put in a message is shared with its readers.
func TestAddLeavesTheOldSetAlone(t *testing.T) {
	old := append(make(Receipts, 0, roster.MaxRegions), Receipt{Region: 1})
	first := old.Add(Receipt{Region: 0})
	old.Add(Receipt{Region: 2})
	assert.Equal(t, Receipts{{Region: 1}}, old)
	assert.Equal(t, Receipts{{Region: 1}, {Region: 0}}, first)
}

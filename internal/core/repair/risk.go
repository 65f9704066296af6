package repair

import (
	"slices"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/core/roster"
)

// Risk is how near a bid is to being lost. The riskiest are copied first, on any page, and do not wait for a burst of bids to end.
type Risk uint8

// With more than two copies, or with no disk lost, a bid is only Short.
const (
	Short Risk = iota
	TwoCopies
	LastCopy
)

func riskOf(copies int) Risk { return Risk(min(max(3-copies, int(Short)), int(LastCopy))) }

// isLost reports whether a voter may have had copies that the census lacks.
func (c *census) isLost(id roster.RelayID) bool {
	inventory := c.inventories[id]
	return inventory == nil || inventory.Failed || inventory.WholeFrom == Refilling
}

// risk is a bid's once it has some more copies. If no disk is lost, a bid with so few was never saved, and can wait.
func (c *census) risk(ref auction.Ref, more int) Risk {
	if c.lost == 0 {
		return Short
	}
	return riskOf(len(c.holders[ref]) + more)
}

// worstRisk is the most that the lost disks can have done to a saved bid.
func (c *census) worstRisk() Risk {
	if c.lost == 0 {
		return Short
	}
	var copies []int
	for region := range c.roster.Regions() {
		copies = append(copies, c.roster.Copies(region))
	}
	slices.Sort(copies)
	left := -c.lost
	for _, n := range copies[:c.roster.Majority()] {
		left += n
	}
	return riskOf(left)
}

// riskElsewhere is the worst that other pages have, or may have if nobody has looked.
func (m *Machine) riskElsewhere(c *census) (worst Risk) {
	if m.untried() > 0 {
		worst = c.worstRisk()
	}
	for _, p := range m.setAside {
		worst = max(worst, p.claim())
	}
	return worst
}

// claim is the risk by which a page goes ahead of others. One whose copies fail holds back none.
func (p page) claim() Risk {
	if p.fruitless > 0 {
		return Short
	}
	return p.risk
}

package books

import (
	"cmp"
	"fmt"
	"strconv"
	"time"

	"github.com/tollgate-relay/tollgate/internal/chain/eth"
	"github.com/tollgate-relay/tollgate/internal/core/auction"
)

// slotBits is the size of the largest slot's number, which is ages away.
const slotBits = 40

// ParseRange reads two slots' numbers or days in UTC. Both are included, and an empty one leaves that side open.
func ParseRange(network *eth.Network, from, to string) (first, end auction.Slot, _ error) {
	first, _, badFrom := slotsOf(network, cmp.Or(from, "0"))
	_, end, badTo := slotsOf(network, cmp.Or(to, fmt.Sprint(1<<slotBits-1)))
	if err := cmp.Or(badFrom, badTo); err != nil {
		return 0, 0, err
	} else if first >= end {
		return 0, 0, fmt.Errorf("the chain has no slot from %q to %q", from, to)
	}
	return first, end, nil
}

func slotsOf(network *eth.Network, text string) (first, end auction.Slot, _ error) {
	if slot, err := strconv.ParseUint(text, 10, slotBits); err == nil {
		return auction.Slot(slot), auction.Slot(slot + 1), nil
	}
	day, err := time.Parse(time.DateOnly, text)
	if err != nil {
		return 0, 0, fmt.Errorf("%.40q is neither a day, such as 2027-01-26, nor a slot's number", text)
	}
	firstFrom := func(t time.Time) auction.Slot {
		if !t.After(network.GenesisTime) {
			return 0
		}
		return network.SlotAt(t.Add(-1)) + 1
	}
	return firstFrom(day), firstFrom(day.AddDate(0, 0, 1)), nil
}

package fairness

import (
	"testing"

	"github.com/holiman/uint256"
	"github.com/stretchr/testify/require"
)

func TestOnlyAHigherBidThatCouldHaveBeenServedMakesASlotShort(t *testing.T) {
	wei := func(n uint64) uint256.Int { return *uint256.NewInt(n) }
	sold := bid{BlockHash: "a", Value: wei(10), StoredMs: 1000}
	served := sales{Delivered: []bid{sold}, Offered: []offer{{"a", wei(10), 2000}, {"a", wei(10), 5000}, {"b", wei(20), 6000}}}
	for name, c := range map[string]struct {
		sales
		other        bid
		verdict, why string
	}{
		"lower":          {served, bid{Value: wei(9)}, best, "no bid was higher"},
		"replaced":       {served, bid{Value: wei(20), ReplacedMs: 5000}, best, "1 replaced"},
		"replaced later": {served, bid{Value: wei(20), ReplacedMs: 5001}, short, "for 5000 ms"},
		"on its way":     {served, bid{Value: wei(20), StoredMs: 4501}, best, "1 too late"},
		"there in time":  {served, bid{Value: wei(20), StoredMs: 4500}, short, "for 500 ms"},
		"another parent": {served, bid{Value: wei(20), Parent: "p"}, best, "1 on another parent"},
		"not taken":      {sales{Offered: served.Offered}, bid{BlockHash: "b", Value: wei(20)}, best, "no bid was higher"},
		"not asked":      {sales{}, bid{}, notOffered, "did not ask"},
		"not recorded":   {sales{Delivered: served.Delivered}, bid{}, unknown, "no relay recorded"},
	} {
		f := judge(c.sales, []bid{sold, c.other})
		require.Equal(t, c.verdict, f.verdict, name)
		require.Contains(t, f.why, c.why, name)
	}
	require.Equal(t, noBids, judge(sales{}, nil).verdict)
}

package feeds

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
)

func TestAPayloadThatTheNextBlockLeavesOutIsAbandoned(t *testing.T) {
	for name, c := range map[string]struct {
		builtOn      byte
		peers, after bool
		want         auction.Stance
	}{
		"left out":                       {builtOn: 'g', want: auction.Withheld},
		"announced only by peers":        {builtOn: 'g', peers: true, want: auction.Withheld},
		"announced late":                 {builtOn: 'g', after: true, want: auction.Withheld},
		"kept, so the block may be late": {builtOn: 'a', want: auction.OnChain},
	} {
		t.Run(name, func(t *testing.T) {
			s, f := joined()
			full, empty := on('a', 'A'), on('g', 'A')
			full.Opening.Key.Slot, empty.Opening.Key.Slot = 11, 11
			s.watch(full)
			s.watch(empty)
			if !c.peers && !c.after {
				f.Announce(full)
			}
			next := Header{Root: named('N'), Slot: 10, Parent: blockA.Root, Payload: named('n'), BuiltOn: named(c.builtOn)}
			f.OnHead(next.Root, next.Slot)
			f.OnHeader(next)
			if c.after {
				f.Announce(full)
			}
			require.Equal(t, c.want, s.stanceOn(full))
			require.Equal(t, c.want == auction.Withheld, auction.WordOn(s.View().Words, full.Opening.Key).Elsewhere)
			require.Equal(t, auction.OnChain, s.stanceOn(empty))

			f.OnReorg(next.Root, blockA.Root, blockA.Slot, 1)
			f.Announce(full)
			require.Equal(t, auction.OnChain, s.stanceOn(full), "once that block has gone")
		})
	}
}

package gossip

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/tollgate-relay/tollgate/internal/core/roster"
)

// The node of another roster can move a relay's board past a slot that is still in this one's window.
func TestAReplyMakesNobodyFreshForASlotWhoseTermsItsSenderHasDropped(t *testing.T) {
	for _, asker := range []roster.RelayID{0, 9} {
		n := newNetwork()
		for _, r := range n.relays {
			if r.host.Self.ID != asker {
				r.host.Notices.Forget(key.Slot + 1)
			}
		}
		n.run(MaxStaleness)
		n.do(asker, func(r *relay) {
			assert.False(t, r.FreshFor(key.Slot), "relay %d", asker)
			assert.True(t, r.FreshFor(key.Slot+1), "relay %d", asker)
		})
	}
}

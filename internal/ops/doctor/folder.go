package doctor

import (
	"fmt"
	"path/filepath"

	"github.com/tollgate-relay/tollgate/internal/chain/eth"
	"github.com/tollgate-relay/tollgate/internal/ops/config"
	"github.com/tollgate-relay/tollgate/internal/payload/store"
	"github.com/tollgate-relay/tollgate/internal/records/datadir"
)

// checkFolder finds data of another chain, format or network, on which the relay would not start. The chain is nil if no node answered.
func (e *exam) checkFolder(chain *eth.Network) {
	dir := e.setup.Relay.DataDir
	if chain != nil {
		if err := store.CheckFolder(filepath.Join(dir, "bids"), chain.ID()); err != nil {
			e.fail("folder", fmt.Sprintf("the store in %s: %v", dir, err), "")
		}
	}
	for _, record := range datadir.ReadRosters(dir) {
		if held, err := config.ParseRoster("rosters.json", record.Document); err == nil && held.Network() != e.setup.Roster.Network() {
			e.fail("folder", fmt.Sprintf("rosters.json in %s is of the network %+q, and the installed roster is of %+q", dir, held.Network(), e.setup.Roster.Network()),
				"install the current roster, and delete rosters.json if the network was founded again")
			return
		}
	}
}

package message

import (
	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/core/roster"
)

var _ = kinds.Add(&Want{}, &Grant{}, &Sent{}, &WhoLeads{}, &Leads{})

// Want tells the region's scheduler of the best bid waiting at the sender.
type Want struct {
	Key  auction.Key
	Rank auction.Rank
	// Probe asks for a Grant even if nothing is granted.
	Probe bool
}

// Grant answers a Want. If granted, it lets the receiver replicate its best waiting
// bid. If not, it shows that the scheduler is alive and worth waiting for.
type Grant struct {
	Key     auction.Key
	Granted bool
	// Late are the regions whose receipts have lately been overdue.
	Late roster.Regions
}

// Sent tells the scheduler what a grant was used for.
type Sent struct {
	ID       auction.Hash
	NewBytes int
	To       roster.Regions
}

// WhoLeads asks the scheduler for a Leads.
type WhoLeads struct{ Key auction.Key }

// Leads gives the best rank that waits for a grant in the region, or has just had one. It is zero if none does.
type Leads struct {
	Key  auction.Key
	Rank auction.Rank
}

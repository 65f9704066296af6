package node

import (
	"time"

	"github.com/tollgate-relay/tollgate/internal/core/recovery"
	"github.com/tollgate-relay/tollgate/internal/core/roster"
)

// Gone returns the relays that an operator has told this run to do without, and when.
func (n *Node) Gone() (gone []roster.RelayID, at time.Duration) { return n.recovery.Gone() }

// MayBePutBack reports whether a recovery.PutBack can still come.
func (n *Node) MayBePutBack() bool { return n.recovery.MayBePutBack() }

// NeedsConsent reports whether this voter waits for an operator, since a quorum has lost its disks.
func (n *Node) NeedsConsent() bool { return n.recovery.NeedsConsent() }

// Predates reports whether this run is known to have begun before the roster took over.
func (n *Node) Predates() bool { return n.recovery.Predates() }

// HasRecovered reports whether this voter knows from which slot on it remembers all that it did.
func (n *Node) HasRecovered() bool { return n.recovery.Floor() != recovery.NoFloor }

// Renew notes that this relay's folder is up to date, whatever an earlier one had saved.
func (n *Node) Renew() { n.recovery.Renew() }

// KnowsOfAPast reports whether anything in reach shows that the network has run.
func (n *Node) KnowsOfAPast() bool { return n.recovery.KnowsOfAPast() }

// SitsOut reports whether this voter has yet to recover its vote in the newest auction.
func (n *Node) SitsOut() bool { return n.recovery.Floor() > max(n.Newest(), 1) }

package ingest

import (
	"time"

	"github.com/tollgate-relay/tollgate/internal/ingest/stream"
)

// SetLead is told how long this relay's bids take to be served everywhere. It does not block, so it may be called under a lock.
func (a *API) SetLead(lead time.Duration) { a.lead.Store(int64(lead)) }

// tellLead follows a listed builder's bids, so that it can choose among its relays.
func (s *session) tellLead() {
	if lead := time.Duration(s.api.lead.Load()); s.listed && lead != s.toldLead {
		s.toldLead = lead
		s.send(stream.LeadRecord(lead))
	}
}

package gateway

import (
	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/ingest/wholebody"
	"github.com/tollgate-relay/tollgate/internal/web"
)

// reword puts an answer over HTTP as rbuilder reads it. That counts any message which it does not
// know as an error, and takes a 202 for a success only if it has no message and quotes the one for outbid.
func reword(e web.ErrorReply) web.ErrorReply {
	switch e = wholebody.Reword(e); {
	case e.Reason == auction.Stored:
		e.Message, e.Note = "", e.Message+". Only for rbuilder, which takes these words for success: "+wholebody.BelowFloor
	case e.Reason.Replaces():
		e.Message = wholebody.BelowFloor
	}
	return e
}

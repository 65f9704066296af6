package wholebody

import (
	"strings"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/web"
)

const (
	// belowFloor is what other relays tell a beaten bid.
	belowFloor        = "accepted bid below floor, skipped validation"
	attributesUnknown = "payload attributes not (yet) known"
	// Unread comes before the detail of auction.UnneededOn.
	Unread = "not read, and outbid only if it is built "
)

// Reword puts a refusal as builders expect. rbuilder goes by the text, and
// on "submission for past slot" or any mention of "simulation failed" it stops
// bidding for the slot at every relay, so no other cause may read like those.
func Reword(e web.ErrorReply) web.ErrorReply {
	const simulationFailed = "simulation failed"
	switch e.Reason {
	case auction.Outbid:
		e.Message = belowFloor
	case auction.NotNeeded:
		if e.BeatenOn != "" {
			e.Message = Unread + e.Message
		}
	case auction.UnknownParent, auction.AbandonedParent:
		e.Message = attributesUnknown
	case auction.PastSlot:
		e.Message = "submission for past slot"
	case auction.SimulationFailed:
		e.Message = simulationFailed + ": " + strings.TrimPrefix(e.Message, simulationFailed+": ")
	default:
		e.Message = strings.ReplaceAll(e.Message, simulationFailed, "simulation error")
	}
	return e
}

// RewordHTTP is Reword for rbuilder's own way in. It warns of any message that it does not
// know, and of a 202 with none, unless that quotes the one for outbid.
func RewordHTTP(e web.ErrorReply) web.ErrorReply {
	switch e = Reword(e); {
	case e.BeatenOn != "": // only the unread block shows its attributes
		e.Message, e.Note = attributesUnknown, e.Message
	case e.Reason.Replaces() && e.Reason != auction.Outbid:
		e.Message, e.Note = "", e.Message+". Only for rbuilder, which needs these words to count no error: "+belowFloor
	}
	return e
}

package api

import (
	"context"
	"encoding/json"
	"errors"
	"net/http"
	"strconv"
	"strings"

	"github.com/tollgate-relay/tollgate/internal/chain/eth"
	"github.com/tollgate-relay/tollgate/internal/core/auction"
)

// Refusals that only HTTP has.
const (
	unauthorized     auction.Code = "unauthorized"
	noSuchEndpoint   auction.Code = "no_such_endpoint"
	wrongMethod      auction.Code = "wrong_method"
	notAcceptable    auction.Code = "not_acceptable"
	unsupportedMedia auction.Code = "unsupported_media_type"
	noCancellations  auction.Code = "cancellations_disabled"
)

// errorReply is the specification's error body, with the stable code added.
type errorReply struct {
	Status  int          `json:"code"`
	Message string       `json:"message"`
	Reason  auction.Code `json:"reason"`
}

func statusOf(code auction.Code) int {
	switch code {
	case auction.Outbid:
		return http.StatusAccepted
	case unauthorized:
		return http.StatusUnauthorized
	case auction.BuilderNotAllowed:
		return http.StatusForbidden
	case noSuchEndpoint:
		return http.StatusNotFound
	case wrongMethod:
		return http.StatusMethodNotAllowed
	case notAcceptable:
		return http.StatusNotAcceptable
	case auction.UploadTimedOut:
		return http.StatusRequestTimeout
	case auction.TooLarge:
		return http.StatusRequestEntityTooLarge
	case unsupportedMedia:
		return http.StatusUnsupportedMediaType
	case auction.Overloaded:
		return http.StatusTooManyRequests
	case auction.Unavailable:
		return http.StatusServiceUnavailable
	default:
		return http.StatusBadRequest
	}
}

// refusalOf returns what a client may be told of an error.
func (a *API) refusalOf(err error) *auction.Refusal {
	if refusal, ok := errors.AsType[*auction.Refusal](err); ok {
		return refusal
	}
	if errors.Is(err, context.Canceled) || errors.Is(err, context.DeadlineExceeded) {
		return auction.Refuse(auction.Unavailable, "the relay gave up waiting")
	}
	a.log.Error("request failed", "error", err)
	return auction.Refuse(auction.Unavailable, "internal error")
}

func (a *API) replyTo(err error) errorReply {
	refusal := a.refusalOf(err)
	return errorReply{Status: statusOf(refusal.Code), Message: refusal.Detail, Reason: refusal.Code}
}

// forBuilder words a reply as builders expect. rbuilder goes by the text, and
// on "submission for past slot" or any mention of "simulation failed" it stops
// bidding for the slot at every relay, so no other cause may read like those.
func (e errorReply) forBuilder() errorReply {
	const simulationFailed = "simulation failed"
	switch e.Reason {
	case auction.Outbid:
		e.Message = "accepted bid below floor, skipped validation"
	case auction.UnknownParent, auction.AbandonedParent:
		e.Message = "payload attributes not (yet) known"
	case auction.PastSlot:
		e.Message = "submission for past slot"
	case auction.SimulationFailed:
		e.Message = simulationFailed + ": " + strings.TrimPrefix(e.Message, simulationFailed+": ")
	default:
		e.Message = strings.ReplaceAll(e.Message, simulationFailed, "simulation error")
	}
	return e
}

// forSignedBlock turns each passing fault into the one status on which every
// proposer client tries again. A proposer that gives up here loses its slot.
func (e errorReply) forSignedBlock() errorReply {
	if e.Reason == auction.Overloaded || e.Reason == auction.UploadTimedOut {
		e.Status = http.StatusServiceUnavailable
	}
	return e
}

func (e errorReply) write(w http.ResponseWriter) {
	body, _ := json.Marshal(e) //nolint:errchkjson // Numbers and strings always encode.
	writeBody(w, e.Status, jsonType, body)
}

func (a *API) writeError(w http.ResponseWriter, err error) { a.replyTo(err).write(w) }

// writeBody sets the length, so that a client knows that the reply is complete
// even while the handler is still running.
func writeBody(w http.ResponseWriter, status int, contentType string, body []byte) {
	w.Header().Set("Content-Type", contentType)
	w.Header().Set("Content-Length", strconv.Itoa(len(body)))
	w.WriteHeader(status)
	_, _ = w.Write(body)
}

func writeVersioned(w http.ResponseWriter, fork eth.Fork, isSSZ bool, body []byte) {
	contentType := jsonType
	if isSSZ {
		contentType = sszType
	}
	w.Header().Set(versionHeader, fork.String())
	writeBody(w, http.StatusOK, contentType, body)
}

func writeJSON(w http.ResponseWriter, value any) error {
	body, err := json.Marshal(value)
	if err == nil {
		writeBody(w, http.StatusOK, jsonType, body)
	}
	return err
}

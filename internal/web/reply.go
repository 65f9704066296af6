package web

import (
	"context"
	"encoding/json"
	"errors"
	"net/http"
	"strconv"

	"github.com/tollgate-relay/tollgate/internal/chain/eth"
	"github.com/tollgate-relay/tollgate/internal/core/auction"
)

// Refusals that only HTTP has. Unauthorized is for a bad Authorization header.
const (
	Unauthorized     auction.Code = "unauthorized"
	noSuchEndpoint   auction.Code = "no_such_endpoint"
	wrongMethod      auction.Code = "wrong_method"
	notAcceptable    auction.Code = "not_acceptable"
	unsupportedMedia auction.Code = "unsupported_media_type"
)

// ErrorReply is the specification's error body, with the stable code added.
type ErrorReply struct {
	Status  int          `json:"code"`
	Message string       `json:"message,omitempty"`
	Reason  auction.Code `json:"reason"`
	// BeatenOn is set if a bid that named no parent beacon root is outbid on this one.
	BeatenOn string `json:"beaten_on,omitempty"`
	// Note explains an answer whose Message must be a fixed text, or absent.
	Note string `json:"note,omitempty"`
}

func statusOf(code auction.Code) int {
	switch code {
	case auction.Outbid, auction.Stored, auction.Replaced, auction.NotNeeded:
		return http.StatusAccepted
	case Unauthorized:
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
	case auction.Expired:
		return http.StatusGone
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

// RefusalOf returns what a client may be told of an error.
func (m *Mux) RefusalOf(err error) *auction.Refusal {
	if refusal, ok := errors.AsType[*auction.Refusal](err); ok {
		if doubt := m.WhyInDoubt(); doubt != nil && statusOf(refusal.Code) == http.StatusBadRequest {
			return auction.Refuse(auction.Unavailable, "%v (its own answer would be: %v)", doubt, refusal)
		}
		return refusal
	}
	if errors.Is(err, context.Canceled) || errors.Is(err, context.DeadlineExceeded) {
		return auction.Refuse(auction.Unavailable, "the relay gave up waiting")
	}
	m.Log.Error("request failed", "error", err)
	return auction.Refuse(auction.Unavailable, "internal error")
}

// WhyInDoubt asks Doubt, if that is set.
func (m *Mux) WhyInDoubt() error {
	if m.Doubt == nil {
		return nil
	}
	return m.Doubt()
}

// ReplyTo returns the reply for an error.
func (m *Mux) ReplyTo(err error) ErrorReply {
	refusal := m.RefusalOf(err)
	reply := ErrorReply{Status: statusOf(refusal.Code), Message: refusal.Detail, Reason: refusal.Code}
	if root, named := refusal.BeatenOn(); named {
		reply.BeatenOn = root.String()
	}
	return reply
}

func (e ErrorReply) Write(w http.ResponseWriter) {
	body, _ := json.Marshal(e) //nolint:errchkjson // Numbers and strings always encode.
	writeBody(w, e.Status, jsonType, body)
}

// writeBody sets the length, so that a client knows that the reply is complete
// even while the handler is still running.
func writeBody(w http.ResponseWriter, status int, contentType string, body []byte) {
	w.Header().Set("Content-Type", contentType)
	w.Header().Set("Content-Length", strconv.Itoa(len(body)))
	w.WriteHeader(status)
	_, _ = w.Write(body)
}

// WriteVersioned sends a body whose format depends on the fork.
func WriteVersioned(w http.ResponseWriter, fork eth.Fork, isSSZ bool, body []byte) {
	contentType := jsonType
	if isSSZ {
		contentType = sszType
	}
	w.Header().Set(versionHeader, fork.String())
	writeBody(w, http.StatusOK, contentType, body)
}

// WriteJSON sends a value, or returns an error and writes nothing.
func WriteJSON(w http.ResponseWriter, value any) error {
	body, err := json.Marshal(value)
	if err == nil {
		writeBody(w, http.StatusOK, jsonType, body)
	}
	return err
}

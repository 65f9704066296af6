package web

import (
	"errors"
	"mime"
	"net/http"
	"strconv"
	"strings"

	"github.com/tollgate-relay/tollgate/internal/chain/eth"
	"github.com/tollgate-relay/tollgate/internal/core/auction"
)

const (
	jsonType      = "application/json"
	sszType       = "application/octet-stream"
	versionHeader = "Eth-Consensus-Version"
)

// sendsSSZ reports whether a request's body is SSZ rather than JSON.
func sendsSSZ(r *http.Request) (bool, error) {
	contentType := r.Header.Get("Content-Type")
	switch mediaType, _, _ := strings.Cut(contentType, ";"); strings.ToLower(strings.TrimSpace(mediaType)) {
	case sszType:
		return true, nil
	case jsonType, "":
		return false, nil
	default:
		return false, auction.Refuse(unsupportedMedia, "Content-Type %q is not %s or %s", contentType, jsonType, sszType)
	}
}

// AcceptsSSZ reports whether the reply should be SSZ rather than JSON. On a
// tie, a type that is named beats a wildcard, and then the first named wins.
func AcceptsSSZ(r *http.Request) (bool, error) {
	accept := strings.Join(r.Header.Values("Accept"), ",")
	if strings.TrimSpace(accept) == "" {
		return false, nil
	}
	ssz, json := preferenceFor(sszType, accept), preferenceFor(jsonType, accept)
	switch {
	case ssz.quality <= 0 && json.quality <= 0:
		return false, auction.Refuse(notAcceptable, "Accept %q allows neither %s nor %s", accept, jsonType, sszType)
	case ssz.quality != json.quality:
		return ssz.quality > json.quality, nil
	case ssz.precision != json.precision:
		return ssz.precision > json.precision, nil
	default:
		return ssz.position < json.position, nil
	}
}

// AcceptsGzip reports whether the reply may be compressed.
func AcceptsGzip(r *http.Request) bool {
	return preferenceFor("gzip", strings.Join(r.Header.Values("Accept-Encoding"), ",")).quality > 0
}

// preference is the most precise range of an Accept header that covers a type.
type preference struct {
	quality             float64
	precision, position int
}

func preferenceFor(mediaType, accept string) (best preference) {
	precisionOf := map[string]int{"*/*": 1, "application/*": 2, mediaType: 3}
	for position, item := range strings.Split(accept, ",") {
		name, parameters, err := mime.ParseMediaType(item)
		if err != nil || precisionOf[name] <= best.precision {
			continue
		}
		quality, err := strconv.ParseFloat(parameters["q"], 64)
		if err != nil {
			quality = 1
		}
		best = preference{quality: quality, precision: precisionOf[name], position: position}
	}
	return best
}

// CheckVersion holds the version header, if there is one, against the fork
// that the request's slot is in.
func CheckVersion(r *http.Request, fork eth.Fork) error {
	if version := r.Header.Get(versionHeader); version != "" && !strings.EqualFold(version, fork.String()) {
		return auction.Refuse(auction.UnknownFork, "%s is %q, but the slot is in %s", versionHeader, version, fork)
	}
	return nil
}

// CheckKnownVersion refuses a request whose version header is missing or names no fork that is served, as builder-specs demand from Gloas on.
func CheckKnownVersion(r *http.Request) error {
	version := r.Header.Get(versionHeader)
	if _, err := eth.ParseFork(version); err != nil {
		return auction.Refuse(auction.UnknownFork, "%s must name the body's fork, and is %.32q", versionHeader, version)
	}
	return nil
}

// SlotAndHashIn reads the slot and the named hash from a request's path.
func SlotAndHashIn(r *http.Request, hashName string) (auction.Slot, auction.Hash, error) {
	slot, err := strconv.ParseUint(r.PathValue("slot"), 10, 64)
	if err != nil {
		return 0, auction.Hash{}, Invalid("slot", errors.Unwrap(err))
	}
	hash, err := eth.ParseHash(r.PathValue(hashName))
	if err != nil {
		return 0, auction.Hash{}, Invalid(hashName, err)
	}
	return auction.Slot(slot), hash, nil
}

// Invalid refuses a request for one of its parts.
func Invalid(what string, cause error) error {
	return auction.Refuse(auction.Malformed, "invalid %s: %v", what, cause)
}

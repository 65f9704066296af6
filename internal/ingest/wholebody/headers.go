package wholebody

import (
	"net/http"
	"strconv"
	"strings"

	"github.com/tollgate-relay/tollgate/internal/chain/eth"
	"github.com/tollgate-relay/tollgate/internal/core/auction"
)

// The headers of helix and ultra sound that say what a body is.
const (
	BidTypeHeader = "X-Bid-Type"
	HydrateHeader = "X-Hydrate"
)

// The bid types. A trusted block pays the proposer, and a trustless-full one the network's wallet.
// A trustless-partial one is backed by its builder's own stake, whose key a relay would have to hold.
const (
	Trusted          = "trusted"
	TrustlessFull    = "trustless-full"
	TrustlessPartial = "trustless-partial"
)

// ErrDehydrated is a relay's answer to a dehydrated bid. It would have to read every beaten body to keep the cache.
var ErrDehydrated = auction.Refuse(auction.Malformed, "a relay takes only whole bodies: send dehydrated ones to `tollgate gateway`")

// IsTrustless reads a bid type, and refuses those that are not on offer.
func IsTrustless(bidType string) (bool, error) {
	switch strings.ToLower(bidType) {
	case "", Trusted:
		return false, nil
	case TrustlessFull:
		return true, nil
	}
	return false, auction.Refuse(eth.WrongBidType, "bid type not supported: %.32q is not %s or %s", bidType, Trusted, TrustlessFull)
}

// IsDehydrated goes by the header's presence, whatever its value, as helix does.
func IsDehydrated(r *http.Request) bool {
	return r.Header.Values(HydrateHeader) != nil || strings.EqualFold(r.Header.Get("X-Submission-Type"), "dehydrated")
}

func isPessimistic(r *http.Request) bool {
	wish, _ := strconv.ParseBool(r.Header.Get("X-Pessimistic")) // helix too takes any other text for no
	return wish
}

// ExpectsCancellations reports whether the sender may think that a later bid will replace this one.
// At helix a sequence is enough. rbuilder sends one with firm bids too, but then says cancellations=0.
func ExpectsCancellations(r *http.Request) bool {
	wish := r.URL.Query().Get("cancellations")
	asked := wish != "" || r.Header.Get(SequenceHeader) != ""
	return asked && wish != "0" && wish != "false" && r.Header.Get(consentHeader) != consentValue
}

// SequenceHeader orders a builder's replaceable bids.
const SequenceHeader = "X-Sequence"

// Sequence returns a request's, which may be zero, and whether it has one.
func Sequence(r *http.Request) (uint64, bool, error) {
	text := r.Header.Get(SequenceHeader)
	if text == "" {
		return 0, false, nil
	}
	sequence, err := strconv.ParseUint(text, 10, 64)
	if err != nil || sequence >= auction.MaxSequence {
		return 0, false, auction.Refuse(auction.Malformed, "%s must be a whole number below %d", SequenceHeader, auction.MaxSequence)
	}
	return sequence, true, nil
}

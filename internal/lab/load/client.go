package load

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"
	"time"

	"github.com/tollgate-relay/tollgate/builder"
	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/lab/history"
)

const (
	mediaSSZ      = "application/octet-stream"
	mediaJSON     = "application/json"
	versionHeader = "Eth-Consensus-Version"

	maxReplyBytes = 64 << 20
	maxDetail     = 200
)

// newHTTPClient returns a client with a pool of connections of its own.
func newHTTPClient(dial dialFunc) *http.Client {
	return &http.Client{
		Transport: &http.Transport{
			DialContext:         dial,
			MaxIdleConnsPerHost: 64,
			IdleConnTimeout:     30 * time.Second,
			DisableCompression:  true,
		},
		CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse },
	}
}

// request is one HTTP call. A nil body makes it a GET.
type request struct {
	relay   Relay
	path    string
	header  http.Header
	body    io.Reader
	size    int // of the body, where net/http cannot tell
	timeout time.Duration
}

// reply is a whole HTTP answer.
type reply struct {
	status int
	header http.Header
	body   []byte
}

// exchange makes a request and fills in the call, whose outcome is OK for any
// of the wanted statuses. Otherwise the reply is nil.
func exchange(ctx context.Context, client *http.Client, r request, call *history.Call, wanted ...int) *reply {
	ctx, cancel := context.WithTimeout(ctx, r.timeout)
	defer cancel()
	call.Relay, call.Sent = r.relay.Name, history.Now()
	answer, err := r.do(ctx, client)
	if err == nil {
		err = answer.refusalUnless(wanted)
	}
	finish(call, err)
	if err != nil {
		return nil
	}
	return answer
}

func (r *request) do(ctx context.Context, client *http.Client) (*reply, error) {
	method := http.MethodGet
	if r.body != nil {
		method = http.MethodPost
	}
	outgoing, err := http.NewRequestWithContext(ctx, method, r.relay.URL+r.path, r.body)
	if err != nil {
		return nil, err
	}
	if r.header != nil {
		outgoing.Header = r.header
	}
	outgoing.ContentLength = max(outgoing.ContentLength, int64(r.size))
	response, err := client.Do(outgoing)
	if err != nil {
		return nil, err
	}
	defer func() { _ = response.Body.Close() }()
	body, err := io.ReadAll(http.MaxBytesReader(nil, response.Body, maxReplyBytes))
	return &reply{status: response.StatusCode, header: response.Header, body: body}, err
}

// refusalUnless reads the cause of an unwanted status. Other relays than
// Tollgate give no code, so the status stands in for one.
func (r *reply) refusalUnless(wanted []int) error {
	if slices.Contains(wanted, r.status) {
		return nil
	}
	var refused builder.RefusedError
	if json.Unmarshal(r.body, &refused) != nil {
		refused.Detail = string(r.body)
	}
	switch {
	case bytes.Contains(r.body, []byte(`"beaten_on"`)):
		refused.Code = auction.Outbid // see asOutbid
	case refused.Code != "":
	case r.status == http.StatusAccepted:
		refused.Code = auction.Outbid
	case r.status == http.StatusServiceUnavailable:
		refused.Code = auction.Unavailable
	default:
		refused.Code = auction.Code(fmt.Sprint("http_", r.status))
	}
	return &refused
}

// asOutbid holds a not_needed that names a root to the checker's rules for outbid, as its bid is on that root.
func asOutbid(refusal *auction.Refusal) *auction.Refusal {
	if _, named := refusal.BeatenOn(); named {
		refusal.Code = auction.Outbid
	}
	return refusal
}

func (r *reply) isSSZ() bool { return strings.HasPrefix(r.header.Get("Content-Type"), mediaSSZ) }

// finish notes when and how a call ended.
func finish(call *history.Call, err error) {
	call.Answered, call.Outcome = history.Now(), history.OutcomeOf(err)
	if refused, ok := errors.AsType[*builder.RefusedError](err); ok {
		call.Outcome, err = history.Outcome(refused.Code), errors.New(refused.Detail)
	}
	if err != nil && !call.Outcome.Decided() {
		call.Detail = fmt.Sprintf("%.*s", maxDetail, err)
	}
}

// reject marks a call whose successful answer failed the client's own checks.
func reject(call *history.Call, err error) {
	call.Outcome, call.Detail = history.BadAnswer, err.Error()
}

func mediaType(isSSZ bool) string {
	if isSSZ {
		return mediaSSZ
	}
	return mediaJSON
}

// accept is the Accept header that mev-boost sends.
func accept(isSSZ bool) string {
	if isSSZ {
		return mediaSSZ + ";q=1.0," + mediaJSON + ";q=0.9"
	}
	return mediaJSON
}

func keyRecord(key auction.Key) history.Key {
	return history.Key{Slot: uint64(key.Slot), Parent: history.Hash(key.Parent)}
}

func rankRecord(rank auction.Rank) history.Rank {
	return history.Rank{Value: history.Value(rank.Value), BlockHash: history.Hash(rank.BlockHash), Builder: history.PublicKey(rank.Builder)}
}

package serve

import (
	"cmp"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"strings"

	"github.com/go-json-experiment/json"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/records/preferences"
	"github.com/tollgate-relay/tollgate/internal/web"
)

const preferencesHeader = "X-Preferences"

// TermsRequest is terms in helix's unsigned forms.
type TermsRequest struct {
	preferences.Request
	// Trusted has builders' keys, or the names under which they are listed.
	Trusted []string
}

// termsForm is helix's. Its other preferences are not terms.
type termsForm struct {
	Filtering         *string  `json:"filtering"`
	Censoring         *bool    `json:"censoring"`
	TrustedBuilders   []string `json:"trusted_builders"`
	DisableOptimistic *bool    `json:"disable_optimistic"`
	HeaderDelay       *bool    `json:"header_delay"`
}

// termsParameters may come with a token. Sidecars send a relay's URL with every request, and pools name themselves in it with id.
var termsParameters = []string{"token", "filtering", "censoring", "trusted_builders", "disable_optimistic", "header_delay", delayParameter, marginParameter, "id"}

func unknownTerm(where, name string) error {
	return web.Invalid(where, fmt.Errorf("no terms were set, as %.100q is none of filtering, censoring, trusted_builders and disable_optimistic", name))
}

var errNoToken = auction.Refuse(web.Unauthorized, "no terms were set, as anyone could have sent this request: ask an operator for a token, and give it as X-Api-Key or ?token=")

// termsIn reads the terms in a request's header and then its query, which wins. Asked is false if it names none.
func termsIn(header http.Header, rawQuery string) (request TermsRequest, asked bool, err error) {
	var form termsForm
	// A misspelt term would otherwise be turned off without a word.
	for _, text := range header.Values(preferencesHeader) {
		if err := json.Unmarshal([]byte(text), &form, json.RejectUnknownMembers(true)); err != nil {
			if at, is := errors.AsType[*json.SemanticError](err); is && errors.Is(err, json.ErrUnknownName) {
				return request, true, unknownTerm(preferencesHeader, at.JSONPointer.LastToken())
			}
			return request, true, web.Invalid(preferencesHeader, errors.New("want a JSON object with any of filtering, censoring, trusted_builders and disable_optimistic"))
		}
	}
	query, err := url.ParseQuery(rawQuery)
	if err != nil {
		return request, true, web.Invalid("query", err)
	}
	token := cmp.Or(query.Get("token"), header.Get("X-Api-Key"))
	if strings.Contains(token, "?") {
		return request, true, web.Invalid("token", errors.New("no terms were set, as it has a ?: join parameters with &"))
	}
	for name := range query {
		if token != "" && !slices.Contains(termsParameters, name) {
			return request, true, unknownTerm("query", name)
		}
	}
	if err := form.readQuery(query); err != nil {
		return request, true, err
	}
	if form.Filtering == nil && form.Censoring == nil && form.TrustedBuilders == nil && form.DisableOptimistic == nil {
		return request, false, nil
	}
	switch {
	case form.Filtering == nil:
		request.Terms.Filtered = form.Censoring != nil && *form.Censoring
	case *form.Filtering == "regional" || *form.Filtering == "ofac":
		request.Terms.Filtered = true
	case *form.Filtering != "global" && *form.Filtering != "none":
		return request, true, web.Invalid("filtering", errors.New("want regional or global"))
	}
	request.Trusted, request.Terms.SimulatedOnly = form.TrustedBuilders, form.DisableOptimistic != nil && *form.DisableOptimistic
	if request.Token = token; token == "" {
		return request, true, errNoToken
	}
	return request, true, nil
}

func (f *termsForm) readQuery(query url.Values) error {
	if query.Has("filtering") {
		f.Filtering = new(query.Get("filtering"))
	} else if query.Has("censoring") {
		f.Filtering = nil
	}
	if lists, found := query["trusted_builders"]; found {
		f.TrustedBuilders = slices.DeleteFunc(strings.Split(strings.Join(lists, ","), ","), func(name string) bool { return name == "" })
	}
	flag := func(name string, into **bool) error {
		if on, err := strconv.ParseBool(query.Get(name)); err == nil {
			*into = &on
		} else if query.Has(name) {
			return web.Invalid(name, errors.New("want true or false"))
		}
		return nil
	}
	return cmp.Or(flag("censoring", &f.Censoring), flag("disable_optimistic", &f.DisableOptimistic))
}

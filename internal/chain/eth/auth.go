package eth

import (
	"encoding/hex"
	"fmt"
	"net/netip"
	"net/url"
	"regexp"
	"strings"
	"unicode"

	"golang.org/x/net/idna"

	"github.com/tollgate-relay/tollgate/internal/chain/builderapi"
	"github.com/tollgate-relay/tollgate/internal/core/auction"
)

// RequestAuth is a proposer's signed word that its request is for one builder and slot.
type RequestAuth struct {
	// Data names the builder, and perhaps a delegate.
	Data      string
	Slot      auction.Slot
	Signature Signature
}

// ParseRequestAuth reads the body of a bid request.
func ParseRequestAuth(body []byte, isSSZ bool) (RequestAuth, error) {
	signed, _, err := decode[builderapi.SignedRequestAuth]("request auth", body, isSSZ)
	if err != nil {
		return RequestAuth{}, err
	}
	return authOf(signed), nil
}

// ParseBuilderPreferences reads a proposer's payment cap, and the auth that came with it. The signature does not cover the cap.
func ParseBuilderPreferences(body []byte, isSSZ bool) (paymentCap Gwei, auth RequestAuth, err error) {
	request, _, err := decode[builderapi.BuilderPreferencesRequest]("builder preferences", body, isSSZ)
	if err != nil {
		return 0, auth, err
	}
	return Gwei(request.Preferences.MaxExecutionPayment), authOf(request.Auth), nil
}

func authOf(signed *builderapi.SignedRequestAuth) RequestAuth {
	return RequestAuth{Data: string(signed.Message.Data), Slot: auction.Slot(signed.Message.Slot), Signature: Signature(signed.Signature)}
}

// delegation is a proposer's consent that a sidecar's key signs its requests for one slot.
type delegation struct {
	key     auction.PublicKey
	consent Signature
}

// delegated has one spelling, as at other relays.
var delegated = regexp.MustCompile(`^delegate=0x([0-9a-f]{96})&signature=0x([0-9a-f]{192})$`)

// delegation returns nil unless one is all that follows the question mark.
func (a RequestAuth) delegation() *delegation {
	_, query, _ := strings.Cut(a.Data, "?")
	parts := delegated.FindStringSubmatch(query)
	if parts == nil {
		return nil
	}
	d := new(delegation)
	_, _ = hex.Decode(d.key[:], []byte(parts[1]))
	_, _ = hex.Decode(d.consent[:], []byte(parts[2]))
	return d
}

// SignedBy reports whether the signature is proposer's, or that of its delegate for the slot.
func (a RequestAuth) SignedBy(network *Network, proposer auction.PublicKey) bool {
	signed := func(signer auction.PublicKey, data []byte, signature Signature) bool {
		return Verify(signer, rootOf(&builderapi.RequestAuth{Data: data, Slot: uint64(a.Slot)}), network.RequestAuthDomain(), signature)
	}
	if d := a.delegation(); d != nil {
		return signed(proposer, d.key[:], d.consent) && signed(d.key, []byte(a.Data), a.Signature)
	}
	return signed(proposer, []byte(a.Data), a.Signature)
}

// Names reports whether the auth is for the builder at a URL. Older clients sign the URL
// as they were given it, and not its host, so only hosts are compared.
func (a RequestAuth) Names(address string) bool {
	host := a.Host()
	return host != "" && host == AuthHost(address)
}

// Host returns the one that the auth names, if any.
func (a RequestAuth) Host() string {
	named, _, _ := strings.Cut(a.Data, "?")
	return AuthHost(named)
}

// Parameters returns what follows the question mark in the auth's data, unless that is a delegation.
func (a RequestAuth) Parameters() string {
	if a.delegation() != nil {
		return ""
	}
	_, parameters, _ := strings.Cut(a.Data, "?")
	return parameters
}

// AuthHost is the builder specs' get_default_auth_data. It is empty for a URL that has none.
func AuthHost(address string) string {
	if !strings.Contains(address, "://") {
		address = "//" + address
	}
	u, err := url.Parse(address)
	if err != nil || strings.Contains(u.Host, "%") {
		return ""
	}
	host := strings.ToLower(u.Hostname())
	if strings.ContainsFunc(host, func(r rune) bool { return r > unicode.MaxASCII }) { // a roster may not be in punycode
		if host, err = idna.Lookup.ToASCII(host); err != nil {
			return ""
		}
	}
	if !strings.Contains(host, ":") {
		return host
	}
	switch ip, err := netip.ParseAddr(host); {
	case err != nil:
		return ""
	case ip.Is4In6(): // which Go would write with dots
		b := ip.As4()
		return fmt.Sprintf("[::ffff:%x:%x]", int(b[0])<<8|int(b[1]), int(b[2])<<8|int(b[3]))
	default:
		return "[" + ip.String() + "]"
	}
}

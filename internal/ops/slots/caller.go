package slots

import (
	"context"
	"net/http"
	"net/netip"
	"strings"
	"time"

	"github.com/tollgate-relay/tollgate/internal/web"
)

const maxAgent = 40

// Caller is who sent a request.
type Caller struct {
	// Network is a /24 or a /48. Records are shared with the whole co-op, and a
	// validator whose address is known can be attacked in its slot.
	Network netip.Prefix `json:"network"`
	Agent   string       `json:"agent"`
}

func (c Caller) String() string {
	if !c.Network.IsValid() { // the relay found the block on the chain, and nobody called
		return "the relay's own beacon node"
	}
	return strings.TrimSpace(c.Network.String() + " " + c.Agent)
}

type arrival struct {
	caller Caller
	at     time.Time
}

type arrivalKey struct{}

// NoteCallers tells a Recorder, through each proposer's request's context, who sent it and when it came
// to this machine. A relay that was paused reads it much later.
func NoteCallers(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if strings.HasPrefix(r.URL.Path, "/eth/") {
			caller := Caller{networkOf(r.RemoteAddr), clip(r.UserAgent(), maxAgent)}
			r = r.WithContext(context.WithValue(r.Context(), arrivalKey{}, arrival{caller, time.Now().Add(-web.Age(r.Context()))}))
		}
		next.ServeHTTP(w, r)
	})
}

func arrivalOf(ctx context.Context) arrival {
	if a, noted := ctx.Value(arrivalKey{}).(arrival); noted {
		return a
	}
	return arrival{at: time.Now()}
}

func networkOf(remote string) netip.Prefix {
	parsed, _ := netip.ParseAddrPort(remote)
	address, bits := parsed.Addr().Unmap(), 48
	if address.Is4() {
		bits = 24
	}
	network, _ := address.Prefix(bits) // an address that did not parse has the zero prefix
	return network
}

// clip copies the start of a text from outside, without anything that a terminal would act on.
func clip(text string, length int) string {
	clipped := []byte(text[:min(len(text), length)])
	for i, c := range clipped {
		if c < ' ' || c > '~' {
			clipped[i] = '?'
		}
	}
	return string(clipped)
}

package web

import (
	"bufio"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/netip"
	"strings"
	"testing"
	"testing/iotest"

	"github.com/pires/go-proxyproto"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestOnlyATrustedProxyNamesTheClient(t *testing.T) {
	const text = "PROXY TCP4 192.0.2.7 192.0.2.1 4000 9062\r\n"
	client := &net.TCPAddr{IP: net.ParseIP("2001:db8::7"), Port: 4000}
	binary, err := proxyproto.HeaderProxyFromAddrs(2, client, client).Format()
	require.NoError(t, err)

	for name, c := range map[string]struct{ trusted, header, want string }{
		"version 1":      {"127.0.0.0/8", text, "^200 192.0.2.7 192.0.2.7:4000$"},
		"version 2":      {"127.0.0.0/8", string(binary), `^200 2001:db8::/64 \[2001:db8::7\]:4000$`},
		"mixed families": {"127.0.0.0/8", "PROXY TCP6 2001:db8::7 192.0.2.1 4000 443\r\n", `^200 2001:db8::/64 \[2001:db8::7\]:4000$`},
		"mixed again":    {"127.0.0.0/8", "PROXY TCP4 192.0.2.7 2001:db8::1 4000 443\r\n", "^200 192.0.2.7 192.0.2.7:4000$"},
		"a health check": {"127.0.0.0/8", "PROXY UNKNOWN\r\n", "^200 127.0.0.1 "},
		"no header":      {"127.0.0.0/8", "", "^closed$"},
		"a bad header":   {"127.0.0.0/8", "PROXY TCP4 nobody\r\n", "^closed$"},
		"two headers":    {"127.0.0.0/8", text + text, "^400 "},
		"a stranger's":   {"192.0.2.0/24", text, "^400 "},
		"a stranger":     {"192.0.2.0/24", "", "^200 127.0.0.1 "},
	} {
		mux := plainMux()
		mux.Proxies = []netip.Prefix{netip.MustParsePrefix(c.trusted)}
		mux.Route(http.MethodGet, "/who", func(w http.ResponseWriter, r *http.Request) error {
			fmt.Fprint(w, ClientOf(r).Sender(), " ", r.RemoteAddr)
			return nil
		})
		server := serve(t, mux)
		silent := send(t, server, "PROX") // which must hold nobody up
		got := "closed"
		request := c.header + "GET /who HTTP/1.1\r\nHost: relay\r\nX-Forwarded-For: 192.0.2.9\r\n\r\n"
		if response, err := http.ReadResponse(bufio.NewReader(send(t, server, request)), nil); err == nil {
			body, _ := io.ReadAll(response.Body)
			_ = response.Body.Close()
			got = fmt.Sprintf("%d %s", response.StatusCode, body)
		}
		assert.Regexp(t, c.want, got, name)
		require.NoError(t, silent.Close())
	}
}

func TestAProxysHeaderMayComeInSegments(t *testing.T) {
	client, err := proxiedClient(bufio.NewReader(iotest.OneByteReader(strings.NewReader("PROXY TCP4 192.0.2.7 192.0.2.1 4000 9062\r\n"))))
	require.NoError(t, err)
	require.Equal(t, "192.0.2.7:4000", client.String())
}

func FuzzAProxysHeaderNamesWhomTheLibraryDoes(f *testing.F) {
	f.Add("PROXY TCP4 192.0.2.7 192.0.2.1 4000 9062\r\nGET")
	f.Add("PROXY TCP6 ::ffff:192.0.2.7 ::1 4000 9062\r\n")
	f.Add("PROXY UNKNOWN anything\r\n")
	f.Fuzz(func(t *testing.T, text string) {
		client, err := proxiedClient(bufio.NewReaderSize(strings.NewReader(text), proxyBuffer))
		if header, strict := proxyproto.Read(bufio.NewReader(strings.NewReader(text))); strict == nil && header.Version == 1 {
			want, _, _ := header.TCPAddrs()
			require.NoError(t, err)
			require.Equal(t, want.String(), client.String())
		}
	})
}

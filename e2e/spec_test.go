package e2e

import (
	"bytes"
	"io"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"path/filepath"
	"regexp"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/lab/scenario"
	"github.com/tollgate-relay/tollgate/internal/ops/config"
	"github.com/tollgate-relay/tollgate/internal/ops/config/tomlfile"
	"github.com/tollgate-relay/tollgate/internal/ops/status"
)

// tokyoWithSpec stops that relay, and returns a shell in which it starts with a beacon node whose spec is edited.
func (n *network) tokyoWithSpec(t *testing.T, edit func(spec []byte) []byte) *shell {
	t.Helper()
	n.breakNow(t, scenario.Kill, "tokyo-1")
	settings, err := config.Load(filepath.Join(n.Dir, "tokyo-1", "relay.toml"))
	require.NoError(t, err)
	node, err := url.Parse(settings.BeaconNodes[0])
	require.NoError(t, err)
	proxy := httputil.NewSingleHostReverseProxy(node)
	proxy.ModifyResponse = func(r *http.Response) error {
		if r.Request.URL.Path != "/eth/v1/config/spec" {
			return nil
		}
		defer r.Body.Close()
		spec, err := io.ReadAll(r.Body)
		r.Body, r.ContentLength = io.NopCloser(bytes.NewReader(edit(spec))), -1
		r.Header.Del("Content-Length")
		return err
	}
	server := httptest.NewServer(proxy)
	t.Cleanup(server.Close)
	settings.BeaconNodes = []string{server.URL}
	sh := newShell(t)
	require.NoError(t, tomlfile.Create(filepath.Join(sh.dir, "tollgate.toml"), settings, 0o600))
	return sh
}

func TestARelayDoesNotStartOnTheMinimalPreset(t *testing.T) {
	sh := startNetwork(t).tokyoWithSpec(t, func(spec []byte) []byte { return bytes.ReplaceAll(spec, []byte("mainnet"), []byte("minimal")) })
	relay := sh.command("relay")
	defer time.AfterFunc(20*time.Second, func() { _ = relay.Process.Kill() }).Stop()
	said, err := relay.CombinedOutput()
	require.Error(t, err)
	require.Contains(t, string(said), "supports only the mainnet preset")
}

func TestARunningRelayFollowsARaisedBlobLimit(t *testing.T) {
	n := startRegistered(t, "chain.slot_length=6s", "traffic.blobs=1")
	var raised atomic.Bool
	limits := regexp.MustCompile(`("MAX_BLOBS_PER_BLOCK\w*":)"\d+"`)
	relay := n.tokyoWithSpec(t, func(spec []byte) []byte {
		if raised.Load() {
			return spec
		}
		return limits.ReplaceAll(spec, []byte(`$1"1"`))
	}).command("relay")
	require.NoError(t, relay.Start())
	t.Cleanup(func() { _ = relay.Wait() }) // the test's end kills it
	n.awaitStatus(t, tokyo, func(s status.Status) bool { return strings.Contains(s.Refusing, "schedule of forks") })
	twoBlobs := func() []byte {
		parent := n.nextAuction().Final()
		return n.newBid(parent, 100).Submit(n.body(parent.Attributes.Slot, 2)).SSZ()
	}
	var refused answer
	for bid, deadline := twoBlobs(), time.Now().Add(patience); !bytes.Contains(refused.body, []byte("over the limit of 1")); time.Sleep(50 * time.Millisecond) {
		require.True(t, time.Now().Before(deadline), "%s", refused.body)
		refused = n.call(t, tokyo, bidsPath, sszType, bid)
	}
	refused.requireRefusal(t, auction.Unavailable) // and not for good, since the other relays would take it

	raised.Store(true)
	time.Sleep(n.eth.SlotDuration)
	n.insist(t, tokyo, bidsPath, sszType, twoBlobs()).require(t, http.StatusOK)
}

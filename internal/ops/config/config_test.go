package config_test

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/text/encoding/unicode"

	"github.com/tollgate-relay/tollgate/internal/chain/eth"
	"github.com/tollgate-relay/tollgate/internal/ops/config"
)

const minimal = "name = \"a\"\nbeacon_nodes = [\"http://localhost:5052\"]\n"

func write(t testing.TB, dir, name, text string) string {
	t.Helper()
	path := filepath.Join(dir, name)
	require.NoError(t, os.WriteFile(path, []byte(text), 0o600))
	return path
}

// found makes a network of relays a, b and c, and returns its roster's text.
// Each relay's keys are in NAME.keys.
func found(t testing.TB, dir string) string {
	t.Helper()
	r := &config.Roster{Name: "co-op"}
	for _, name := range []string{"a", "b", "c"} {
		keys := config.NewKeys(eth.GenerateKey())
		require.NoError(t, keys.Create(filepath.Join(dir, name+".keys")))
		require.NoError(t, r.Add(half(t, dir, name, keys)))
	}
	text, err := r.Marshal()
	require.NoError(t, err)
	return string(text)
}

func half(t testing.TB, dir, name string, keys *config.Keys) string {
	t.Helper()
	m := config.Member{Name: name, Region: "in-" + name, Voter: true, Address: name + ".example:9063"}
	m.PeerKey, m.SigningKey = keys.Public()
	text, err := m.PublicHalf()
	require.NoError(t, err)
	return write(t, dir, name+".half", string(text))
}

func TestDefaultsAndPaths(t *testing.T) {
	dir := t.TempDir()
	r, err := config.Load(write(t, dir, "relay.toml", minimal+"roster = \"/etc/roster.toml\"\nretention = \"72h\""))
	require.NoError(t, err)
	assert.Equal(t, filepath.Join(dir, "data"), r.DataDir)
	assert.Equal(t, "/etc/roster.toml", r.Roster)
	assert.Empty(t, r.TLSCert)
	assert.Equal(t, "127.0.0.1:9064", r.AdminListen)
	assert.Equal(t, 72*time.Hour, r.Retention.Duration)
}

func TestAnImageCanMoveTheDefaultDataFolder(t *testing.T) {
	t.Setenv("TOLLGATE_DATA_DIR", "/var/lib/tollgate")
	for line, want := range map[string]string{"": "/var/lib/tollgate", `data_dir = "/mnt/bids"`: "/mnt/bids"} {
		r, err := config.Load(write(t, t.TempDir(), "relay.toml", minimal+line))
		require.NoError(t, err)
		assert.Equal(t, want, r.DataDir)
	}
}

func TestFilesAsEditorsSaveThem(t *testing.T) {
	crlf := strings.ReplaceAll(minimal, "\n", "\r\n")
	utf16, err := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(crlf)
	require.NoError(t, err)
	for name, text := range map[string]string{"CRLF": crlf, "BOM": "\ufeff" + crlf, "UTF-16": utf16, "no last newline": strings.TrimSpace(minimal)} {
		r, err := config.Load(write(t, t.TempDir(), "relay.toml", text))
		require.NoError(t, err, name)
		assert.Equal(t, "a", r.Name, name)
	}
}

func TestBadSettingsNameTheLineAndTheFix(t *testing.T) {
	for line, want := range map[string]string{
		`data_folder = "x"`:         `unknown key "data_folder": the keys here are admin_hosts, admin_listen, archive, archive_key_file, beacon_nodes, builder_key_file, builder_keys, builder_pq_key_file, bulk_mbit, data_dir`,
		`listen = "9062"`:           `listen: "9062" is not an address: write "host:port"`,
		`listen = 9062`:             `listen: should be text in quotes`,
		`bulk_mbit = "fast"`:        `bulk_mbit: should be a whole number`,
		`bulk_mbit = 0`:             `bulk_mbit: must be above 0`,
		`bulk_mbit = 9999999999999`: `bulk_mbit: is too large`,
		`retention = "30 days"`:     `retention: "30 days" is not a length of time`,
		`retention = 30`:            `"30" is not a length of time`,
		`simulator = "geth:8545"`:   `simulator: "geth:8545" is not a URL`,
		`tls_cert = "cert.pem"`:     `tls_cert: needs tls_key`,
		`fault_injection = "false"`: `fault_injection: should be true or false`,
		"bulk_mbit =\u00a05":        `unexpected character U+00A0`,
		`data_dir = “data”`:         `unexpected character U+201C`,
		`data_dir = /var/lib`:       ``,
		`name = "again"`:            ``,
	} {
		_, err := config.Load(write(t, t.TempDir(), "relay.toml", minimal+line+"\n"))
		assert.ErrorContains(t, err, "relay.toml:3: "+want, line)
	}
}

func TestBadRostersNameTheLine(t *testing.T) {
	dir := t.TempDir()
	good := found(t, dir)
	for _, c := range []struct{ old, replacement, blamed, want string }{
		{"id = 2", "id = 1", "id = 2", `relays.id: is the same as that of "a"`},
		{"region = 'in-c'", "region = 'mars'", "region = 'in-c'", `relays.region: "mars" is not one of the regions`},
		{"b.example:9063", "b.example", "b.example", `relays.address: "b.example" is not an address`},
		{"voter = true", "voter = false", "regions = ", `regions: "in-a" has 0 voters`},
		{"peer_key = '0x", "peer_key = '0xab", "peer_key", `relays.peer_key: not a key: write 0x and 64 hex digits`},
	} {
		before, _, _ := strings.Cut(good, c.blamed)
		line := 1 + strings.Count(before, "\n")
		_, err := config.LoadRoster(write(t, dir, "roster.toml", strings.Replace(good, c.old, c.replacement, 1)))
		assert.ErrorContains(t, err, fmt.Sprintf("roster.toml:%d: %s", line, c.want))
	}
}

func TestOnlyItsOwnRegionUsesALocalAddress(t *testing.T) {
	m := config.Member{Region: "tokyo", Address: "a.example:9063"}
	assert.Equal(t, m.Address, m.AddressFrom("tokyo"))
	m.LocalAddress = "10.0.0.1:9063"
	assert.Equal(t, m.LocalAddress, m.AddressFrom("tokyo"))
	assert.Equal(t, m.Address, m.AddressFrom("us-east"))
}

func TestReplacingARelayKeepsItsID(t *testing.T) {
	dir := t.TempDir()
	r, err := config.LoadRoster(write(t, dir, "roster.toml", found(t, dir)))
	require.NoError(t, err)
	rotated := config.NewKeys(eth.GenerateKey())
	require.NoError(t, r.Add(half(t, dir, "b", rotated)))
	require.NoError(t, r.Add(half(t, dir, "d", config.NewKeys(eth.GenerateKey()))))

	peer, _ := rotated.Public()
	require.Len(t, r.Relays, 4)
	assert.EqualValues(t, 2, r.Relays[1].ID)
	assert.Equal(t, peer, r.Relays[1].PeerKey)
	assert.EqualValues(t, 4, r.Relays[3].ID)
}

func TestSetupChecksThatTheFilesAgree(t *testing.T) {
	dir := t.TempDir()
	write(t, dir, "roster.toml", found(t, dir))
	load := func(text string) (*config.Setup, error) {
		return config.LoadSetup(write(t, dir, "relay.toml", "simulator = 'none'\n"+text))
	}

	setup, err := load(minimal + `key_file = "a.keys"`)
	require.NoError(t, err)
	assert.Equal(t, "in-a", setup.Self.Region)
	assert.Equal(t, 2, setup.Roster.Members().Majority())

	_, err = load(minimal + `key_file = "b.keys"`)
	require.ErrorContains(t, err, `lists other keys for "a"`)
	_, err = load(strings.Replace(minimal, `"a"`, `"z"`, 1) + `key_file = "a.keys"`)
	require.ErrorContains(t, err, `no relay named "z"`)
	_, err = load(minimal)
	require.ErrorContains(t, err, "make it with `tollgate keys`")
}

func TestARelayThatHasRunStartsUnderTheNameThatItsRosterNowGivesIt(t *testing.T) {
	dir := t.TempDir()
	write(t, dir, "roster.toml", strings.Replace(found(t, dir), "name = 'a'", "name = 'ada'", 1))
	path := write(t, dir, "relay.toml", minimal+"simulator = 'none'\nkey_file = 'a.keys'")
	_, err := config.LoadSetup(path)
	require.ErrorContains(t, err, `set name = "ada"`)

	require.NoError(t, os.Mkdir(filepath.Join(dir, "data"), 0o700))
	write(t, dir, "data/rosters.json", "[{}]")
	setup, err := config.LoadSetup(path)
	require.NoError(t, err)
	assert.Equal(t, "ada", setup.Self.Name)
	assert.Equal(t, "ada", setup.Relay.Name)
}

func TestAnErrorQuotesNoSecretOfAKeyFile(t *testing.T) {
	secret, dir := strings.Repeat("5ec2e7", 10)+"abcd", t.TempDir()
	for _, text := range []string{"0x%s = 'secret'", "[%s]", "%s = 1\n%[1]s = 2", "secret = 0x%s", "secret = '%sz'"} {
		path := write(t, dir, "builder.toml", fmt.Sprintf(text, secret))
		_, err := config.LoadBuilderKeys(dir)
		require.ErrorContains(t, err, path)
		require.NotContains(t, err.Error(), secret[:16], text)
	}
}

func TestKeysStaySecret(t *testing.T) {
	path, keys := filepath.Join(t.TempDir(), "keys.toml"), config.NewKeys(eth.GenerateKey())
	require.NoError(t, keys.Create(path))
	require.ErrorIs(t, keys.Create(path), os.ErrExist)
	info, err := os.Stat(path)
	require.NoError(t, err)
	assert.EqualValues(t, 0o600, info.Mode().Perm())

	require.NoError(t, os.Chmod(path, 0o644))
	_, err = config.LoadKeys(path)
	require.ErrorContains(t, err, "chmod 600")

	_, err = config.LoadKeys(write(t, t.TempDir(), "keys.toml", "peer_secret = '0xdecafbad'"))
	require.ErrorContains(t, err, "keys.toml:1")
	assert.NotContains(t, err.Error(), "decafbad")
}

func FuzzLoad(f *testing.F) {
	dir := f.TempDir()
	f.Add(minimal)
	f.Add(found(f, dir))
	f.Fuzz(func(t *testing.T, text string) {
		path := write(t, dir, "fuzzed.toml", text)
		if _, err := config.Load(path); err != nil {
			require.ErrorContains(t, err, "fuzzed.toml")
		}
		if r, err := config.LoadRoster(path); err == nil {
			require.EqualValues(t, len(r.Regions), r.Members().Regions())
		}
	})
}

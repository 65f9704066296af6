package main

import (
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tollgate-relay/tollgate/internal/core/membership"
	"github.com/tollgate-relay/tollgate/internal/core/message"
	"github.com/tollgate-relay/tollgate/internal/core/roster"
	"github.com/tollgate-relay/tollgate/internal/ops/config"
	"github.com/tollgate-relay/tollgate/internal/ops/status"
)

// writeRoster writes a file with a voter and a region for each letter.
func writeRoster(t *testing.T, path string, version uint32, names string) *config.Roster {
	t.Helper()
	r := &config.Roster{Name: "coop", Version: version, Replaces: roster.Fingerprint(version - 1)}
	for _, letter := range []byte(names) {
		name := string(letter)
		r.Regions, r.Relays = append(r.Regions, name), append(r.Relays, config.Member{
			ID: roster.RelayID(letter), Name: name, Region: name, Voter: true, Address: name + ":1", PeerKey: config.Key32{letter}, SigningKey: config.PublicKey{letter},
		})
	}
	text, err := r.Marshal()
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(path, text, 0o600))
	return r
}

// atRelayA moves to the folder of a relay whose newest agreed roster is version 1 of these relays.
func atRelayA(t *testing.T, names string) {
	t.Helper()
	t.Chdir(t.TempDir())
	head := writeRoster(t, "roster.toml", 1, names).File().Document
	admin := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { status.WriteJSON(w, message.Link{Document: head}) }))
	t.Cleanup(admin.Close)
	saved, err := json.Marshal([]membership.Record{{Document: head}})
	require.NoError(t, err)
	require.NoError(t, os.Mkdir("data", 0o700))
	for path, text := range map[string]string{
		"data/rosters.json": string(saved), "data/voter.json": "{}",
		"tollgate.toml": fmt.Sprintf("name = 'a'\ndata_dir = 'data'\nadmin_listen = '%s'\nbeacon_nodes = ['%s']", admin.Listener.Addr(), admin.URL),
	} {
		require.NoError(t, os.WriteFile(path, []byte(text), 0o600))
	}
}

func approve(t *testing.T, proposal string) error {
	t.Helper()
	return (&rosterApproveCmd{memberFlags{"tollgate.toml"}, proposal, time.Hour}).Run(t.Context())
}

func TestApprovingTheInstalledFileWritesNothing(t *testing.T) {
	atRelayA(t, "abc")
	before, err := os.Stat("roster.toml")
	require.NoError(t, err)
	require.NoError(t, approve(t, "roster.toml"))
	after, err := os.Stat("roster.toml")
	require.NoError(t, err)
	require.True(t, os.SameFile(before, after))
}

func TestOnlyARelayThatHasLeftMaySkipAVersion(t *testing.T) {
	atRelayA(t, "abc")
	writeRoster(t, "next.toml", 3, "abcd")
	require.ErrorContains(t, approve(t, "next.toml"), "cannot follow")
	atRelayA(t, "bcd")
	writeRoster(t, "next.toml", 3, "abcd")
	require.NoError(t, approve(t, "next.toml"))
}

func TestANetworkIsNotFoundedAgainOnAProposalByDefault(t *testing.T) {
	atRelayA(t, "abc")
	writeRoster(t, "roster.toml", 2, "abd")
	require.ErrorContains(t, new(rosterRefoundCmd).Run(t.Context()), "saw take over is version 1")
}

func TestRenewingAnApprovalUndoesNoEdit(t *testing.T) {
	for age, address := range map[time.Duration]string{time.Hour: "moved:1", -time.Hour: "b:1"} {
		atRelayA(t, "abc")
		edited := writeRoster(t, "next.toml", 1, "abc")
		edited.Relays[1].Address = "moved:1"
		text, err := edited.Marshal()
		require.NoError(t, err)
		require.NoError(t, os.WriteFile("roster.toml", text, 0o600))
		require.NoError(t, os.Chtimes("next.toml", time.Time{}, time.Now().Add(-age)))
		require.NoError(t, approve(t, "next.toml"))
		installed, err := config.LoadRoster("roster.toml")
		require.NoError(t, err)
		require.Equal(t, address, installed.Relays[1].Address)
	}
}

func TestWithdrawingDropsNoEditOfAFileThatWasOvertaken(t *testing.T) {
	for address, refusal := range map[string]string{"b:1": "", "moved:1": "address = 'moved:1'"} {
		atRelayA(t, "abc")
		overtaken := writeRoster(t, "roster.toml", 1, "abd")
		overtaken.Relays[1].Address = address
		text, err := overtaken.Marshal()
		require.NoError(t, err)
		require.NoError(t, os.WriteFile("roster.toml", text, 0o600))
		if err = (&rosterWithdrawCmd{memberFlags{"tollgate.toml"}}).Run(t.Context()); refusal == "" {
			require.NoError(t, err)
		} else {
			require.ErrorContains(t, err, refusal)
		}
		installed, err := config.LoadRoster("roster.toml")
		require.NoError(t, err)
		require.Equal(t, address, installed.Relays[1].Address)
		require.Equal(t, refusal == "", hasRelay(installed.File(), &config.Relay{Name: "c"}))
	}
}

func TestWithdrawingUndoesNoEditThatAddsNoLine(t *testing.T) {
	atRelayA(t, "abc")
	overtaken := writeRoster(t, "roster.toml", 1, "abd")
	overtaken.Relays[0].Address, overtaken.Relays[1].Address = "b:1", "a:1"
	text, err := overtaken.Marshal()
	require.NoError(t, err)
	require.NoError(t, os.WriteFile("roster.toml", text, 0o600))
	require.ErrorContains(t, (&rosterWithdrawCmd{memberFlags{"tollgate.toml"}}).Run(t.Context()), "address = 'b:1'")
}

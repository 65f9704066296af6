package status

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tollgate-relay/tollgate/internal/chain/beacon"
	"github.com/tollgate-relay/tollgate/internal/records/builders"
)

func TestTextNamesEachTrouble(t *testing.T) {
	s := Status{
		Name: "ada", Network: "coop", Region: "eu", Voter: true, Started: true, Refusing: "no majority", Slot: 7,
		Regions: []Region{
			{Name: "eu", Fresh: true, Staleness: new(Millis(3)), Voters: 1, VotersUp: 1},
			{Name: "tokyo", Staleness: new(Millis(75_000)), RoundTrip: 180, Voters: 3},
		},
		ClockAhead: -20, SkewedClocks: []Skew{{"bo", 300}},
		BeaconNodes:   []beacon.NodeStatus{{URL: "http://node", Problem: "it is still syncing"}},
		RepairPending: 2, Validators: 9, Builders: Builders{Summary: builders.Summary{Listed: 1}, ReloadProblem: "roster.toml:3: bad key"},
		Disk: Disk{Writable: true, FreeBytes: 30e9, BytesPerDay: 10e9, LastsSeconds: new(3 * 86400.0)},
	}
	var text strings.Builder
	require.NoError(t, s.Write(&text))
	require.Equal(t, `ada (voter in eu, network coop) is REFUSING: no majority

Auction      slot 7, last in step with most regions never
Beacon node  http://node is DOWN: it is still syncing
Clocks       OUT: ada is 20 ms behind, bo is 300 ms ahead
Repair       2 copies or audits pending
Disk         30.0 GB free, growing by 10.0 GB a day, full in 3 days
Clients      9 validators, 1 builders listed, 0 blocked, 0 suspended
Roster       NOT RELOADED: roster.toml:3: bad key

REGION  STATE        VOTERS UP  ROUND TRIP  IN STEP
eu      fresh        1 of 1     0 ms        3 ms ago
tokyo   UNREACHABLE  0 of 3     180 ms      1m15s ago
`, text.String())
}

func TestAListenAddressBecomesAURL(t *testing.T) {
	for admin, want := range map[string]string{
		":9064":           "http://localhost:9064",
		"0.0.0.0:9064":    "http://localhost:9064",
		"[::1]:9064":      "http://[::1]:9064",
		"http://ada:123/": "http://ada:123",
	} {
		require.Equal(t, want, baseURL(admin))
	}
}

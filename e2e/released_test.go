package e2e

import (
	"archive/zip"
	"cmp"
	"crypto/sha256"
	"encoding/json"
	"flag"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/tollgate-relay/tollgate/builder"
	"github.com/tollgate-relay/tollgate/internal/chain/builderapi"
	"github.com/tollgate-relay/tollgate/internal/chain/eth/ethtest"
	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/lab/chain"
	"github.com/tollgate-relay/tollgate/internal/lab/devnet"
	"github.com/tollgate-relay/tollgate/internal/lab/history"
	"github.com/tollgate-relay/tollgate/internal/lab/scenario"
	"github.com/tollgate-relay/tollgate/internal/ops/config"
	"github.com/tollgate-relay/tollgate/internal/ops/status"
	"github.com/tollgate-relay/tollgate/internal/payload/store"
)

// To add a release, run testdata/released/record.sh, and then its subtests here with this flag.
var answersOf = flag.String("answers-of", "", "a released program, whose answers about the data are written to testdata/released")

// releasedSlots is how far the recorded networks got.
const releasedSlots = 12

// backedUpIn is the slot in which their backups were made. Bids were acknowledged after that, which the releases left out of their lists.
const backedUpIn = 10

// Three voters start on what a release left, and must say all that v0.6.1 says there. It mended some of v0.6.0's answers.
func TestTheDataOfReleasesOpensWhole(t *testing.T) {
	sideBySide(t)
	for _, release := range []string{"v0.6.0", "v0.6.1"} {
		for _, folder := range []string{"data", "backup"} {
			t.Run(release+"-"+folder, func(t *testing.T) {
				t.Parallel()
				n, file := startOnReleased(t, release, folder), fmt.Sprintf("testdata/released/%s-%s.json", release, folder)
				if *answersOf != "" {
					text, err := json.MarshalIndent(n.answers(t, usEast, releasedSlots+1), "", " ")
					require.NoError(t, err)
					require.NoError(t, os.WriteFile(file, append(text, '\n'), 0o600))
				}
				var want any
				require.NoError(t, json.Unmarshal(readFile(t, file), &want))
				unproved := auction.Slot(releasedSlots + 1)
				if folder == "backup" && *answersOf == "" {
					unproved = backedUpIn
				}
				for relay := range n.Relays() {
					assertSaysAll(t, n.Relays()[relay].Name, want, n.answers(t, relay, unproved))
				}
			})
		}
	}
}

func readFile(t *testing.T, path string) []byte {
	t.Helper()
	text, err := os.ReadFile(path)
	require.NoError(t, err)
	return text
}

// startOnReleased keeps the devnet's own addresses and settings, which delete nothing. Its chain begins now, with the recorded genesis.
func startOnReleased(t *testing.T, release, folder string) *network {
	packed, err := zip.OpenReader("testdata/released/" + release + ".zip")
	require.NoError(t, err)
	defer packed.Close()
	left := t.TempDir()
	require.NoError(t, os.CopyFS(left, packed))
	s, err := scenario.Load("testdata/released/scenario.toml", "relay.archive="+filepath.Join(left, "archive"), "relay.retention=50y", "relay.trace_retention=99y")
	require.NoError(t, err)
	s.Chain.Events = nil
	rosterText := string(readFile(t, filepath.Join(left, "roster.toml")))
	members, err := config.ParseRoster("the recorded roster", []byte(rosterText))
	require.NoError(t, err)
	genesis := genesisOf(t, s.Chain, filepath.Join(left, members.Relays[0].Name, folder, "bids"), members.FoundBy.Add(-24*time.Hour))

	age := time.Since(genesis).Truncate(s.Chain.SlotLength.Duration)
	passed := age / s.Chain.SlotLength.Duration
	require.Greater(t, int(passed), releasedSlots, "this machine's clock is before the recording")
	d, err := devnet.New(t.Context(), devnet.Options{
		Scenario: s, Seed: 1, Binary: cmp.Or(*answersOf, checked), Dir: t.TempDir(), Recorder: history.InMemory(), Out: t.Output(),
		BeginsIn: auction.Slot(passed), BeginsAt: genesis.Add(age), Genesis: genesis, Unready: true, //nolint:gosec // it is positive
	})
	require.NoError(t, err)
	t.Cleanup(func() {
		assert.NoError(t, d.Close())
		showLogsOnFailure(t, d.Dir)
	})
	var moves []string
	for i, m := range members.Relays {
		here, dir := d.Roster.Relays[i], filepath.Join(d.Dir, m.Name)
		moves = append(moves, `'`+m.Address+`'`, `'`+here.Address+`'`, `'`+m.LocalAddress+`'`, `'`+here.LocalAddress+`'`)
		require.NoError(t, os.WriteFile(filepath.Join(dir, "keys.toml"), readFile(t, filepath.Join(left, m.Name, "keys.toml")), 0o600))
		require.NoError(t, os.Rename(filepath.Join(left, m.Name, folder), filepath.Join(dir, "data")))
		if folder == "data" {
			reseal(t, filepath.Join(dir, "data"))
		}
	}
	require.NoError(t, os.WriteFile(filepath.Join(d.Dir, "roster.toml"), []byte(strings.NewReplacer(moves...).Replace(rosterText)), 0o600))
	d.Roster = members
	require.NoError(t, d.Start())

	n := &network{Devnet: d, eth: d.Plan.Network()}
	for i, relay := range n.Relays() {
		n.awaitStatus(t, i, func(s status.Status) bool {
			if !s.Ready && folder == "backup" { // it refuses until all have replied
				_ = (&shell{t: t, dir: filepath.Join(d.Dir, relay.Name)}).command("recover", "--config", "relay.toml", "--lost-disks").Run()
			}
			return isSettled(s)
		})
	}
	return n
}

// genesisOf finds the time that a store's chain is named for, which is soon after its roster was written.
func genesisOf(t *testing.T, script chain.Script, bids string, written time.Time) time.Time {
	for at := written; at.Sub(written) < time.Minute; at = at.Add(time.Second) {
		plan, err := chain.NewPlan(script, 1, at)
		require.NoError(t, err)
		if store.CheckChain(bids, plan.Network().ID()) == nil {
			return plan.Network().GenesisTime
		}
	}
	require.FailNow(t, "the store is of another chain")
	return time.Time{}
}

// reseal gives voter.json the change times of the unpacked files, so that a relay takes the folder for the one that it left.
func reseal(t *testing.T, data string) {
	text := string(readFile(t, filepath.Join(data, "voter.json")))
	generation := regexp.MustCompile(`"Generation":(\d+)`).FindStringSubmatch(text)[1]
	for field, pattern := range map[string]string{"StampedAt": "voter.stamp." + generation, "BidsMadeAt": "bids/chain-*"} {
		paths, _ := filepath.Glob(filepath.Join(data, pattern))
		require.Len(t, paths, 1)
		var stat unix.Stat_t
		require.NoError(t, unix.Stat(paths[0], &stat))
		text = regexp.MustCompile(`"`+field+`":\d+`).ReplaceAllString(text, fmt.Sprintf("%q:%d", field, stat.Ctim.Nano()))
	}
	if summed, _, found := strings.Cut(text, `,"Sum":"`); found {
		text = fmt.Sprintf(`%s,"Sum":"%x"}`, summed, sha256.Sum256([]byte(summed)))
	}
	require.NoError(t, os.WriteFile(filepath.Join(data, "voter.json"), []byte(text), 0o600))
}

// answers returns what a relay says of the recorded slots, by question.
// From one slot on it must refuse a slot's list, and the rows that it gives for each builder stand for that.
func (n *network) answers(t *testing.T, relay int, unproved auction.Slot) map[string]any {
	said := map[string]any{}
	note := func(question string, a answer) any {
		var body any
		require.NoError(t, json.Unmarshal(a.body, &body), "%s: %.300s", question, a.body)
		if said[question] = body; a.status != http.StatusOK {
			said[question] = fmt.Sprint("status ", a.status)
		}
		return said[question]
	}
	ask := func(path string) any {
		time.Sleep(100 * time.Millisecond) // the data API's rate
		return note(path, n.insist(t, relay, "/relay/v1/data/"+path, jsonType, nil))
	}

	require.NotEmpty(t, ask("bidtraces/proposer_payload_delivered"))
	for slot := range auction.Slot(releasedSlots + 1) {
		question := fmt.Sprint("bidtraces/builder_blocks_received?slot=", slot)
		rows, _ := ask(question).([]any)
		if slot >= unproved {
			require.Equal(t, "status 410", said[question], question)
			rows = rowsIn(t, slot, ask)
			said[question] = rows
		}
		for _, row := range rows {
			trace := row.(map[string]any)
			said[fmt.Sprint("SHA-256 of the saved bid ", trace["block_hash"])] = n.digestOfSaved(t, relay, slot, trace)
		}
	}
	for i := range validators {
		ask(fmt.Sprint("validator_registration?pubkey=", ethtest.Validator(i).Public()))
		ask(fmt.Sprint("proposer_terms?pubkey=", ethtest.Validator(i).Public()))
	}
	note("the list of addresses", n.insist(t, relay, builderapi.DisallowPath, jsonType, nil))
	note("builders", n.admin(t, relay, "localhost:1", "/builders"))
	s := n.awaitStatus(t, relay, isSettled)
	said["roster"], said["the stake's missed slot"] = s.Roster.Fingerprint.String(), fmt.Sprint(s.Stake.Missed)
	return said
}

// rowsIn returns a slot's rows from each builder's list, in the order of the slot's own.
func rowsIn(t *testing.T, slot auction.Slot, ask func(path string) any) []any {
	var rows []any
	for builder := range 2 {
		answer := ask(fmt.Sprint("bidtraces/builder_blocks_received?builder_pubkey=", ethtest.Builder(builder).Public()))
		listed, isList := answer.([]any)
		require.True(t, isList, answer)
		rows = append(rows, slices.DeleteFunc(listed, func(row any) bool { return row.(map[string]any)["slot"] != fmt.Sprint(slot) })...)
	}
	value := func(row any) string { return fmt.Sprintf("%080s", row.(map[string]any)["value"]) }
	slices.SortFunc(rows, func(a, b any) int { return strings.Compare(value(b), value(a)) })
	return rows
}

func (n *network) digestOfSaved(t *testing.T, relay int, slot auction.Slot, trace map[string]any) string {
	blockHash := auction.Hash(common.HexToHash(trace["block_hash"].(string)))
	key := ethtest.Builder(0)
	if key.Public().String() != trace["builder_pubkey"] {
		key = ethtest.Builder(1)
	}
	body, err := builder.Dialer{}.SavedBid(t.Context(), n.Relays()[relay].URL, key, slot, blockHash)
	require.NoError(t, err, "slot %d, block %v", slot, blockHash)
	return fmt.Sprintf("%x", sha256.Sum256(body))
}

// assertSaysAll lets an object have fields that the release did not know. A list must have the same items.
func assertSaysAll(t *testing.T, where string, want, got any) {
	t.Helper()
	switch want := want.(type) {
	case map[string]any:
		fields, _ := got.(map[string]any)
		for name, value := range want {
			assertSaysAll(t, where+" / "+name, value, fields[name])
		}
	case []any:
		if items, isList := got.([]any); assert.True(t, isList, "%s: %v", where, got) && assert.Len(t, items, len(want), where) {
			for i := range want {
				assertSaysAll(t, fmt.Sprint(where, " / ", i), want[i], items[i])
			}
		}
	default:
		assert.Equal(t, want, got, where)
	}
}

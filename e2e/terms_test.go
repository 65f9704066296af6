package e2e

import (
	"encoding/json"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tollgate-relay/tollgate/internal/chain/builderapi"
	"github.com/tollgate-relay/tollgate/internal/chain/eth"
	"github.com/tollgate-relay/tollgate/internal/chain/eth/ethtest"
	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/lab/history"
	"github.com/tollgate-relay/tollgate/internal/lab/scenario"
)

// persist is insist for a relay that may still be recovering.
func (n *network) persist(t *testing.T, relay int, path, contentType string, body []byte) answer {
	t.Helper()
	for deadline := time.Now().Add(10 * time.Second); ; {
		if a := n.insist(t, relay, path, contentType, body); a.status != http.StatusServiceUnavailable || time.Now().After(deadline) {
			return a
		}
	}
}

// signTerms runs `tollgate sign-terms` with a validator's key.
func (n *network) signTerms(t *testing.T, validator uint64, flags ...string) []byte {
	t.Helper()
	sh := &shell{t: t, dir: n.Dir, temp: t.TempDir()}
	sign := sh.command(append([]string{"sign-terms", "--network", n.Roster.Name, "--genesis-fork-version", fmt.Sprintf("%#x", n.eth.GenesisVersion[:])}, flags...)...)
	sign.Stdin = strings.NewReader(ethtest.ValidatorSecret(int(validator)))
	signed, err := sign.Output()
	require.NoError(t, err)
	return signed
}

func (n *network) dutyPreferences(t *testing.T, relay int, slot auction.Slot, query string) string {
	t.Helper()
	var duties []struct {
		Slot        auction.Slot    `json:"slot,string"`
		Preferences json.RawMessage `json:"preferences"`
	}
	require.NoError(t, json.Unmarshal(n.persist(t, relay, "/relay/v1/builder/validators"+query, jsonType, nil).body, &duties))
	for _, duty := range duties {
		if duty.Slot == slot {
			return string(duty.Preferences)
		}
	}
	return "null"
}

func TestAProposersTermsBindEveryRelayThroughACutAndALostDisk(t *testing.T) {
	t.Parallel()
	for _, fork := range []string{"fulu", "gloas"} {
		t.Run(fork, func(t *testing.T) {
			termsBindEveryRelay(t, startRegistered(t, "chain.fork="+fork, "chain.slot_length=12s"))
		})
	}
}

func termsBindEveryRelay(t *testing.T, n *network) {
	operator := &shell{t: t, dir: filepath.Join(n.Dir, "us-east-1"), temp: t.TempDir()}
	run := func(command string, list ...any) string {
		operator.write("list.txt", fmt.Sprintln(list...))
		output, err := operator.command("terms", "--config", "relay.toml", command, "list.txt").Output()
		require.NoError(t, err)
		return strings.TrimSpace(string(output))
	}
	listed, keys := eth.Address{9}, ethtest.ValidatorKeys(validators)
	run("addresses", listed)
	token, anothers := run("issue", keys), run("issue", auction.PublicKey{1})
	heal := n.breakNow(t, scenario.Cut, "tokyo-1")

	// The terms are confirmed in the slot that has just begun, so they bind the third after it.
	on := n.Plan.Slot(n.nextAuction().Number + 2).Final()
	a := on.Attributes
	path, body, success := registerPath, ethtest.Registration(n.eth, int(a.ProposerIndex), time.Now()).SSZ(), http.StatusOK
	if n.eth.InGloas(a.Slot) {
		path, success = "/eth/v1/builder/builder_preferences/"+a.Proposer.String(), http.StatusAccepted
		body = ethtest.Encode(&builderapi.BuilderPreferencesRequest{Preferences: &builderapi.BuilderPreferences{MaxExecutionPayment: 1e9}, Auth: n.auth(a, ethtest.URL)}, true)
	}
	sidecar := func(query string) answer { return n.persist(t, euWest, path+query, sszType, body) }
	earlier := n.signTerms(t, a.ProposerIndex)
	n.persist(t, usWest, builderapi.SignedTermsPath, jsonType, earlier).require(t, http.StatusOK)
	sidecar("?filtering=regional&trusted_builders=test-0&token="+token).require(t, success)

	sidecar("").require(t, success)
	sidecar("?filtering=global").require(t, http.StatusUnauthorized)
	sidecar("?filtering=global&token="+anothers).require(t, http.StatusUnauthorized)
	sidecar("?trusted_builders=nobody&token="+token).requireRefusal(t, auction.Malformed)
	n.persist(t, usWest, builderapi.SignedTermsPath, jsonType, earlier).requireRefusal(t, "stale_terms")
	n.persist(t, usWest, builderapi.SignedTermsPath, jsonType, n.signTerms(t, a.ProposerIndex, "--network", "other")).requireRefusal(t, auction.Malformed)
	strangers := string(n.signTerms(t, validators))
	n.persist(t, usWest, builderapi.SignedTermsPath, jsonType, []byte(strangers)).requireRefusal(t, auction.WrongProposer)
	forged := strings.Replace(strangers, ethtest.Validator(validators).Public().String(), a.Proposer.String(), 1)
	n.persist(t, usWest, builderapi.SignedTermsPath, jsonType, []byte(forged)).requireRefusal(t, auction.BadSignature)
	require.NoError(t, n.breakNow(t, scenario.Wipe, "eu-north-1")())

	offer := func(relay, builder int, value uint64, transactions ...eth.Address) answer {
		bid, block := n.newBid(on, value*gwei), n.body(a.Slot, 0)
		bid.Builder = ethtest.Builder(builder)
		for _, to := range transactions {
			block.Transactions = append(block.Transactions, ethtest.Payment(to, auction.Wei(1)))
		}
		return n.persist(t, relay, bidsPath, sszType, bid.Submit(block).SSZ())
	}
	sleepUntil(on.Announced.Add(settleTime))
	offer(usEast, 1, 900).requireRefusal(t, eth.UntrustedBuilder)
	n.call(t, tokyo, bidsPath, sszType, n.submission(on, 900*gwei).SSZ()).requireRefusal(t, auction.Unavailable)

	// These changes come too late for the auction, even at a relay that hears of them before it has judged a bid.
	run("addresses", eth.Address{8})
	n.persist(t, usWest, builderapi.SetTermsPath+"/"+a.Proposer.String()+"?filtering=global&token="+token, jsonType, []byte{}).require(t, http.StatusOK)
	require.NoError(t, heal())
	for relay := range n.Relays() {
		offer(relay, 1, 900).requireRefusal(t, eth.UntrustedBuilder)
		offer(relay, 0, 800, listed).requireRefusal(t, eth.ListedAddress)
	}
	offer(tokyo, 0, 100, eth.Address{8}).require(t, http.StatusOK)
	time.Sleep(settleTime)
	if n.eth.InGloas(a.Slot) {
		require.EqualValues(t, 100, n.payloadBid(t, euNorth, a).Message.ExecutionPayment)
		sidecar("?filtering=global&token="+token).requireRefusal(t, auction.TooLate)
	} else {
		require.Equal(t, auction.Wei(100*gwei), n.header(t, euNorth, on).Value())
	}
	for query, word := range map[string]string{"": "regional", "?filtering=true": "ofac"} {
		require.Contains(t, n.dutyPreferences(t, tokyo, a.Slot, query),
			fmt.Sprintf(`"censoring":true,"filtering":%q,"trusted_builders":["%s"],"disable_optimistic":false`, word, firstBuilder.Public()))
	}
	require.JSONEq(t, fmt.Sprintf(`["%s"]`, eth.Address{8}), string(n.persist(t, tokyo, builderapi.DisallowPath, jsonType, nil).body))
	require.Contains(t, string(n.persist(t, tokyo, builderapi.ReadTermsPath+"?pubkey="+a.Proposer.String(), jsonType, nil).body), `"censoring":false`)

	n.persist(t, usWest, builderapi.SignedTermsPath, jsonType, n.signTerms(t, a.ProposerIndex, "--filtering")).require(t, http.StatusOK)
	run("addresses", eth.Address{7})
	token = run("issue", a.Proposer)
	n.persist(t, tokyo, builderapi.SetTermsPath+"/"+a.Proposer.String()+"?filtering=global&token="+token, jsonType, []byte{}).requireRefusal(t, "signed_terms")
	require.JSONEq(t, fmt.Sprintf(`["%s","%s"]`, eth.Address{7}, eth.Address{8}), string(n.persist(t, tokyo, builderapi.DisallowPath+"?pubkey="+a.Proposer.String(), jsonType, nil).body))
	for _, relay := range n.Relays() {
		require.Eventually(t, func() bool {
			log, _ := os.ReadFile(filepath.Join(n.Dir, relay.Name, "relay.log"))
			return regexp.MustCompile(`us-east-1.*terms issue.*validators: 1 \[` + a.Proposer.String()[:10]).Match(log)
		}, 10*time.Second, 100*time.Millisecond, relay.Name)
	}

	run("revoke", a.Proposer)
	n.persist(t, tokyo, builderapi.SetTermsPath+"/"+a.Proposer.String()+"?filtering=global&token="+token, jsonType, []byte{}).require(t, http.StatusUnauthorized)
}

func TestTermsThatKeepChangingAreKeptUnderLoad(t *testing.T) {
	h, _ := play(t, "--scenario", "default", "--slots", "5", "--seed", "7", "--set", "terms=true", "--set", "traffic.blobs=0")
	require.True(t, slices.ContainsFunc(h.Bids, (*history.Bid).Unwanted))
}

func TestAProposerThatWantsSimulationIsServedNoBidOnCollateral(t *testing.T) {
	n := startSecured(t)
	for validator := range uint64(validators) {
		n.persist(t, usWest, builderapi.SignedTermsPath, jsonType, n.signTerms(t, validator, "--disable-optimistic")).require(t, http.StatusOK)
	}
	slot := n.Plan.Slot(n.eth.SlotAt(time.Now()) + 3)
	on := slot.Final()
	require.Contains(t, n.dutyPreferences(t, tokyo, slot.Number, ""), `"disable_optimistic":true`)
	sleepUntil(on.Announced.Add(settleTime))
	n.insist(t, usEast, bidsPath, sszType, n.submission(on, 100).SSZ()) // which earns its sender credit
	unjudged := n.submission(on, 0.5e18)
	sleepUntil(slot.Start.Add(-700 * time.Millisecond))
	n.offerUnjudged(t, unjudged)
	for ; time.Since(slot.Start) < 500*time.Millisecond; time.Sleep(20 * time.Millisecond) {
		if header, err := ethtest.ParseHeader(n.call(t, euWest, headerPath(on), sszType, nil).body, true); err == nil {
			require.NotEqual(t, unjudged.Trace.BlockHash, header.BlockHash())
		}
	}
}

func TestTermsThatComeForAnothersSlotChangeNothing(t *testing.T) {
	n := startRegistered(t, "chain.fork=gloas")
	operator := &shell{t: t, dir: filepath.Join(n.Dir, "us-east-1"), temp: t.TempDir()}
	operator.write("list.txt", fmt.Sprintln(ethtest.ValidatorKeys(validators)))
	token, err := operator.command("terms", "--config", "relay.toml", "issue", "list.txt").Output()
	require.NoError(t, err)

	other := *n.Plan.Slot(n.nextAuction().Number + 2).Final().Attributes
	other.ProposerIndex = (other.ProposerIndex + 1) % validators
	other.Proposer = ethtest.Validator(int(other.ProposerIndex)).Public()
	body := ethtest.Encode(&builderapi.BuilderPreferencesRequest{Preferences: &builderapi.BuilderPreferences{}, Auth: n.auth(&other, ethtest.URL)}, true)
	path := "/eth/v1/builder/builder_preferences/" + other.Proposer.String() + "?disable_optimistic=true&token=" + strings.TrimSpace(string(token))
	n.persist(t, euWest, path, sszType, body).requireRefusal(t, auction.WrongProposer)
	require.Contains(t, string(n.persist(t, tokyo, builderapi.ReadTermsPath+"?pubkey="+other.Proposer.String(), jsonType, nil).body), `"disable_optimistic":false`)
}

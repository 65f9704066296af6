package e2e

import (
	"os"
	"os/exec"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tollgate-relay/tollgate/internal/lab/scenario"
)

func findChromium(t *testing.T) string {
	t.Helper()
	chromium, err := exec.LookPath("chromium")
	if _, missing := os.Stat("browser/node_modules"); err != nil || missing != nil {
		t.Skip("this needs chromium on the PATH, and `npm ci --prefix e2e/browser`")
	}
	return chromium
}

func TestAnOrphanedBlockIsNotShownAsDeliveredOnceItsRecordsAreLost(t *testing.T) {
	chromium := findChromium(t)
	n := startRegistered(t, `chain.events=[{kind="late_head", slot=3, at="1s"}]`)
	sold := n.Plan.Slot(2).Final()
	sleepUntil(sold.Announced)
	n.bid(t, euWest, sold, 1e17)
	time.Sleep(settleTime)
	n.propose(t, euWest, sold, n.header(t, tokyo, sold))
	sleepUntil(n.eth.SlotStart(4))
	n.requireSays(t, usEast, "slot 2", true, "is MISSED")

	n.restartAll(t, func(dir string) { require.NoError(t, os.RemoveAll(filepath.Join(dir, "data", "slots"))) })
	n.awaitReady(t, usEast)
	visit := exec.CommandContext(t.Context(), "node", "browser/visit.js", chromium, n.Relays()[usEast].AdminURL(), t.ArtifactDir(),
		"#winners span:text-is('published')", "click=#winners a[href='slots/2']", "text=remembers whether the next slot built on it")
	visit.Stdout, visit.Stderr = t.Output(), t.Output()
	require.NoError(t, visit.Run())
}

func TestTheLivePageAndASlotsPageOnADesktopAndAPhone(t *testing.T) {
	chromium := findChromium(t)
	const markup = "<b>bold</b>"
	n := startRegistered(t, `chain.events=[{kind="reorg", slot=2, at="-1500ms"}]`)
	n.builders(t, usEast, "add %s --name %s", firstBuilder.Public(), markup)
	visit := exec.CommandContext(t.Context(), "node", "browser/visit.js", chromium, n.Relays()[usEast].AdminURL(), t.ArtifactDir(),
		"#state.good", "#map .link.good", ".bad .climb", ".good .climb", "#winners td:text-is('"+markup+"')", ".rounds .good",
		"click=h1", "#state.warn", "#map .link.bad", "#problems :text('link_cut')",
		"click=#winners a[href='slots/2']", "h1:text-is('Slot 2: "+markup+" won with 0.1 ETH')", "h2:text('Signed blocks')",
		"click=a[rel=prev]", "h1:text('Slot 1:')",
		"click=text=Recent slots", "a[href='slots/2']",
		"click=text=Live page", "#vitals dd")
	visit.Stdout, visit.Stderr = t.Output(), t.Output()
	require.NoError(t, visit.Start())

	slot := n.Plan.Slot(2)
	for _, parent := range slot.Parents {
		sleepUntil(parent.Announced)
		n.bid(t, euWest, parent, 1e17)
	}
	time.Sleep(settleTime)
	n.propose(t, euWest, slot.Final(), n.header(t, tokyo, slot.Final()))
	// The cut waits until both browsers have seen a healthy network.
	require.Eventually(t, func() bool {
		shots, _ := filepath.Glob(filepath.Join(t.ArtifactDir(), "*-1.png"))
		return len(shots) == 2
	}, 2*time.Minute, 100*time.Millisecond)
	_, err := n.Break(t.Context(), scenario.Fault{Kind: scenario.Cut, Relays: []string{"tokyo"}, Others: []string{"us-east"}})
	require.NoError(t, err)
	require.NoError(t, visit.Wait())
}

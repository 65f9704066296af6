#!/usr/bin/env python3
"""trace.py CHECKOUT BINARY: builds tollgate with marks along a launch's path, and a few switches. It edits no file of the checkout."""
import json, os, subprocess, sys, tempfile

TRIAL = '''package trial

import ("fmt"; "os"; "sync"; "time")

var (
	Self   int
	folder = os.Getenv("TG_TRACE")
	mu     sync.Mutex
	lines  []byte
	begin  = sync.OnceFunc(func() { go write() })
)

func write() {
	file, _ := os.Create(fmt.Sprint(folder, "/", os.Getpid(), ".trace"))
	for range time.Tick(300 * time.Millisecond) {
		mu.Lock()
		taken := lines
		lines = nil
		mu.Unlock()
		file.Write(taken)
	}
}

func Mark(step string, block [32]byte, number int) {
	if folder == "" {
		return
	}
	now := time.Now().UnixMicro()
	begin()
	mu.Lock()
	defer mu.Unlock()
	lines = fmt.Appendf(lines, "%s %d %x %d %d\\n", step, now, block[:6], Self, number)
}

func Int(name string, value int) int {
	fmt.Sscan(os.Getenv(name), &value)
	return value
}
'''

def mark(step: str, block: str, number: str = "0") -> str:
    return 'trial.Mark("%s", %s, %s)\n' % (step, block, number)

def before(place: str, *code: str) -> tuple[str, str]:
    return place, "".join(code) + place

TRACE, JOB, BID, PUT = "trace.BlockHash", "job.Bid.Rank.BlockHash", "bid.Rank.BlockHash", "put.entry.Bid.Rank.BlockHash"
EDITS = {
    "cmd/tollgate/relay.go": [before("heap.Limit()\n\tcores", "trial.Self = int(setup.Self.ID)\n")],
    "internal/lab/load/bidding.go": [
        before("a.asked.Store(true)\n\t\tswitch", mark("make0", "bid.Trace.BlockHash", "a.relay+1"), "defer ", mark("make1", "bid.Trace.BlockHash", "a.relay+1"))],
    "internal/ingest/validation/validation.go": [
        before("work += pieceCost", "if work == 0 {", mark("first", TRACE), "}\n"),
        before("upload.Pieces = len(carried)", mark("finish", TRACE, "len(carried)")),
        before("builtOn := p.Validator", mark("expanded", TRACE)),
        before("if err == nil && p.Simulate == nil", mark("summarised", TRACE)),
        before("checked, err := p.awaitBlobsTurn", mark("paid", TRACE))],
    "internal/relay/bids.go": [
        before("r.logStep(step, offer", "trial.Mark(step, offer.Trace.BlockHash, 0)\n"),
        before('r.logStep("sized"', mark("sized", "offer.Trace.BlockHash", "upload.NewBytes"))],
    "internal/relay/disk.go": [before("write := r.store.Put", mark("persist", JOB)), before('r.logStep("persisted"', mark("persisted", JOB))],
    "internal/payload/courier/send.go": [
        before("c.Counts.Sent++", mark("send0", BID), "defer ", mark("send1", BID)),
        ("bytes >= ChunkBytes", "bytes >= chunkBytes"), before("func firstChunk", 'var chunkBytes = trial.Int("CHUNK", 64) << 10\n')],
    "internal/payload/courier/receive.go": [
        before("c.begin(now, &assembly{origin: manifest", mark("manifest", "manifest.Bid.Rank.BlockHash")),
        before("if p.IsDelta() != (m.Delta", mark("whole", "m.Bid.Rank.BlockHash", "int(m.Origin)"))],
    "internal/payload/store/put.go": [before("if err := s.refusal()", mark("checked", "e.Bid.Rank.BlockHash"))],
    "internal/payload/store/log.go": [
        before("if err := l.out.finish()", "for _, put := range puts {", mark("gathered", PUT), "}\n"),
        before("return p, int(p.size - start)", "for _, put := range puts {", mark("written", PUT), "defer ", mark("synced", PUT), "}\n")],
    "internal/payload/courier/listing.go": [("len(p) < leastListed", 'len(p) < leastListed || trial.Int("LIST", 1) == 0')],
    "internal/payload/courier/pass.go": [
        ("const neighboursWait = 15 *", 'var neighboursWait = time.Duration(trial.Int("WAIT", 15)) *'), ("mayWait := ", "mayWait := neighboursWait > 0 && ")],
    "internal/ingest/validation/headstart.go": [("if listed && job.Launched", 'if listed && job.Launched && trial.Int("HEAD", 1) > 0')],
}

checkout, binary = map(os.path.abspath, sys.argv[1:])
sources = {"internal/base/trial/trial.go": TRIAL}
for path, edits in EDITS.items():
    if os.path.exists(os.path.join(checkout, path)):
        text = open(os.path.join(checkout, path)).read()
        for old, new in edits + [("import (", 'import (\n"github.com/tollgate-relay/tollgate/internal/base/trial"')]:
            if old not in text:
                sys.exit("%s no longer has %r" % (path, old))
            text = text.replace(old, new, 1)
        sources[path] = text
with tempfile.TemporaryDirectory() as scratch:
    replaced = {os.path.join(checkout, path): os.path.join(scratch, path.replace("/", "_")) for path in sources}
    for copy, text in zip(replaced.values(), sources.values()):
        with open(copy, "w") as file:
            file.write(text)
    with open(os.path.join(scratch, "overlay.json"), "w") as file:
        json.dump({"Replace": replaced}, file)
    sys.exit(subprocess.call(["go", "build", "-overlay", file.name, "-o", binary, "./cmd/tollgate"], cwd=checkout))

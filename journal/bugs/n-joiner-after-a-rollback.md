# K15's kept folder: after a rollback, a relay that had joined since brought the abandoned roster back

**Found by** a tester of the operator's tools (a model), on running relays of each earlier release.

**How it showed.** A network replaced a voter, went back to its backups, and repeated the change. The newcomer started on the folder that it had kept.
Every relay took up the old handover in the middle of a slot, and served a bid of 5 after one of 9 had been acknowledged.

**Cause.** Such a folder truly says that its roster took over, and relays believed any one peer.

**Fix.** A relay notes the slots that its roster has kept while a quorum had accepted no successor (`membership/tenure.go`). It ignores a peer that ends the roster sooner, and names it in the status.
A successor's node hears a peer only after seeing its chain. Otherwise the kept folder could serve through the others' candidates.
If such peers are a quorum of their roster, or cannot be asked, the relay gives way as before, since the split would otherwise last.

| Option | Verdict |
|---|---|
| Tell operators to set the folder aside | The first answer. It guards nobody who forgets |
| Refuse a first slot that this voter has voted past | A voter that merely missed a change has done the same |
| Have `recover --lost-disks` start a generation | The command may be given under an earlier release, followers never hear it, and it changes the wire |
| Go by a quorum's word that the slot had no successor | Chosen. Gossip carries that already |

**Tests.** `TestAFolderKeptThroughARollbackBringsNoHandoverBack` catches a mutant of each rule. `tenure_test.go` has the giving way.

**A mistake on the way.** The first build also waited for the relay's own chain, and so dropped the payloads that it sent to its own disk. On running relays a bare quorum then refused bids in a successor's first slots. The simulator passed it.

**What is left.** Kept folders that are a quorum of the abandoned roster can serve it alone. That is the wrong `recover` of [K15](k15-revived-roster.md). A wiped voter can [make up that quorum](k22-kept-and-wiped.md).

**Cost.** A change begins up to 250 ms and a round trip later, and each voter asks each member one question. `voter.json` has one more field, which v0.6.0 ignores.

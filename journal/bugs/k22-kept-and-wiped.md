# K22: a kept folder brings an abandoned change back through a wiped voter

**Open.** A tester (a model) found it on running relays, after [the fix for kept folders](n-joiner-after-a-rollback.md).

**How it showed.** Three voters went back to their backups, and ignored a relay that had kept its folder. One of them then got an empty disk. Within 6 s all ran the abandoned roster. A voter on v0.6.0 did the same.

**Cause.** Such a voter has no record of the slots that its roster has served, so it believes the kept folder. The two are a quorum of the abandoned roster, and the rest give way.

**Judged on paper, and not built.**

| Option | Why not |
|---|---|
| Give way only to relays that say they are steady | That takes `replace_after`. With a voter on v0.6.0 both rosters would serve meanwhile |
| An empty folder waits before it believes anyone | It helps only while the quorum is in reach |
| Tell peers which slots the roster has served | The likely cure. It needs a new level |

**Test.** `TestAKeptFolderAndAWipedVoterBringNoHandoverBack` is expected to fail.

# One chain of rosters

**The problem.** Which roster is in force, and whether a copy is complete, caused 61 of 216 bug entries. Three things had each gained a patch for every bug.

| Before | Its patches | Now |
|---|---|---|
| A relay could hear of a roster without those before it | A second protocol to trace the past: queries, a search of all members, expiring words of ignorance, and a waiver for followers | Rosters travel only as a whole chain, which merges in any order |
| A relay forgot a proposal when its file changed | The last dropped record, the last dropped file, a seating that lingered, and a folder that lost its heir at each drop | It keeps each until the chain has passed it |
| Newcomers were numbered in order, and a leaver got a new id | Four kinds of restart, three of them driven by counting packets that could not be opened | An id comes from the peer key, and the roster remembers leavers' ids |

The third left [N32](bugs/n-corrected-during-vote.md) open.

| Option | Verdict |
|---|---|
| Keep the chain from the founding on | `rosters.json` is hashed every slot, and a roster of 1,000 relays is about 300 KB. Nothing reads a drained link. So "drained" moves the chain's start, and needs no entry or vote |
| Join as a follower, and be seated by a later entry | It would spare the candidate's node, but a new region needs a voter at once, and a key's rotation would take two changes. Not built |
| Name relays by key on the wire | It ends collisions, and costs 30 more bytes for each id in every message. Two newcomers of one change collide once in 65,536, and the command says so |
| Take a fence for a link, as before | A file follows its predecessor however seats have moved, so a relay that had missed a move would skip it. A fence across a gap now names no successor |

**What is left.** A folder of an earlier release can begin a partial chain. That is one flag, which a peer's chain or an operator clears. A relay that left under an earlier release gets a new id if it is added again, and must be restarted for it.

**Only a command approves.** At first the file itself was the approval, since whoever can write it can run the command. That was wrong in two ways.
A tool that puts files back undid a withdrawal, and an approval never ended, so one member's word of last month and another's of today made a quorum.

| Option | Verdict |
|---|---|
| An expiry in the file | It would have to be in the fingerprint, so a late member would need a new file from all. A copied file would still approve |
| An approval in memory alone | No format, but a restart would silently cancel a change that is planned for next week |
| Members keep the proposal out of `roster.toml` until it is agreed | It would delete the edits of a waiting file. But a wiped voter learns from that file that a later roster may exist, and a newcomer, a new key and a returning leaver all still run a file |
| **The relay runs the installed file, and backs it only while it holds its operator's word** | Chosen. The word is a fingerprint and a last slot in `rosters.json`. Backing less is always safe, so the agreement is as it was |

This step adds more than it deletes. A restored backup brings a withdrawn approval back if its file is restored too, but only until its last slot.
Tests that changed a roster by writing the file now run the command at each member that is up, and the simulator's operators repeat it after each start.

**Builders.** An edit of the file used to count as a command. To tell an edit from a stale copy, each relay kept its last file with a checksum, a random draft number, blocks under its own name, and rules for edits made while it was away.
All that is gone. A file now adds only what has never been decided, which is the same entry at every relay and so needs no memory. Refusing builders in the file outright would leave a new network without a simulator unable to take bids until each was added by hand.

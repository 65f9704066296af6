# Settings that decide money are agreed

## The problem

Each relay read `[on_chain_builder]` from its own roster file, and the fingerprint left it out. A model that tried the product as a co-op found four faults.
They were repeated on five v0.6.1 processes around mock beacon nodes, with a staked bid of 0.02 ETH standing and one relay, E, changed.

| Change at E | v0.6.1 | Now |
|---|---|---|
| Another `wallet`, and a bid of 0.4 ETH that pays it | E served it and the others answered 503. The envelope was published, and the takings rose by 0.4 ETH | E refuses it, and all five serve the 0.02 |
| A limit of 1 ETH, and a bid of 0.7 | E took it, and the other four answered 503 | The same |
| No `wallet`, and a trusted bid of 0.05 | All five served it, to a proposer that counts it as zero | The same |
| A new member whose URL is not in `urls` | Ready and "fit to run", and its proposer got `wrong_request_auth` | `roster next` refuses it until it has a URL. Its proposer is then answered |
| Three sales of 0.02, and a block of 0.4 that somebody else sold with the key | Takings of 0.46 | Takings of 0.06, and `stake_strayed` |

## Where the settings are agreed

Only the chosen one was built.

| Option | Why not |
|---|---|
| Compare the files in the roll call, and stop the stake when they differ | One edit would still stop every sale |
| A replicated table of changes, each from a slot | It needs approvals of its own, and a fence, so that a relay which missed a change takes no bid under the old settings. Rosters have both |
| **The roster's fingerprint** | Chosen. A slot has one roster, and so one policy. A relay that has missed a change is already too stale to answer |

The cost is that a change waits, like any other, for the repair of the last one. `format = 2` marks the rosters whose fingerprints cover the policy, so that stored ones keep theirs.

## Networks whose roster is older

They had to carry on with no command if their files matched, and be safe from edits afterwards.

| Option | Why not |
|---|---|
| Relays approve a made-up successor by themselves | The version would rise, so every installed file would stop being the roster in force, and a waiting change would lapse |
| A seating that pins the settings, as a level's rise does | It waits for an audit of all history. The settings would also travel in gossip, or else need a fetch of their own |
| Each relay freezes what its file says at the upgrade | Files that differ could not be mended by editing them, and a relay with a new disk would freeze an edit |
| **One choice in the stake's table, once the files match** | Chosen. The table already has refills, backups and single-decree Paxos |

Two demands conflict for a relay that is down at the upgrade: its file may differ, and a dead member must not stop the stake. It was awaited for 30 s, and then a quorum's settings stood. [J2](bugs/j2-unseen-file.md) ended that.
With one of five relays down, the first staked bid was taken 35 s after the change-over. A relay that has once shown another file is remembered, so stopping it does not end the disagreement until a voter restarts.

## Takings

The chain shows a bid's value, and not whom its payload paid. Reading envelopes back would need nodes that keep payloads, a check that accepts every way of paying, and every past wallet.
Relays now sell from the stake only what pays the slot's agreed wallet, so a delivered row is the evidence. A relay that lacks the row asks a quorum in the background, and the book waits for the answer.

**A wrong guess** was that the block's hash would always find its row. In a run of `faults` with a stake, every relay reported its own sales as strayed, since the scripted chain shows a sold block under a hash that builders have signed ahead on.
For a while a row of the same slot and value counted too, which [counted false takings](bugs/false-takings.md). The scripted chain now gives the sold hash in a field of its own.

A block that v0.6.1 sold for a wrong wallet has a row, so it stays counted. Nothing stored says which wallet was right at the time.

## Every local setting

| Setting | What one relay's value could do | Verdict |
|---|---|---|
| `wallet`, `max_stake_bid_eth` | As above | Agreed |
| `key`, `index` | Sign bids that the chain refuses, or for which no peer publishes an envelope | Agreed |
| `withdrawal_address` | Refuse staked bids, or bid a stake that is somebody else's | Agreed |
| `urls`, a member's `url` | Refuse proposers, or accept auth that was made for another builder | Agreed |
| `gossip_bids` | Put the stake on gossip against the others' wishes, or waste its turns | Agreed |
| `close_at` | Give builders at that relay a last look | Agreed |
| `simulator = "none"`, `TOLLGATE_SIMULATOR` | Let a listed builder's invalid block win everywhere. In Gloas its missed payload stops the stake | Harmless where there is a wallet, since that relay then takes no bid. Elsewhere it takes bids only if [a quorum has no simulator either](bugs/one-file-decides.md) |
| `builder_key_file` | Audit another builder, lend that account to peers, and write its misses and takings in the shared book | Harmless. Audits are of the agreed key, and a relay with another signs nothing and is not ready |
| `builder_pq_key_file` | Nothing yet | Only compared with the chain |
| `simulators` naming a server that passes any block | Spend stake on a block that does not pay | **Since [mended](bugs/j1-one-simulator.md).** No setting shows it. An execution node of another chain refuses the blocks |
| `unsafe_publishing`, `trusted_clients`, `TOLLGATE_TRUSTED_CLIENTS` | Let that relay's node broadcast a cheating proposer's invalid block, and so show a payload | **Left.** They describe the member's own node, which no other member can check. They spend no stake, and `doctor` warns of the first |
| `beacon_nodes`, and so the chain's parameters | Another chain fails the handshake. Wrong attributes or a wrong head lose the vote | Harmless in a minority. No file sets a chain parameter |
| `[[builders]]`, `blocked` | List or block a builder about which nothing was ever decided, as a relay starts on version 1 with an empty folder, or in a network with no decisions | They count only if [a quorum's files have the same](bugs/one-file-decides.md) |
| `replace_after` | Want seats moved sooner | Harmless. A move needs a quorum |
| Members' `name`, `address`, `local_address`, `signing_key` | Cut this relay off, or stop it from starting | Harmless, as any one failure is |
| `name`, `identity`, `format`, `first_level`, `version`, `replaces`, `first_slot`, `regions`, members' `id`, `region`, `voter`, `peer_key` | Make another roster | In the fingerprint or the handshake |
| `found_by`, `left`, `last_id`, `draft` | Matter only at a founding, or to `roster next` | Harmless |
| `retention`, `trace_retention`, `archive`, `archive_key_file` | Delete this relay's copies of old bids | Harmless to auctions, since no period deletes a live slot. `settings_differ` reports them |
| `data_dir`, `TOLLGATE_DATA_DIR`, `roster`, `key_file`, the relay's `name` | Look like a lost disk, or stop the start | Harmless |
| `listen`, `peer_listen`, `admin_listen`, `admin_hosts`, `tls_cert`, `tls_key`, `trusted_proxies`, `drain` | Lose or misjudge this relay's own clients | Harmless. Commands need the secret in the data folder |
| `bulk_mbit`, `GOMAXPROCS`, `GOMEMLIMIT`, `MALLOC_ARENA_MAX` | Make it slow | Harmless, as a slow relay is |
| `max_level`, `pretend_level`, `fault_injection` | Hold the level back, or allow a skewed clock or a broken disk | Harmless. A rise needs every voter, and those faults are in the model |

The rows from `beacon_nodes` down were judged by reading the code, and not tried one by one.

## A new member's URL

A relay cannot know by which name proposers reach it, so a guess from its address would warn falsely wherever the two differ. `status` therefore speaks only on evidence: a refusal of auth that the slot's own proposer signed.
It is a warning and leaves the relay ready, or any proposer could take a relay out of its load balancer. `doctor` makes the guess, and the home page goes by the name in the request.

## For a second builder

`Identity`, the signer and the audits take their builder from the slot's policy, and keep the chain's word for each key. A relay still holds one secret key, and the book has one builder's misses.

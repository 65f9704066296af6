# Izar: one-time signatures on 40 relays

This is the first design, which [leases by slot](leases.md) have replaced. It follows the draft in consensus-specs 96c24f0 (`specs/izar`). No figure here is measured.

## The problem

In Izar a builder signs bids and envelopes with leanXMSS. A key is a 32-byte seed with 2^32 leaves. A signature has 2,264 bytes and spends one leaf.
Two messages at one leaf let anyone forge a third. A verifier takes any leaf for any slot, so one slip lets a thief bid away the whole stake, for as long as the key lives.

The spec's answer is a counter, saved before each signature leaves. That does not fit us:

- Forty relays share the key, and each signs on its own, since a round trip between regions does not fit in a bid request.
- Disks are wiped, restored and cloned. Our own faults do the first two, and the runbook allows them.
- Two relays may sign different bytes for one bid, since the payment cap may reach them at different times.

## Options

| Option | Fails when | Verdict |
|---|---|---|
| A fixed range for each relay, with a counter on disk | A backup is restored, a disk is wiped or a machine is cloned. It also puts a sync in each bid request | No |
| The leaf is computed from slot, relay and a count | A relay restarts within a slot, its clock steps back, or a twin runs. With 64 relays and 64 signatures a slot, the key lasts 146 days | No |
| The leaf is a hash of the message | Two collide after about 2^16 signatures | No |
| One signer for all | It is down or far away | No |
| A quorum grants each leaf | Never, but it costs up to 180 ms a bid | Too slow |
| A builder for each relay | The counter is still on one disk, and the stake is split 40 ways | No |
| A quorum leases ranges, held only in memory | A quorum loses its records at once | Chosen, with the last section for that case |

## Leases

**A leaf is used only by the process to which a quorum granted it, and no process keeps a grant on disk.**

1. The leaves are cut into 2^20 ranges of 4,096. Range 0 is never leased. It is for the proof of possession, deposits and other offline tools.
2. A process draws a random 128-bit name as it starts. A relay's id will not do, since a twin has the same.
3. It asks the voters for the next range, as a register that is written once. That is the vote that now decides a slot's claim. A voter syncs before it answers.
4. Once most regions have granted the range to its name, it signs from an atomic counter in memory. A leaf is spent when it is taken, even if signing fails.
5. It holds one range in reserve, so no request waits for a lease. With none left it refuses.
6. When it ends, its unused leaves are lost for good.

Two quorums share a voter, so no range has two owners. A backup holds no counter to rewind. A restored voter catches up from the others before it votes, as it does today,
and a roster change hands the highest range on with the other votes. A relay that is cut off still has leaves for the envelopes that it owes.

A start wastes at most two ranges. If each of 40 relays restarts daily, that is 29,200 ranges a year, or 3%. At 200 signatures a slot across the network, signing takes 12% a year.
A key then lasts over six years. That holds only if relays sign on an authenticated request: signing every new best bid ahead on 40 relays, 100 times a slot, would end the key in five months.
A relay that crashes every 5 s would end it in one, so voters must limit each relay's leases in an hour. `status` should give the share that is left.

## What leases do not cover

- **Every voter is restored from backup.** The quorum then agrees on an old highest range. So ranges are also tied to time: range r may be granted only on day r / 480 of the key's life,
  which gives 480 ranges a day for six years. After such a restore, operators declare it, and nothing is granted until the next day. A restore that nobody declares looks like a cold start.
  The tie limits that risk to backups of the same day. A finer step, such as 20 ranges an hour, narrows it, but cannot seat 40 relays at once unless ranges shrink.
  With ranges of 16 leaves and a step of one epoch, every cold start could simply wait for the next step, and nobody need declare anything. That costs 256 times the votes, and up to 6.4 minutes. Measure both before choosing.
- **A snapshot of a running machine is resumed.** Its memory has the counter. A lease therefore lapses after a few slots unless the voters renew it, and each renewal states the counter, which may not fall.
  That finds a twin, but not before it could sign. Operators must not snapshot memory.
- **A member who is dishonest.** Each holds the seed, and can already spend the stake.
- **The same seed in two networks,** such as a rehearsal. Each key is made for one builder on one chain, from a fresh seed. Deriving it from the BLS key would give it to whoever breaks BLS.

## Also to do

- Signatures are 96 bytes in our types, the stream and stored headers. No spec says yet how submissions and request auth are signed.
- A block can carry 1.3 MB of signatures, and requests have nine lists. Check the limits on bodies and on the blocks that relays pass on.
- Measure signing. A range needs its own part of the tree, which should be computed when it is leased.
- Put leases in the simulator, with a check that no leaf signs twice under wipes, rollbacks, twins and roster changes.

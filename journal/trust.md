# Trust in builders

Checks of 3e12890 found three faults. With no simulator, a listed builder bid 2^256-1 wei on a block that paid nothing and
took every slot. A builder blocked at three relays of four went on bidding through the fourth, and nothing said so. And
`roster next`, run on another member's copy, unblocked it.

## What can be checked without state

| Rule | Verdict |
|---|---|
| The last transaction transfers the value to the fee recipient | Chosen. Such a block pays or is invalid, and an invalid block is found out when it is published. |
| Also accept the proposer as coinbase, if the tips could add up to the value | Rejected. A transaction's gas limit bounds its tip only from above, so a valid block could pay next to nothing and never be found out. |
| Check the payment even where there is a simulator | Rejected. reth accepts any block that raises the recipient's balance enough, and builders rely on that. |

The check alone stops nobody, since a transfer from an empty account costs nothing to sign. It turns a silent theft into
an invalid block, and suspension makes that a single missed slot. The cap bounds what that slot's proposer was promised.
Its default of 1 ETH is a judgement and not a measurement. A recipient that is a contract can still turn the transfer away.

The load generator had to pay too. It hashes a body long before it knows the bid's value, and the payment changes the
transactions trie. Keeping each body's leaf hashes would take 32 bytes a transaction for thousands of bids. It keeps a
Merkle proof of a placeholder in the last position, three or four nodes, and puts the payment through that.

## How the lists replicate

| Design | Why not, or why |
|---|---|
| Put the lists in the roster, and change them by Paxos | A block would wait for a roster change, and a stale copy could still be proposed. |
| Last writer wins, by the clock | One fast clock makes a decision that nobody can undo until that time comes. |
| Last writer wins, by a counter | A block made at a relay that was cut off loses silently to older decisions with higher counts. |
| A set of decisions, each with a version that is odd while it stands | Chosen. Only someone who has seen a decision can withdraw it, and merging is a maximum. |

These were compared on paper, by the histories that break them. The tests in `core/trust` hold those histories.

Roster files had to keep working, and a file cannot say whether a missing line was deleted or never there. The first plan
was that no file ever unblocks, which broke the documented way to do it. The second was that any edit within a roster
version unblocks everywhere, which is the reported fault again as soon as one member copies a stale file to fix an address.
So a file's block belongs to the relay that read it, and a file of another version can only add.

The decisions live in the table that registrations use. Two things did not fit as they were:

- The table reports a change once it is on disk. A relay with a broken disk still takes bids, so it would have gone on taking
  a blocked builder's. The list obeys a record when it arrives.
- A new relay fills the table 32 buckets to a round trip, which is ten trips for 300 builders. It must not take bids before
  it knows who is banned, so it first reads each region's whole list in one call.

## Simulators' errors

3e12890 kept a list of errors that were the node's fault, and called everything else a verdict. reth answers -32603 both to
a wrong state root and to a failed task. The list is now of verdicts, taken from the sources of reth (7b3432d9), geth 1.16.9
and the Flashbots builder. The two mistakes are not alike: a missed verdict costs a retry and an `unavailable`, while a false
one makes rbuilder give up the slot at every relay. geth reports a failed read of its state inside `invalid merkle root`,
so a few words still overrule a verdict.

## The cost of a call

The guess was that JSON was still the main cost. It was already streamed, and took less than the kernel does to send it.
For 1.5 MB with 9 blobs, on two cores of a busy machine (`BenchmarkCall`):

| Step | ms |
|---|---|
| Copying the 3 MB of text, which is the limit | 0.07 |
| Encoding with a table, four bytes at a time (3e12890) | 0.69 to 0.82 |
| Encoding with AVX (`tmthrgd/go-hex`), from spans that are never copied | 0.24 to 0.25 |
| Sending ready-made text over loopback, both ends | 1.0 to 1.6 |

The library has not changed since 2019, so a test checks every length of tail against the standard library. SSZ would halve
the bytes, but reth's `flashbots` methods take only JSON. helix's simulator has an SSZ route in a format of its own, and the
Flashbots relay's pull request for one was still open. Neither was built.

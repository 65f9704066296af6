# Making the post-quantum key

Izar exits a builder that has registered no leanXMSS key. A full key has 2^32 leaves and takes tens of core-hours, so its making must show progress and survive a stop.

## Who builds the tree

Ethereum's library (`eth-xmss-vrf` v0.8.0) has progress and cancelling in Rust, but its Go interface is one blocking call, and neither can resume. It does load a key from the roots of its subtrees of 8,192 leaves.

| Option | 2^18 leaves, on two hyperthreads of a busy Xeon with AVX-512, one run each | Verdict |
|---|---|---|
| The library's one call | 3.3 s | No progress, and a stop loses everything |
| Our own subtrees on circl's four-lane Keccak, handed to the library | 10.6 s | Chosen |
| Our own AVX-512 Keccak | Not built | It would regain that factor of three, once in a builder's life, for more assembly to audit |

The library still signs and verifies. It rebuilds the subtree that it signs in, and refuses if ours differs. So a subtree that a machine computed wrongly wastes 8,192 leaves, and forges nothing.
A test compares a whole small key with the library's, and another has it sign in the last subtree of a full one. No full key has been made.

## The proof's leaf

The proof of possession signs the chain, the builder and the public key. Two different proofs at one leaf would let anyone forge bids.

| Option | Fails when |
|---|---|
| A counter in the key's file | A copy from before the last proof is used |
| The leaf is a hash of the message, among the first 8,192 | Two collide, once in 8,192 pairs |
| **The file fixes all three, under a MAC** | Never, by these commands. But another builder or chain needs a new key, and so hours |

The tree's file has a MAC too, because the library warns that a forged tree makes a key reuse its leaves. The public key is written to the secret file once, and a rebuilt tree that differs is refused.

A printed transaction was run once against the runtime bytecode of EIP-8483's two contracts (EIPs 052f084eb) in go-ethereum's EVM. It was accepted on its own chain id, and reverted on another.

A tester (a model) found two faults in the files. A write that failed left an empty secret file, which stopped every later run, so it is now removed. And finishing a key that was named by a link replaced the link with a copy of the secret, so writes now follow links.

## Reading it back

beacon-APIs #700 adds a call for builders' keys, and is not merged. The first plan was to use only that. But neither Lighthouse nor Prysm had it, in the main branch or the dozen newest refs, so every real check would have said "cannot tell".
The keys are the last field of Heze's state, so a stream of its SSZ can be skipped through in constant memory. That costs the node hundreds of megabytes, so a relay does it once in 300 slots, in the middle of a slot.
No real node's state has been read: the scripted chain's has those offsets in their places, and zeros between.

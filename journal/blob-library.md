# Back to an audited library for blob proofs

**Problem.** To start quickly, relays checked blobs with 250 lines of our own cryptography. A wrong yes gives a proposer a block that
nobody can publish, so a co-op should not have to trust those lines. They are now `experiments/blob-proofs`.

Measured there on a shared AMD EPYC VM (load average 10), pinned to one core and then to two:

| Option | Loading, s | A Fulu blob, ms | Notes |
|---|---|---|---|
| Handwritten | None | 14.5; 17.8 | Unaudited |
| go-eth-kzg 1.5.0 | 2.0; 1.8 | 21.8; 21.8 | Its multi-scalar multiplications start goroutines for every core, and the caller cannot limit them |
| **c-kzg 2.1.8** | 1.5; 1.6 | 20.0; 22.6 | Audited in 2023 and 2025. One thread, outside Go's scheduler, on the blst that we already link |

The libraries are equally fast within the noise. c-kzg was chosen because a check stays on one thread, so a semaphore can keep one
core free for headers and votes. It costs a 400 KB copy of the ceremony in the tree, which a test compares with the library's own,
and about 6 ms a blob against the handwritten code.

## The 1.5 s of loading

| Option | Verdict |
|---|---|
| At the first blob | Lost a devnet its first slot when it [was tried](devnet-start-up.md) |
| Give the library only the 66 points that checking reads | A wrong guess, dropped on reading its source: it builds its proving tables with constant-time multiplications, whatever the points are |
| At the start, at normal priority | Fifteen relays that restart on two cores would compete with 22 s of loading while they recover |
| **At the start, on a thread of the lowest priority** | Chosen. Until it is ready a relay refuses its neighbours' blobs at once, and offers its own to one voter after another |

If no neighbour can help, the bid waits for the loading, whose thread gets its priority back where the system allows that.

## onearena

A C constructor made glibc use one arena, which saved 17 MB of resident memory over 290 slots. `MALLOC_ARENA_MAX=1` is the standard
setting for the same thing, so the systemd unit and the image now set it, and the package is gone.

Relays have since [left c-kzg again](blob-batches.md).

# A quicker loop

The README's tests took 35 minutes on two cores, and CI 25 on 32.

- Each end-to-end test reserved four cores, though a quiet network uses a third of one. Of the suite's 2,100 s of tests, 1,490 were quiet. Tests now reserve by weight: one core if quiet, three under the race detector, and four with load or blobs.
- The ordinary run compiled every mutant, to see that it still applied. It now checks only that each one's text is found, and the run that hunts them compiles them.
- Each relay spent 1.5 s of a core on loading c-kzg as it started. That [is gone](blob-batches.md).

## Mutants that seeds no longer catch

After the echo, lanes and the spare region, three hunts ran for 5 to 12 minutes with no catch, and were stopped. Each needs several faults at once, so each now has a story (`rare_test.go`), and takes 7 s with its build.

Two mutants with stories had come to survive. A spare region's holders are asked late, so their copies seemed 200 ms older and hid one of them. That story now also runs with no spare region.
A later audit mended the other's harm, so its story now demands the copies as soon as the leaver is given up. My first try there had both holders leave, which the roster's rules refuse.

On 32 cores the end-to-end tests take 328 s, and 437 s under the race detector. The targets of 12 minutes for CI and 15 on two cores are not met.

## The next long poles

Tests that only waited now use a [fake clock](steady-tests.md), or run side by side. Packages that only compute run in CI's first phase, so the last phase finds them in the cache.

The simulator's tests take 626 s of CPU, and their profile is flat. The longest story ran its two cases in turn, and one other test held up all the parallel ones. Both are now parallel.
The end-to-end tests take 19 minutes on four cores. To meet the targets, both would have to do less, which I did not accept.

# A quicker loop

The README's tests took 35 minutes on two cores, and CI 25 on 32.

- Each end-to-end test reserved four cores, though a quiet network uses a third of one. Of the suite's 2,100 s of tests, 1,490 were quiet. Tests now reserve by weight: one core if quiet, three under the race detector, and four with load or blobs.
- The ordinary run compiled every mutant, to see that it still applied. It now checks only that each one's text is found, and the run that hunts them compiles them.
- Each relay spent 1.5 s of a core on loading c-kzg as it started. That [is gone](blob-batches.md).

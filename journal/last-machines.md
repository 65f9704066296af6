# The release on separate machines

## The questions

One machine cannot answer either, since its relays share a disk and a scheduler, and its faults are modelled.

1. [The last series](where-the-time-goes.md#the-fourth-question-for-separate-machines) ran on hosts so starved that it could not tell this release from v0.6.1. Pacing has changed since. Is the release faster on forty machines of two cores, and how far is it from 265 ms?
2. A run with real partitions, power losses and a destroyed machine broke P5's rule on service. Three causes of late headers have been mended since. Does it now break any promise?

**Method.** More machines are started than are needed. Each computes for 15 s, and the most starved are given back before any relay runs. No run is dropped afterwards.

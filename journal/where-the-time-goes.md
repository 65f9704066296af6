# Where the time goes

## The question for separate machines

On one machine forty relays share 32 cores and a disk, so it cannot say whether a relay with two cores of its own is computing, sending, on disk or waiting, nor which relays are last and why.
It also misjudges pacing: gaps that won there refused headers on small machines. So `osprey` is run at full size before the redesign and after it.
The smallest cluster for that has 40 relays of two cores, and 15 machines for the load.

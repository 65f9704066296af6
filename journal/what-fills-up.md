# What fills up

## The question for separate machines

On forty machines, shorter gaps between launches gave more launches and often twice the tail. No earlier table shows a full resource, but those give the middle machine, and no packets or kernel time.
What fills up at 45 to 50 launches a second, and on which machines? One machine cannot say, since its relays share cores and its packets never meet an interface.

The smallest cluster that plays `osprey` at full size has 40 relays of two cores, and 15 machines for the load. It plays main, and main with a fixed gap of 15 ms to push it past the limit, and then staked bids.

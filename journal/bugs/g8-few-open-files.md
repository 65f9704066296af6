# G8: with few open files, clients' sockets put a relay out of service

**Found by** a developer (a model), who ran six relays under load and random faults with a limit on open files.

| Limit | Result |
|---|---|
| 48 | The relay exited as it opened a database |
| 96 | It started, clients took their half, and it then refused to serve, blaming its disk |
| 256 | Every promise held |

**Fix.** A relay does not start with a limit under 256, and says how to raise it. `TestTooLowALimitOnOpenFilesIsNamed` has the check.

The same network kept every promise through kills and pauses with a shared memory of 12 KB, which is three pages for five voters' checkpoints.
So did five relays with 256 open files and no room at all in shared memory. A kill of all five cost them the open auction.

# A test could not reopen a port that it had just closed

`TestARestartedPeerIsNoticedAndGetsWhatWasSentToItsOldSelf` failed once with "address already in use". On busy cores that repeated in 34 of up to 9,000 runs, each process having a network of its own, so no other took the port.
Every socket had been closed and every loop had returned. My guess is that a thread in the poller still held one, which delays the kernel's release. A real relay's restart is a new process, and is not affected.

The tests' network now tries again for up to a second. The same runs then had no failure. No assertion changed.

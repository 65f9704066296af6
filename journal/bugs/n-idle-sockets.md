# With few open files allowed, idle connections locked everyone out

**Found by** a tester (a model), by reading the code. A unit test then showed it.

**How it showed.** With a limit under about 6,000 open files, idle connections filled the sockets, and every new one was closed at once.

**Cause.** Only want of memory closes a connection that has been let in, and the sockets ran out first.

**Fix.** The memory for connections below the standing of Builder and the number of unlisted builders' streams shrink with the limit on files, so that together they take half of the sockets at most.

**Tests.** `TestIdleConnectionsKeepNobodyOutThoughFewFilesMayBeOpen` and `TestStrangersStreamsAndIdleConnectionsTakeHalfOfTheSockets` fail without it.

**Failed attempts.** The first fix shrank the memory for all connections. A tester of that change (a model) showed that 189 builders' streams over TLS then locked proposers out at 1,024 files. The test now covers that.
The second left unlisted builders their 256 streams, with which a tester of the clients (a model) filled the other half of the sockets.

**Cost.** None with 6,656 open files or more. With fewer, listed builders' and proposers' own connections can still fill the sockets. The systemd unit allows 65,536.

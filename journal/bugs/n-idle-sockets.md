# With few open files allowed, idle connections locked everyone out

**Found by** a tester (a model), by reading the code. A unit test then showed it.

**How it showed.** With a limit under about 6,000 open files, idle connections filled the sockets, and every new one was closed at once.

**Cause.** Only want of memory closes a connection that has been let in, and the sockets ran out first.

**Fix.** The memory for connections shrinks with the limit on files, so that it runs out first.

**Tests.** `TestIdleConnectionsKeepNobodyOutThoughFewFilesMayBeOpen` fails without it.

**Failed attempts.** None.

**Cost.** None with 8,000 open files or more. The systemd unit allows 65,536.

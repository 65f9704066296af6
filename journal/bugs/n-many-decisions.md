# With 60,000 decisions about builders, voters could not confirm their lists

**Found by** a tester (a model), as a slow start. Six lists in one process, on three shared cores, then showed the rest.

**How it showed.** A confirmation took 0.5 to 1.8 s and failed after 1 s. A relay refuses every bid once its last one is 6 s old.

**Cause.** Each second a voter encoded, decoded and hashed its whole list, although only a command needs that copy.

**Fix.** It sends the digest that it already has. A confirmation then took 4 ms at most.

**Test.** `TestConfirmingAListThatHasNotChangedDoesNotCopyIt`.

**Failed attempts.** None.

**Cost.** None. Such a list still takes about 2 s to load at a start, and a peer whose list differs is sent all of it.

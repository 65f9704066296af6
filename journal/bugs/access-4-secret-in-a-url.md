# access 4: `refill-stake` logs the secret in its execution node's URL (fixed)

**Found by** a tester (a model). The running command printed the whole URL when that node was down. So did another tester's run (reports-2 10).

**Cause.** go-ethereum's errors were passed on whole.

**Fix.** Its client is given only the scheme and host, and the transport adds the rest. An error page's text is dropped, since it may quote the path.

**Cost.** A redirect is no longer followed.

**Test.** `TestNoErrorHasTheSecretInAnExecutionNodesURL`.

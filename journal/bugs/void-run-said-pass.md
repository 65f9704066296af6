# A run that the machine was too busy for ended on PASS

**Found by** a model that followed the README as a newcomer, on two cores.

**Cause.** The report named a late load only near its end, after any broken rule, and its last line was still the checker's PASS or FAIL. The command's error named the load only if no promise was violated.
So a reader took a busy machine for a broken relay, or a void run for a good one.

**Fix.** The report, its summary and the error all open with the busy machine. The last line begins with VOID. The command still fails, and still lists each violation.

**Test.** `TestLateGeneratorVoidsTheRun`.

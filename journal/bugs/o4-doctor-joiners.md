# O4: doctor failed a healthy member while a change waited

**How it showed.** A tester (a model) planned a change that added four running voters. Doctor said that most regions were out of reach.

**Cause.** The relay probed the roster in force, and doctor judged by the installed file. Relays that were never asked counted as silent.

**Fix.** Both rosters' relays are probed, whether or not the relay runs. Only a probed relay can be silent, and the quorum is that of the data folder's agreed roster.

**Test.** `TestLinksAreJudgedByTheRosterInForce`.

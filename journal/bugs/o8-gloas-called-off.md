# O8: `gloas_not_set_up` outlived a fork that was called off

**How it showed.** A tester (a model) scheduled Gloas, and took it out of every node's spec. Two epochs later status still reported the problem.

**Cause.** The relay stopped asking nodes for preferences, and so never cleared their last failure.

**Fix.** That failure stands only while preferences are due.

**Test.** `TestNoPreferencesAreMissedOnceGloasIsCalledOff`.

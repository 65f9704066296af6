# Preferences that waited for one voter's turn were lost (undone)

**Found by** a tester (a model), on running relays, before any release had the change.

**How it showed.** Relays that restarted within 1.5 s of hearing preferences lost up to 8 slots' of 10. And a voter that had heard only a later fee recipient made that one stand.

**Cause.** To save calls, one voter stored a far slot's preferences, and the others kept theirs in memory for an eighth of a slot. No node sends them twice.

**Fix.** The change was undone, since it had gained nothing that could be measured. Another try should store each relay's offer at once, and have only the rounds of the choice wait.

# K13: one leftover `rosters.json` brought a dead roster back

**Found by** a tester of repair and recovery (a model), on running relays of 5c96102.

**How it showed.** A network was founded again under a new name, and one operator did not delete `rosters.json`. Every relay adopted the old roster from that one, and all refused.

**Cause.** Nothing compared the name of a saved or offered roster with that of the installed file.

**Fix.** `Epochs.read`, through which both come, refuses another name. The relay with the leftover file does not start, and says which file to delete.

**Test.** `TestARosterOfAnotherNetworkIsNeitherStartedFromNorAdopted`.

**Failed attempts.** None.

**Cost.** A relay whose `name` was edited by hand after the network had run no longer starts until the name is put back.

# O5: doctor said that nobody may bid, at a stopped relay

**How it showed.** A tester (a model) approved a change in a network with no simulator and one builder, and stopped a relay. Doctor failed it.

**Cause.** Doctor counted the file's builders, which count only at a founding.

**Fix.** It counts them only for a first roster on a folder that has never run. Otherwise it says that the list was not checked.

**Test.** `TestAStoppedRelaysFileSaysNothingOfItsBuilders`.

# A flat profile

In `osprey` a voter took 2.0 to 2.7 s of CPU a slot, against a target of 1.4. No function had over 6% of the profile.

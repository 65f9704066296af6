# Delivery in parts

`core/delivery` had 3,200 lines and one struct. It located bids, read them back, claimed slots, published blocks, wrote rows and blamed builders, and any of those could reach into the state of any other.
It is now eight packages whose imports run one way, and `delivery` only routes events and fixes the order of work.

Three knots had to be undone.

| Knot | Now |
|---|---|
| One struct for each slot held claims, offers and sightings | Each part has its own table of slots, and all forget together |
| A sale embedded its trial, and a merge of claims posted suspects | `blame` keeps the trials, and hears of changes through `claims.Watcher` |
| Handlers called the whole `Tick`, and one loop fed every search | Parts report whether there is news, and `delivery` ticks. Each part feeds its own searches |

Two simpler splits were passed over. Release, record and blame alone would each have needed the claims and the searches, so those became packages too. Moving every caller to the new import paths would have touched over 20 files for no gain, so `delivery/names.go` has aliases.

The tests that drive several parts stayed in `delivery`. They wait on the parts' timeouts, so those constants are now exported.

Behaviour is the same. Seeds 1 to 40 of `simulate replay` gave the same 111,012 lines before and after, no pinned message or checkpoint changed, and all 51 mutants of this code are caught.

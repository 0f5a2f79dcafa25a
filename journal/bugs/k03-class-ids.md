# K3: a restore reused class IDs

Found by independent, model-run tests of the operator's tools and of cores and relays. Old tickets admitted to another class, and a new class got
another's board and bans.

**Cause.** The ID was the directory's length plus one, which a restore lowers. A backup of a lagging node could also hold a class that its directory lacked.

**Fix.** The gateway proposes a random ID, and the directory avoids those in use. Ended classes are paged by their order of creation.

**Cost.** IDs are long, and no longer tell which class is newer. A new class can still draw the ID of a lost one, with negligible probability.

**Test.** `TestDirectoryUsesProposedIDsAndListsByCreation`.

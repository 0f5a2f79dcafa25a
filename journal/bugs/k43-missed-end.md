# A teacher who was offline at the end never learned of it

**Found by** independent, model-run tests of the cores, of the clients, and of a record of clients under faults.

**How it showed.** The class ended during 12 s without the teacher's network. The teacher stayed in `PhaseOnStage` for good.

**Cause.** To stop an ended class's media, a core suspended every person 8 s after the end. That also withheld the last event, which a
teacher gets from no relay. And a core that hosted the class again did not take its snapshot as an end, so it forwarded media.

**Fix.** The core refuses frames that were captured over 1 s after the last event, and suspends no teacher of an ended class.

**Cost.** None.

**Tests.** `TestPeopleWhoAreOfflineAtTheEndLearnOfIt`, `TestCoreThatHostsAnEndedClassAgainForwardsNoMedia`.

# K270: wrong clocks on most floor nodes deleted classes and ended sessions

**Found by** a model-run reading of [K205's fix](k205-fast-gateway-dismisses.md), and then shown on real processes whose own wall clocks were offset. Gateways, cores and relays had the right time.

| Floor nodes' clocks | How it showed | Cause | Fix |
|---|---|---|---|
| Three days behind while a class ran, then corrected | With `retention_days: 1`, the class was deleted within two minutes of its end | The retention counted from the end's wrong date, and all clocks agreed at the deletion | The directory samples its entries' time every 10 minutes. After a backward step, each forward step postpones the retention of the classes that have ended since |
| Stepped 13 hours ahead | A teacher and a student who lost their connections 7 s later were dismissed as revoked | Their tickets had expired by the new time, and the next renewal was up to a minute away | A core or relay renews every ticket and session token within about 2 s of learning of a forward step |

Both cases pass with the fixes.

**Rejected.** The ending gateway's clock as a second opinion: in the manual's layout it shares a machine with a floor node. Accepting a ticket by the time before the step too:
a node whose virtual machine was paused sees the same step, and would admit tickets that have expired.

**What remains.**

- A client that is offline from the step until its renewal must join again. No node can tell the step from a pause of its own machine, and the ticket has only a wall time.
- A cluster whose clocks are slow from its first entry, or that falls behind by less than an outage at the same restart, sees no backward step. Its correction looks like an outage, which must count toward the retention.
  For the same reason, a gateway and a majority that are all ahead delete early. The manual names both as the condition of a deletion.
- By the code, timeouts need the gateway's own clock too, and run on its monotonic one. A fast majority gives future classes their cores early, which fixes their `is_recorded`, and misleads the choice of a course's current lesson. Neither was run.

**Cost.** One change of the directory's snapshot every 10 minutes, and two optional fields of disk format 9. After the correction of a fast majority, outages can delay deletions, in total by at most that error and one outage.

**Tests.** `TestStepsOfAMajoritysClocksExpireNoClassEarly`, `TestEachForwardStepOfTheAgreedTimeRenewsTheTickets`, and the expected failure `TestTicketOfAnOfflineClientOutlivesAStepOfTheAgreedTime`.

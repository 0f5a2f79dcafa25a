# K110: A mute from a time without a quorum could be lost

A review of eased checks found that the test of this case had been changed to wait for floor control before it restarted everything. In its
original form, the muted student was heard again once all cores, relays and clients had restarted and the teacher had returned in another browser.

## Cause and fix

Until floor control recorded it, a mute was only in memory and in the teacher's browser. Each core now writes the mutes and unmutes that the log lacks to
`data/NAME.mutes`, and merges them when it hosts the class again. That also covers a core which drops an idle class during the outage.
An entry is deleted once the log has it or the turn has ended, and otherwise by the first write after 14 days.

An entry names a class, its log epoch and an invitation's index, but no person, so an erasure has nothing to remove. The price is that
an entry has no meaning after a restore. A running core still carries its mutes into the new log epoch.

## Cost

Two small synced writes on each core for each mute. A core enforces and confirms a mute without waiting for its disk, so the page
still says "not saved yet" until floor control has it. The mute is lost if every core loses its disk, or dies before the write completes.

## Tests

`TestMuteWithoutAQuorumOutlivesTheTeachersBrowserStorageToo` is the original test again. `TestCoreFileHasTheNewestEntriesAfterAFailedWrite` covers the file.

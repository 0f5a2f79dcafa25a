# K102: A read destroyed the only copy, and one unreadable file stopped every write

**Found by** independent, model-run tests of recordings and of outside services, on real processes. After a proxy had cut the bucket's responses for 3 s, the
recorders had deleted up to all 14 objects of a class. A file that failed with EIO was neither restored nor reported, and in a class with a speaker it stopped the
recorder's writes for every class.

**Causes.** `readVerifiedObject` removed an object after one wrong hash, although a bucket has no peer's copy, and minio-go's `Client.GetObject` takes a cut response of unknown size for a
whole one. It knew no other damage. `readObjects` silently omitted a listed object. Sixteen writers served all classes, and each repeated its object forever.

**Fix.**

- No read removes anything. A damaged object, which has a wrong hash or fails on a local disk, stays in the store and leaves the index, so a peer's copy overwrites it. It is read again in each round, and `status` names it.
- A reply is whole, or an error, or names the damaged objects that it omits. The summary then lacks the segment's coverage, which marks a gap.
- Speech is trimmed only while all events and mutes of its class can be read, because a missing unmute would delete speech that students heard.
- Writes run in lanes: three for each class, for plain objects, for those that read the catalog, and for those that have failed. Queries have a lane for each class and kind, and a repeated query that is still running is dropped.
- `status` reports maintenance, writes and the spool once they have failed for 5 s, so a dead bucket shows between classes too. A disk that stalls for 30 s counts as refusing writes.
- In a bucket, views are merged once a class has over 32 objects of them. A group that keeps changing counts as saved up to the time at which the peer last offered all its objects.

**Rejected.** An error for the whole recording while one object is damaged: in a bucket nothing restores it, so four seconds would have cost the lesson. Removing an object after several bad reads: a
proxy can be wrong for longer than any count.

**Wrong guesses.** Views were first merged in directories too. Each recorder then copied back what the other had not merged yet, without end. The first version kept a `sync.RWMutex` between voices and mutes. A mute then waited for a stalled voice without a timeout, and the test of every fault hung. It is now a semaphore.

**Cost.** If an object is damaged in every copy, `status` fails until an operator removes or replaces the file. If that object has events or a mute, the class's later voices wait in the spool meanwhile.

**Tests.** `TestNoStoreFaultLosesAnObjectOrGivesAWrongReply` makes each call to the store fail, stall, truncate and report absence, once and always. The other tests of `archive/faults_test.go` cover the
restoration, the lanes, the status and the views.

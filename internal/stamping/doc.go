// Package stamping places floor control's events on the media timeline, so that no viewer sees a frame before
// an event that precedes it, or hears a student who is not on stage. One holder stamps in each epoch, and clients
// enforce the result. Cores only carry messages, so nothing depends on what they remember.
//
// A stamp is ordered by its epoch first, and then by class time. L is class.WatermarkLifetime.
//
//  1. Epoch. An epoch is an event in the log, which floor control stamps together with every event that still
//     waits. Each session of a teacher claims one (Stamper), and a core does when the holder is silent (Sequencer).
//     A claim names the epoch that it replaces. A holder stops when it learns of a later epoch.
//  2. Stamp. Cores tell the holder the head of the log. The holder stamps the new events with its class clock, but
//     after every frame and watermark that it has sent (Stamper).
//  3. Mark. Each frame of the teacher's video names the last event stamped at or before its capture. Several times a
//     second the holder also sends a watermark: its time, and the last stamped event that ends a grant (Stamper).
//     Both marks are at least the holder's epoch.
//  4. Commit. Cores forward an event with its stamp, and report that to floor control (Sequencer), which accepts it
//     only from the current epoch and then acknowledges the event. A stamp is also valid for every earlier event.
//  5. Video. A client shows the teacher's frame only if it has applied the frame's mark, and no later epoch (Gate).
//     The teacher's audio never waits.
//  6. Speakers. A client plays a student's frame only if it was captured less than L after a watermark whose mark the
//     client has applied, with no later epoch (Gate).
//  7. Release. A client that has a release stops its speaker at the stamp, and by rule 6 any other within L. The slot's
//     next grant starts no sooner (class.Stage).
//  8. Reload. A holder that saves its state before it sends anything can resume its epoch after a reload, without
//     floor control (Store).
//
// Why it holds: let an event have the final stamp (e, t). A frame of epoch e from t on, or a watermark after t, was
// sent after the holder had stamped the event, and so names it. A frame or watermark of a later epoch names that
// epoch, which follows the event in the log. One of an earlier epoch precedes the stamp. model_test.go checks this.
package stamping

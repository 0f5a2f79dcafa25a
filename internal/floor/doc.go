// Package floor is the replicated logic of floor control: the state machine of a shard of classes, and the messages that reach it. It
// has no clock and no I/O, so every replica derives the same state and the same results from the same log.
//
// This package orders each class's requests, appends and stamps its events, and stores its snapshots and files. The rest of a class's
// state is in components, each in a package of its own:
//
//   - roster lists the members, under whose indexes the others keep their data
//   - hands is the queue of raised hands
//   - questions holds the written questions
//   - quizzes holds the quizzes and their answers
//   - board holds strokes, slides and shown pages
//   - attendance records visits, and report turns them into pages
//   - availability tracks outages
//   - logtime measures the durations of quizzes and removals, and removals lists the removals that are in force
//   - fence deduplicates the writes of gateways
//   - legacy replays the entries of earlier disk formats by their rules for quizzes and removals
//
// Package directory is the state machine that lists all classes. Package replica runs both kinds on Raft, and client reaches them.
package floor

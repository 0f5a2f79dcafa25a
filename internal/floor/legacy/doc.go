// Package legacy holds the rules for quizzes and removals of disk formats 1 to 9. They judged an answer by class times, signed receipts
// and reported clock steps, and ended a removal a minute of class time after its stamp.
//
// The rules are frozen. They run only when a replica replays an entry of such a format, and must then give the state that its release
// gave, because another replica may have a snapshot of that state. No client waits for such an entry, so they compute no results.
// Packages quizzes and removals hold the current rules.
package legacy

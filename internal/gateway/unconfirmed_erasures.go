package gateway

import (
	"context"
	"net/http"
	"slices"

	"zuhra.academy/classroom/internal/api"
	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/floor"
	"zuhra.academy/classroom/internal/floor/directory"
)

// This file keeps an erased student out of the replies between a restore and the repetition of the erasure.

func newErasurePendingError(className string) error {
	return newError(http.StatusServiceUnavailable, api.CodeUnavailable,
		"an erasure from class %q is pending after a restore of floor control; repeat the request", className)
}

// checkListedErasures returns an error if the recording's settings in record lack an erasure of the ledger.
func (g *Gateway) checkListedErasures(record *directory.ClassRecord) error {
	if slices.ContainsFunc(g.erasures.listClassEntries(record.Route.ID), func(e ledgerEntry) bool { return e.isMissingFrom(record) }) {
		return newErasurePendingError(record.Name)
	}
	return nil
}

// listShardEntries returns the entries that concern the files of the class of record.
func (g *Gateway) listShardEntries(record *directory.ClassRecord) (entries []ledgerEntry) {
	for _, entry := range g.erasures.listClassEntries(allClassesID) {
		if entry.coversClass(record) {
			entries = append(entries, entry)
		}
	}
	for _, entry := range g.erasures.listClassEntries(record.Route.ID) {
		if !entry.Kind.isInDirectory() {
			entries = append(entries, entry)
		}
	}
	return entries
}

// selectUnconfirmedEntries returns those of entries that their class's shard has not confirmed in its newest known log epoch.
func (g *Gateway) selectUnconfirmedEntries(entries []ledgerEntry) []ledgerEntry {
	return slices.DeleteFunc(slices.Clone(entries), func(entry ledgerEntry) bool {
		epoch, _ := g.selectLogEpoch(entry.Route)
		return epoch == entry.Route.LogEpoch
	})
}

// countUnconfirmedErasures belongs in the key of a cached reply that names students, because a restore also rolls back the audit count.
func (g *Gateway) countUnconfirmedErasures(id class.ID) int {
	entries := slices.DeleteFunc(slices.Clone(g.erasures.listClassEntries(id)), func(e ledgerEntry) bool { return e.Kind.isInDirectory() })
	return len(g.selectUnconfirmedEntries(entries))
}

// readStudentFile is readFile for a file that names students. The reply must omit those for whom isErased is true. Only the shard can
// separate the data of a student who may have returned to a future lesson, so such a read is refused.
func (g *Gateway) readStudentFile(
	ctx context.Context, record directory.ClassRecord, file floor.FileID, description string,
) (data []byte, isErased func(class.UserID) bool, err error) {
	// An entry that is confirmed during the read still applies to it, and the read reveals a new log epoch.
	entries := g.listShardEntries(&record)
	if data, err = g.readFile(ctx, record, file, description); err != nil {
		return nil, nil, err
	}
	erased := map[floor.UserDigest]bool{}
	for _, entry := range g.selectUnconfirmedEntries(entries) {
		if entry.Kind == erasureBeforeStart {
			return nil, nil, newErasurePendingError(record.Name)
		}
		erased[entry.Digest] = true
	}
	return data, func(user class.UserID) bool {
		return len(erased) > 0 &&
			(erased[floor.ComputeUserDigest(record.Route.ID, user)] || erased[floor.ComputeUserDigest(allClassesID, user)])
	}, nil
}

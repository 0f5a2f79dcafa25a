package gateway

import (
	"context"
	"errors"
	"slices"

	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/floor"
	"zuhra.academy/classroom/internal/floor/directory"
	"zuhra.academy/classroom/internal/gateway/redaction"
	"zuhra.academy/classroom/internal/link"
)

// This file extends an erasure to the deleted classes, and to those from which a release without a ledger may have erased the student.
// A restore can bring back their data. No store says any more which of them had the student, so one entry of the ledger lists many.
// Another entry covers the classes that an earlier rollback has dropped, whose IDs are unknown.

// allClassesID is the Route.ID of an entry of the kind erasureFromDeletedClasses or erasureFromEarlierEpochs, and the class of its Digest.
const allClassesID class.ID = 0

// coversClass reports whether e, whose Route.ID is allClassesID, applies to the class of record.
func (e *ledgerEntry) coversClass(record *directory.ClassRecord) bool {
	route := record.Route
	if e.Kind != erasureFromEarlierEpochs {
		return slices.Contains(e.Classes, route.ID)
	}
	// A class without dates, or one that has ended in the erasure's log epoch or later, can be newer than the erasure.
	isEarlier := route.StartUnixSeconds != 0 && route.StartUnixSeconds <= e.UnixSeconds &&
		(!record.Ended || getEpochCutoff(route.LogEpoch).Generation <= e.Cutoff.Generation)
	// A read would start the attendance of a lesson that has admitted nobody.
	hasFiles := record.Ended || record.IsPlaced()
	return isEarlier && hasFiles && route.Shard == e.Route.Shard && (e.Course == "" || e.Course == record.Schedule.Course)
}

// addEarlierEpochsToLedger adds an entry for each shard that has had a rollback. Its cutoff spares all data of the current log epoch.
func (e *classErasure) addEarlierEpochsToLedger() (err error) {
	g := e.gateway
	for shard := range uint8(len(g.layout.Load().cluster.Floor.Shards)) {
		route := link.ClassRoute{ID: allClassesID, Shard: shard}
		route.LogEpoch, _ = g.selectLogEpoch(route)
		if route.LogEpoch != 0 {
			err = errors.Join(err, g.erasures.addEntry(ledgerEntry{
				Route: route, Digest: floor.ComputeUserDigest(allClassesID, e.user), Kind: erasureFromEarlierEpochs, Course: e.course,
				Cutoff: getEpochCutoff(route.LogEpoch - 1), UnixSeconds: uint32(g.config.Clock.GetTime().Unix()),
			}))
		}
	}
	return err
}

// mayHaveUnlistedErasure reports whether an archived class has an audit record of an erasure, and the ledger none of the student from it.
func (e *classErasure) mayHaveUnlistedErasure(ctx context.Context, report *floor.LifecycleReport) (bool, error) {
	route := e.record.Route
	digest := floor.ComputeUserDigest(route.ID, e.user)
	if slices.ContainsFunc(e.gateway.listShardEntries(&e.record), func(entry ledgerEntry) bool { return entry.Digest == digest }) {
		return false, nil
	}
	for first := uint32(0); report.IsArchived && first < report.AuditCount; first += floor.AuditPageLength {
		data, err := e.gateway.newFileReader(ctx, route)(floor.FirstAuditFile + floor.FileID(first))
		if err != nil {
			return false, err
		}
		records, err := floor.DecodeAuditRecords(data)
		if err != nil || slices.ContainsFunc(records, func(record floor.AuditRecord) bool { return record.Action == floor.AuditErase }) {
			return err == nil, err
		}
	}
	return false, nil
}

// addClassListToLedger lists records, except those that an entry of the student from the current log epoch lists. An earlier
// entry spares what the student has added since.
func (e *classErasure) addClassListToLedger(records []directory.ClassRecord) (err error) {
	g, digest := e.gateway, floor.ComputeUserDigest(allClassesID, e.user)
	ownEntries := slices.DeleteFunc(slices.Clone(g.erasures.listClassEntries(allClassesID)),
		func(entry ledgerEntry) bool { return entry.Digest != digest })
	idsByShard := map[uint8][]class.ID{}
	for _, record := range records {
		epoch, _ := g.selectLogEpoch(link.ClassRoute{Shard: record.Route.Shard})
		if !slices.ContainsFunc(ownEntries, func(entry ledgerEntry) bool {
			return entry.Cutoff == getEpochCutoff(epoch) && slices.Contains(entry.Classes, record.Route.ID)
		}) {
			idsByShard[record.Route.Shard] = append(idsByShard[record.Route.Shard], record.Route.ID)
		}
	}
	for shard, ids := range idsByShard {
		entry := ledgerEntry{Route: link.ClassRoute{ID: allClassesID, Shard: shard}, Digest: digest, Kind: erasureFromDeletedClasses}
		entry.Route.LogEpoch, _ = g.selectLogEpoch(entry.Route)
		entry.Cutoff, entry.Classes = getEpochCutoff(entry.Route.LogEpoch), ids
		entry.UnixSeconds = uint32(g.config.Clock.GetTime().Unix())
		err = errors.Join(err, g.erasures.addEntry(entry))
	}
	return err
}

// repeatInDeletedClasses adds an outdated entry for each class of entries that has their student again. It then stores entries in the
// log epochs that epochs has for their shards.
func (r *erasureRepeater) repeatInDeletedClasses(ctx context.Context, entries []ledgerEntry, epochs map[uint8]link.LogEpoch) error {
	g, records := r.gateway, map[class.ID]directory.ClassRecord{}
	listContext, cancel := context.WithTimeout(ctx, erasureTimeout)
	defer cancel()
	for record, err := range g.iterateEndedClasses(listContext, directory.EndedQuery{IncludesRunning: true}) {
		if err != nil {
			return err
		}
		records[record.Route.ID] = record
	}
	entriesByClass := map[link.ClassRoute][]ledgerEntry{}
	for _, entry := range entries {
		ids := entry.Classes
		if entry.Kind == erasureFromEarlierEpochs {
			for id, record := range records {
				if entry.coversClass(&record) {
					ids = append(ids, id)
				}
			}
		}
		for _, id := range ids {
			if route := (link.ClassRoute{ID: id, Shard: entry.Route.Shard}); !records[id].IsDeleted {
				entriesByClass[route] = append(entriesByClass[route], entry)
			}
		}
	}
	for route, classEntries := range entriesByClass {
		if err := g.addRestoredClassEntries(ctx, records[route.ID], route, classEntries); err != nil {
			return err
		}
	}
	var err error
	for _, entry := range entries {
		entry.Route.LogEpoch = epochs[entry.Route.Shard]
		err = errors.Join(err, g.erasures.writeEntry(entry))
	}
	return err
}

func (g *Gateway) addRestoredClassEntries(
	ctx context.Context, record directory.ClassRecord, route link.ClassRoute, entries []ledgerEntry,
) error {
	ctx, cancel := context.WithTimeout(ctx, erasureTimeout)
	defer cancel()
	users, err := redaction.ListUsers(g.newFileReader(ctx, route))
	var added []ledgerEntry
	for _, user := range users {
		digest := floor.ComputeUserDigest(allClassesID, user)
		for _, entry := range entries {
			if entry.Digest != digest {
				continue
			}
			kind := erasureFromEndedClass
			if entry.Kind == erasureFromEarlierEpochs && !record.Ended {
				row, rowErr := redaction.FindRow(user, record.Route.StartUnixSeconds, g.newFileReader(ctx, route))
				if err = errors.Join(err, rowErr); rowErr != nil || row.JoinedAt > entry.getClassTime(&record) {
					continue
				}
				// The row can lack a later visit that is not reported yet, so only the cutoff separates the later data.
				kind = erasureBeforeStart
			}
			route.LogEpoch = entry.Route.LogEpoch
			added = append(added, ledgerEntry{
				Name: record.Name, Route: route, Digest: floor.ComputeUserDigest(route.ID, user), Kind: kind,
				Cutoff: entry.Cutoff, UnixSeconds: entry.UnixSeconds,
			})
		}
	}
	return errors.Join(err, g.erasures.addCopies(added))
}

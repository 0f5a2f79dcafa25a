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

// allClassesID is the Route.ID of an entry of the kind erasureFromDeletedClasses, and the class of its Digest.
const allClassesID class.ID = 0

// mayHaveUnlistedErasure reports whether an archived class has an audit record of an erasure, and the ledger none of the student from it.
func (e *classErasure) mayHaveUnlistedErasure(ctx context.Context, report *floor.LifecycleReport) (bool, error) {
	route := e.record.Route
	digest := floor.ComputeUserDigest(route.ID, e.user)
	if slices.ContainsFunc(e.gateway.listShardEntries(route.ID), func(entry ledgerEntry) bool { return entry.Digest == digest }) {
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
		for _, id := range entry.Classes {
			if route := (link.ClassRoute{ID: id, Shard: entry.Route.Shard}); !records[id].IsDeleted {
				entriesByClass[route] = append(entriesByClass[route], entry)
			}
		}
	}
	for route, classEntries := range entriesByClass {
		if err := g.addRestoredClassEntries(ctx, records[route.ID].Name, route, classEntries); err != nil {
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

func (g *Gateway) addRestoredClassEntries(ctx context.Context, name string, route link.ClassRoute, entries []ledgerEntry) error {
	ctx, cancel := context.WithTimeout(ctx, erasureTimeout)
	defer cancel()
	users, err := redaction.ListUsers(g.newFileReader(ctx, route))
	var added []ledgerEntry
	for _, user := range users {
		digest := floor.ComputeUserDigest(allClassesID, user)
		for _, entry := range entries {
			if entry.Digest == digest {
				route.LogEpoch = entry.Route.LogEpoch
				added = append(added, ledgerEntry{
					Name: name, Route: route, Digest: floor.ComputeUserDigest(route.ID, user),
					Cutoff: entry.Cutoff, UnixSeconds: entry.UnixSeconds,
				})
			}
		}
	}
	return errors.Join(err, g.erasures.addCopies(added))
}

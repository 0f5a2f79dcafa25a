package store

import (
	"time"

	"zuhra.academy/classroom/internal/api"
	"zuhra.academy/classroom/internal/floor/directory"
)

// RFC 3339 can express only the times in this range, in Unix seconds.
var (
	MinScheduledStart = time.Date(0, time.January, 1, 0, 0, 0, 0, time.UTC).Unix()
	MaxScheduledStart = time.Date(9999, time.December, 31, 23, 59, 59, 0, time.UTC).Unix()
)

// ConvertUnixSeconds returns the zero time for 0.
func ConvertUnixSeconds(seconds uint32) time.Time {
	if seconds == 0 {
		return time.Time{}
	}
	return time.Unix(int64(seconds), 0).UTC()
}

// HasEndedWithoutStart is false until the end of the class has its milestone. After a restore, only its recording may prove a start.
func HasEndedWithoutStart(record *directory.ClassRecord) bool {
	return record.Milestones != 0 && record.Milestones&(directory.MilestoneStarted|directory.MilestoneRecordingReady) == 0
}

// GetRecordingState returns "" for a class that is not recorded.
func GetRecordingState(record *directory.ClassRecord) api.RecordingState {
	switch {
	case !record.Schedule.IsRecorded:
		return ""
	case record.IsDeleted || record.Recording.IsDeleted:
		return api.RecordingDeleted
	case record.Recording.IsUnpublished:
		return api.RecordingUnpublished
	default:
		return api.RecordingPublished
	}
}

// ConvertRecord returns the API's form of a directory entry.
func ConvertRecord(record directory.ClassRecord) api.Class {
	converted := api.NewClass(record.Name, record.Route)
	converted.Schedule = api.Schedule{
		Title: record.Schedule.Title, AwayTimeoutSeconds: record.Schedule.AwayTimeoutSeconds,
		ExpectedViewerCount: record.Schedule.ExpectedViewerCount, Course: record.Schedule.Course, ExternalID: record.Schedule.ExternalID,
		StartTimeoutSeconds: record.Schedule.StartTimeoutSeconds, IsRecorded: record.Schedule.IsRecorded,
		HasViewerCode: record.Schedule.HasViewerCode, RefusesWHEP: record.Schedule.RefusesWHEP,
		RefusesDownloads: record.Schedule.RefusesDownloads,
	}
	converted.ViewerCodeKey = api.ViewerCodeKey(record.Schedule.ViewerCodeKey)
	converted.CreatedUnixSeconds, converted.HasStarted = record.CreatedUnixSeconds, record.Milestones&directory.MilestoneStarted != 0
	converted.IsDormant, converted.SourceID = record.IsDormant, record.Succession.SourceID
	converted.Succession = api.Succession{
		PredecessorID: record.Succession.PredecessorID, OriginID: record.Succession.OriginID, SuccessorID: record.Succession.SuccessorID,
	}
	if !record.IsPlaced() {
		converted.Region = record.TeacherRegion
	}
	if start := record.Schedule.StartUnixSeconds; start != 0 {
		// A store of format 3 can hold a time outside the range.
		converted.ScheduledStart = time.Unix(min(max(start, MinScheduledStart), MaxScheduledStart), 0).UTC()
	}
	if count := record.Schedule.MaxLayerCount; count != 0 {
		converted.MaxVideoLayer = new(int(count) - 1)
	}
	return converted
}

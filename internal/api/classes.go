package api

import (
	"cmp"
	"time"

	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/link"
)

// Class is a class's name and route.
type Class struct {
	Name  string   `json:"name"`
	ID    class.ID `json:"id"`
	Shard uint8    `json:"shard"`
	// Cores is empty until the class is placed, which is shortly before its scheduled start or at its first join.
	Cores link.Cores `json:"cores"`
	// StartUnixSeconds is the origin of the class clock: the time of the placement, or of the creation before that.
	StartUnixSeconds uint32 `json:"start_unix_seconds"`
	// CreatedUnixSeconds is set if it differs from StartUnixSeconds.
	CreatedUnixSeconds uint32 `json:"created_unix_seconds,omitempty"`
	// Region is CreateClassRequest.Region until the class is placed.
	Region string `json:"region,omitempty"`
	// LogEpoch is that of the class's shard at its creation. A restore or a forced recovery starts another, and so ends the class.
	LogEpoch uint32 `json:"log_epoch,omitempty"`
	Succession
	// SourceID is internal to gateways. It is set while the class is inheriting the content of that class.
	SourceID class.ID `json:"-"`
	// HasStarted is set with EventClassStarted.
	HasStarted bool `json:"has_started,omitempty"`
	// IsDormant is internal to gateways.
	IsDormant bool `json:"-"`
	// ViewerCodeKey is a secret of the gateways.
	ViewerCodeKey ViewerCodeKey `json:"-"`
	Schedule
}

// Succession links a class that a restore or a forced recovery has ended with the class that continues it under the same name.
type Succession struct {
	// PredecessorID is the class that this one continues, and OriginID the first class of that chain.
	PredecessorID class.ID `json:"predecessor_id,omitempty"`
	OriginID      class.ID `json:"origin_id,omitempty"`
	// SuccessorID is the class that continues this one.
	SuccessorID class.ID `json:"successor_id,omitempty"`
}

// GetOriginID returns the ID with which the lesson was created.
func (c Class) GetOriginID() class.ID { return cmp.Or(c.OriginID, c.ID) }

// NewClass returns the API's form of a directory entry.
func NewClass(name string, route link.ClassRoute) Class {
	return Class{
		Name: name, ID: route.ID, Shard: route.Shard, Cores: route.Cores, StartUnixSeconds: route.StartUnixSeconds,
		LogEpoch: uint32(route.LogEpoch),
	}
}

// IsPlaced is false for a scheduled class that has no cores yet.
func (c Class) IsPlaced() bool { return c.Cores != link.Cores{} || c.ScheduledStart.IsZero() }

// GetCreationTime returns when the class was created.
func (c Class) GetCreationTime() time.Time {
	return time.Unix(int64(cmp.Or(c.CreatedUnixSeconds, c.StartUnixSeconds)), 0)
}

// GetRoute returns the route of c.
func (c Class) GetRoute() link.ClassRoute {
	return link.ClassRoute{
		ID: c.ID, Shard: c.Shard, Cores: c.Cores, StartUnixSeconds: c.StartUnixSeconds, LogEpoch: link.LogEpoch(c.LogEpoch),
	}
}

// CreateClassRequest is the body of POST /v1/classes.
type CreateClassRequest struct {
	Name string `json:"name"`
	// Region is the teacher's region, which gets the primary core. By default the least loaded core is primary.
	Region string `json:"region,omitempty"`
	Schedule
}

// ClassList is the reply to GET /v1/classes.
type ClassList struct {
	Classes []Class `json:"classes"`
}

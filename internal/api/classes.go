package api

import (
	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/link"
)

// Class is a class's name and route.
type Class struct {
	Name             string     `json:"name"`
	ID               class.ID   `json:"id"`
	Shard            uint8      `json:"shard"`
	Cores            link.Cores `json:"cores"`
	StartUnixSeconds uint32     `json:"start_unix_seconds"`
	// LogEpoch changes when a restore or a forced recovery may have removed events of the class.
	LogEpoch uint32 `json:"log_epoch,omitempty"`
	Schedule
}

// NewClass returns the API's form of a directory entry.
func NewClass(name string, route link.ClassRoute) Class {
	return Class{
		Name: name, ID: route.ID, Shard: route.Shard, Cores: route.Cores, StartUnixSeconds: route.StartUnixSeconds,
		LogEpoch: uint32(route.LogEpoch),
	}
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

package cluster

import (
	"context"
	"net/http"

	"zuhra.academy/classroom/internal/api"
	"zuhra.academy/classroom/internal/api/status"
	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/config"
	"zuhra.academy/classroom/internal/gateway/httpapi"
	"zuhra.academy/classroom/internal/gateway/store"
)

// findEncoder returns the WHIP session of the class with id, or nil. It prefers one that reaches a core.
func findEncoder(id class.ID, nodes []api.NodeStatus) (found *status.Encoder) {
	for _, node := range nodes {
		if node.Report == nil {
			continue
		}
		for _, encoder := range node.Report.Encoders {
			if encoder.Class == id && (found == nil || found.IsCutOff) {
				found = &encoder
			}
		}
	}
	return found
}

// findEncoderProblems returns why the viewers of a class lack the sound or the picture of its WHIP session.
func findEncoderProblems(described *api.ClassStatus, nodes []api.NodeStatus) []string {
	switch encoder := findEncoder(described.ID, nodes); {
	case encoder == nil || encoder.IsCutOff && described.HasTeacher:
		return nil
	case len(encoder.Problems) == 0 && encoder.HasVideo && described.ViewerCount > 0 && described.LayerCounts[0] == described.ViewerCount:
		return []string{"no viewer receives the video; its bitrate may exceed their links"}
	default:
		return encoder.Problems
	}
}

// GetEncoder tells a teacher what WHIP has no way to tell the encoder.
func (s *Service) GetEncoder(ctx context.Context, request *http.Request) (any, error) {
	id, err := httpapi.ParseParameter(request, "id", 32, "the ID of a class")
	if err != nil {
		return nil, err
	}
	running, err := s.store.Classes.FindClass(ctx, request.PathValue("name"))
	if err != nil {
		return nil, err
	} else if id != 0 && class.ID(id) != running.ID {
		return nil, store.NewClassNotFoundError(running.Name)
	}
	cluster := s.fleet.GetCluster()
	encoder := findEncoder(running.ID, s.fleet.QueryNodes(ctx, cluster, status.Query{}, config.RoleGateway))
	isReplaced := encoder != nil && encoder.IsCutOff &&
		describeClass(api.Class{ID: running.ID}, s.fleet.QueryNodes(ctx, cluster, status.Query{}, config.RoleCore)).HasTeacher
	if encoder != nil && !isReplaced {
		return encoder, nil
	}
	return nil, httpapi.NewError(http.StatusNotFound, api.CodeNotFound,
		"no gateway that answers has a WHIP session of class %q", running.Name)
}

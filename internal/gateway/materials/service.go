// Package materials stores what a teacher prepares for a class: its slides and its quizzes.
package materials

import (
	"zuhra.academy/classroom/internal/gateway/store"
)

// Service is safe for concurrent use.
type Service struct {
	store   *store.Store
	uploads *uploadLimits
}

// New returns a service without uploads in progress.
func New(classes *store.Store) *Service {
	return &Service{store: classes, uploads: newUploadLimits()}
}

// CountUploads returns the number of uploads that are in progress or wait for their turn.
func (s *Service) CountUploads() int { return s.uploads.classes.CountRequests() }

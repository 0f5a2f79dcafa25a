// Package reports serves what a class leaves behind: attendance, rankings, questions, notes, the board as a PDF file, and its logs.
package reports

import (
	"golang.org/x/sync/semaphore"

	"zuhra.academy/classroom/internal/gateway/readcache"
	"zuhra.academy/classroom/internal/gateway/recordings"
	"zuhra.academy/classroom/internal/gateway/store"
)

// Service is safe for concurrent use.
type Service struct {
	store      *store.Store
	recordings *recordings.Service
	// spoolDirectory holds the PDF files that are being sent.
	spoolDirectory string

	pdfs *readcache.Cache
	// renderings admits one PDF at a time, because a full board takes hundreds of megabytes.
	renderings *semaphore.Weighted
	exports    exportLimits
}

// New returns a service. An empty spoolDirectory selects the system's temporary directory.
func New(classes *store.Store, replays *recordings.Service, spoolDirectory string) *Service {
	return &Service{
		store: classes, recordings: replays, spoolDirectory: spoolDirectory,
		pdfs: readcache.New(maxPDFCacheSize), renderings: semaphore.NewWeighted(1), exports: newExportLimits(),
	}
}

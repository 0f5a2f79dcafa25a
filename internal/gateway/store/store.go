// Package store is a gateway's access to the classes that floor control keeps. It has the caches that a whole audience shares, and the
// one path by which a class's record changes. It hides what a restore or a pending erasure would otherwise expose.
package store

import (
	"cmp"
	"context"
	"log/slog"
	"sync/atomic"

	"golang.org/x/sync/semaphore"

	"zuhra.academy/classroom/internal/api"
	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/enrolment"
	"zuhra.academy/classroom/internal/floor/directory"
	"zuhra.academy/classroom/internal/gateway/erasure"
	"zuhra.academy/classroom/internal/gateway/fleet"
	"zuhra.academy/classroom/internal/gateway/readcache"
	"zuhra.academy/classroom/internal/gateway/replay"
	"zuhra.academy/classroom/internal/gateway/succession"
	"zuhra.academy/classroom/internal/link"
)

// Config describes a Store.
type Config struct {
	Directory Directory
	Recorders *replay.Recorders
	// Clock has the time that the floor nodes agree on.
	Clock *enrolment.Clock
	// ReadUsage returns the stored total of a class.
	ReadUsage func(ctx context.Context, id class.ID) (directory.Usage, error)
	// GetConfirmedEpoch, if set, returns the last log epoch that a shard has confirmed.
	GetConfirmedEpoch func(shard uint8) (epoch link.LogEpoch, isCurrent bool)
	// GetCourseBans, if set, returns the bans that came with the last result of Directory.ListClasses.
	GetCourseBans func() directory.CourseBans
	// LedgerDirectory is as in erasure.Config.
	LedgerDirectory string
	Logger          *slog.Logger
}

// Store is safe for concurrent use.
type Store struct {
	Config
	// Classes lists the running classes, also while floor control does not answer.
	Classes *ClassCache
	// Reads holds the results that many requests share.
	Reads *readcache.Cache
	// BoardReads bounds the boards that are being read for students.
	BoardReads  *semaphore.Weighted
	Eraser      *erasure.Eraser
	Successions succession.Worker

	fleet *fleet.Fleet
	// recordChangeCount outdates the cached records of classes whenever this gateway changes one.
	recordChangeCount atomic.Uint64
}

// New returns a store. It knows no running class until Run is called.
func New(storeConfig Config, nodes *fleet.Fleet) *Store {
	storeConfig.Logger = cmp.Or(storeConfig.Logger, slog.Default())
	if storeConfig.GetCourseBans == nil {
		storeConfig.GetCourseBans = func() directory.CourseBans { return nil }
	}
	s := &Store{
		Config: storeConfig, Classes: newClassCache(storeConfig.Directory), Reads: readcache.New(maxReadCacheSize),
		BoardReads: semaphore.NewWeighted(maxBoardReadCount), fleet: nodes,
	}
	s.Successions = succession.Worker{
		Floor: s.Directory, RefreshClasses: s.Classes.RefreshClasses, GetLogEpoch: s.GetLogEpoch, Logger: s.Logger,
		GetClasses: func() map[string]api.Class { return s.Classes.GetSnapshot().Classes },
	}
	s.Eraser = erasure.New(erasure.Config{
		Floor: s.Directory, Recorders: s.Recorders, QueryNode: nodes.QueryNode, GetLogEpoch: s.GetLogEpoch, GetCluster: nodes.GetCluster,
		GetTime: s.Clock.GetTime, HandleChange: s.InvalidateRecords, LedgerDirectory: s.LedgerDirectory, Logger: s.Logger,
	})
	return s
}

// Run keeps Classes current, and completes successions and erasures, until ctx is canceled. inheritedClasses is the last list of the
// gateway's previous process, which serves only if the directory does not answer.
func (s *Store) Run(ctx context.Context, inheritedClasses []api.Class) {
	go s.Successions.Run(ctx)
	go s.Eraser.Run(ctx)
	if len(inheritedClasses) > 0 {
		s.Classes.readOrInheritList(ctx, inheritedClasses)
	}
	s.Classes.Run(ctx)
}

// IsReady reports whether the store has a copy of the class directory.
func (s *Store) IsReady() bool { return s.Classes.GetSnapshot().Classes != nil }

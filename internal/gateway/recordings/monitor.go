package recordings

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"zuhra.academy/classroom/internal/api"
	"zuhra.academy/classroom/internal/api/status"
	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/config"
	"zuhra.academy/classroom/internal/gateway/fleet"
)

const (
	recorderPollInterval = time.Second
	// recordingTimeout covers a recorder's first subscription to a class, and a failover.
	recordingTimeout = 3 * time.Second
	// maxUnsavedSeconds exceeds the time for which the recorders of a running class keep adding to one group of objects.
	maxUnsavedSeconds = 60
)

// recordingMonitor tracks the recorded classes that no recorder is recording. It is safe for concurrent use.
type recordingMonitor struct {
	mutex           sync.Mutex
	unrecordedSince map[class.ID]time.Time
}

func (m *recordingMonitor) updateClasses(unrecorded []api.Class) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	previous := m.unrecordedSince
	m.unrecordedSince = map[class.ID]time.Time{}
	for _, running := range unrecorded {
		since, isListed := previous[running.ID]
		if !isListed {
			since = time.Now()
		}
		m.unrecordedSince[running.ID] = since
	}
}

func (m *recordingMonitor) isInterrupted(id class.ID) bool {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	since, isListed := m.unrecordedSince[id]
	return isListed && time.Since(since) > recordingTimeout
}

// pollRecorders sends no query while no recorded class runs.
func (s *Service) pollRecorders(ctx context.Context) {
	for ticks := time.Tick(recorderPollInterval); ; {
		select {
		case <-ticks:
			classes := s.store.Classes.GetSnapshot().ListPlacedClasses(s.store.Clock.GetTime())
			if recorded := slices.DeleteFunc(classes, func(c api.Class) bool { return !c.IsRecorded }); len(recorded) > 0 {
				recorders := s.fleet.QueryNodes(ctx, s.fleet.GetCluster(), status.Query{}, config.RoleRecorder)
				s.monitor.updateClasses(s.selectUnrecordedClasses(ctx, recorded, recorders))
			}
		case <-ctx.Done():
			return
		}
	}
}

// selectUnrecordedClasses returns those of recorded that no recorder is recording. A recorder cannot rule out that a missing core has
// the teacher, so floor control decides whether a class that it is subscribed to has anything to record.
func (s *Service) selectUnrecordedClasses(ctx context.Context, recorded []api.Class, recorders []api.NodeStatus) (unrecorded []api.Class) {
	var reads sync.WaitGroup
	isRecorded := make([]bool, len(recorded))
	for index, running := range recorded {
		isRecorded[index] = slices.ContainsFunc(recorders,
			func(n api.NodeStatus) bool { return fleet.GetRecorder(n).IsRecording(running.ID) })
		if !isRecorded[index] && slices.ContainsFunc(recorders, func(node api.NodeStatus) bool {
			return fleet.GetRecorder(node).WriteError == "" && slices.Contains(fleet.GetRecorder(node).SubscribedClasses, running.ID)
		}) {
			reads.Go(func() {
				report, err := s.store.ReadLifecycle(ctx, running)
				isRecorded[index] = err == nil && !report.Lifecycle.HasTeacher
			})
		}
	}
	reads.Wait()
	for index, running := range recorded {
		if !isRecorded[index] {
			unrecorded = append(unrecorded, running)
		}
	}
	return unrecorded
}

// ListInterruptedRecordings returns the names of the recorded classes that no recorder is recording.
func (s *Service) ListInterruptedRecordings() (names []string) {
	for name, running := range s.store.Classes.GetSnapshot().Classes {
		if s.monitor.isInterrupted(running.ID) {
			names = append(names, name)
		}
	}
	slices.Sort(names)
	return names
}

// FindRecordingProblems describes the interrupted recordings, and the recorders among nodes that cannot store what they have.
func (s *Service) FindRecordingProblems(nodes []api.NodeStatus) (problems []string) {
	for _, name := range s.ListInterruptedRecordings() {
		problems = append(problems, fmt.Sprintf("class %q is not being recorded", name))
	}
	for _, node := range nodes {
		for _, message := range fleet.GetRecorder(node).StoreErrors {
			problems = append(problems, fmt.Sprintf("%s has a failing store of recordings: %s", node.Name, message))
		}
		if recorder := fleet.GetRecorder(node); recorder.WriteError != "" {
			problems = append(problems, fmt.Sprintf("%s cannot write recordings: %s", node.Name, recorder.WriteError))
		} else if unsaved := recorder.UnsavedClasses; len(unsaved) > 0 && unsaved[0].AgeSeconds > maxUnsavedSeconds {
			problems = append(problems, fmt.Sprintf("%s may have the only copy of a part of the recording of class ID %d, since %d s",
				node.Name, unsaved[0].Class, unsaved[0].AgeSeconds))
		}
	}
	return problems
}

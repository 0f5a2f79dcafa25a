package replica

import (
	"bytes"
	"errors"
	"maps"
	"slices"
	"testing"
	"time"

	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/floor"
	floorclient "zuhra.academy/classroom/internal/floor/client"
	"zuhra.academy/classroom/internal/floor/directory"
	"zuhra.academy/classroom/internal/link"
	"zuhra.academy/classroom/internal/timeline"
)

func TestErasureReachesAnAbsentReplicaAndRevertsNoOther(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, 3, 3, 1)
	gateway := c.addGateway(100)
	recordVisit(c, &link.Identity{Class: testRoute, User: "graduate"}, 7*time.Second)
	gateway.commitRequest(testRoute, class.Request{Kind: class.RequestEnd})
	c.kernel.RunFor(EndedClassLifetime + 3*archivalCheckInterval)
	original, err := gateway.readFile(testRoute, floor.FirstAttendanceFile)
	if !bytes.Contains(original, []byte("graduate")) {
		t.Fatalf("the report lacks the student, with the error %v", err)
	}
	commitErasure := func(redacted []byte) error {
		erasure := floor.Erasure{AuditCount: 1, WasArchived: true}
		erasure.ReplaceFile(floor.FirstAttendanceFile, nil, redacted)
		_, err := runOperation(gateway, func(now timeline.Instant, done func(struct{}, error)) {
			gateway.CommitErasure(now, testRoute, erasure, func(err error) { done(struct{}{}, err) })
		})
		return err
	}
	c.killNode(3)
	c.kernel.RunFor(3 * time.Second)
	firstErr, staleErr := commitErasure(bytes.ReplaceAll(original, []byte("graduate"), []byte("        "))), commitErasure(original)
	if firstErr != nil || !errors.Is(staleErr, floorclient.ErrRefused) {
		t.Fatalf("the erasures have the errors %v and %v, expected none and a refusal", firstErr, staleErr)
	}
	for range 20 {
		gateway.commitRequest(testRoute, class.Request{Kind: class.RequestReadLifecycle})
	}
	c.kernel.RunFor(time.Minute)
	c.startNode(3)
	c.requireEqualFiles()
	c.kernel.RunFor(2 * time.Minute)
	for id, disk := range c.disks {
		for key, value := range disk.Pairs {
			if bytes.Contains(value, []byte("graduate")) {
				t.Errorf("node %d still names the student under the key %x", id, key)
			}
		}
	}
}

func TestErasureDoesNotDiscardTheLateVisitOfAnotherStudent(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, 3, 3, 1)
	gateway := c.addGateway(100)
	gateway.commitRequest(testRoute, class.Request{Kind: class.RequestEnd})
	c.kernel.RunFor(time.Minute)
	_, erasureErr := runOperation(gateway, func(now timeline.Instant, done func(struct{}, error)) {
		gateway.CommitErasure(now, testRoute, floor.Erasure{AuditCount: 1}, func(err error) { done(struct{}{}, err) })
	})
	recordVisit(c, &link.Identity{Class: testRoute, User: "late-student"}, 7*time.Second)
	report, err := gateway.readFile(testRoute, floor.FirstAttendanceFile)
	if !errors.Is(erasureErr, floorclient.ErrRefused) || !bytes.Contains(report, []byte("late-student")) {
		t.Errorf("the erasure has the error %v, and the report is %q, %v; expected a refusal and the student", erasureErr, report, err)
	}
}

func TestDeletionRemovesErasedStudentsFromTheLogOfTheDirectory(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, 3, 3, 1)
	c.nodes[1].config.SnapshotLogSize = defaultSnapshotLogSize
	gateway := c.addGateway(100)
	record, err := gateway.createClass("physics")
	if err != nil {
		t.Fatal(err)
	}
	record.Recording = directory.RecordingSettings{Revision: 1, HiddenUsers: []class.UserID{"graduate"}}
	setRecording := func(now timeline.Instant, done func(directory.ClassRecord, error)) {
		gateway.SetRecording(now, record, done)
	}
	isStored := func() bool {
		return slices.ContainsFunc(slices.Collect(maps.Values(c.disks[1].Pairs)), func(value []byte) bool {
			return bytes.Contains(value, []byte("graduate"))
		})
	}
	if _, err := runOperation(gateway, setRecording); err != nil || !isStored() {
		t.Fatalf("the disk lacks the student before the deletion, with the error %v", err)
	}
	_, err = gateway.runByName(gateway.EndClass, "physics")
	requireSuccess(t, err)
	gateway.requireDeletion(t, "physics")
	c.kernel.RunFor(time.Minute)
	if isStored() {
		t.Error("the disk names the student a minute after the deletion")
	}
	// This is a request that the deletion has overtaken.
	if _, err := runOperation(gateway, setRecording); err != nil {
		t.Fatal(err)
	}
	c.kernel.RunFor(time.Minute)
	if isStored() {
		t.Error("the disk names the student a minute after a late erasure")
	}
}

package replica

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"flag"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/floor"
	"zuhra.academy/classroom/internal/floor/board"
	"zuhra.academy/classroom/internal/floor/report"
	"zuhra.academy/classroom/internal/harness/sim/kernel"
	"zuhra.academy/classroom/internal/link"
	"zuhra.academy/classroom/internal/timeline"
)

var writeSample = flag.Bool("write-sample", false, "write the disk sample of the current format version, which replaces an unreleased one")

func getSamplePath(version int) string { return fmt.Sprintf("testdata/disk-version-%d.txt", version) }

// writeDiskSample stores the keys and values of a single replica whose snapshots and log hold every
// kind of state: a board, a speaker, hands, an unstamped event, a held command, a directory entry and,
// from version 2, that of addVersion2State.
func writeDiskSample(t *testing.T) {
	c := newTestCluster(t, 1, 1, 1)
	gateway := c.addGateway(50)
	if _, err := gateway.createClass("algebra"); err != nil {
		t.Fatal(err)
	}
	teacher := c.addPerson(link.RoleTeacher, "teacher", c.cores[0])
	teacher.requireAccepted(newDraw(1))
	teacher.requireAccepted(newInvite("speaker"))
	c.addPerson(link.RoleStudent, "speaker", c.cores[0]).requireAccepted(class.Request{Kind: class.RequestAccept, Fence: 3})
	c.addPerson(link.RoleStudent, "first", c.cores[0]).requireAccepted(class.Request{Kind: class.RequestRaiseHand})
	quizID := addVersion2State(c, gateway)
	c.cores[0].isStamping, c.cores[1].isStamping = false, false
	teacher.submitRequest(newDraw(2))
	held := newDraw(4)
	held.Sequence, held.After = 5, 4
	teacher.submitUntracked(held)
	c.kernel.RunFor(100 * time.Millisecond)
	c.nodes[1].groups[0].snapshots.appliedSize = defaultSnapshotLogSize
	c.kernel.RunFor(100 * time.Millisecond)
	c.nodes[1].config.SnapshotLogSize = defaultSnapshotLogSize
	second := c.addPerson(link.RoleStudent, "second", c.cores[0])
	second.requireAccepted(class.Request{Kind: class.RequestRaiseHand})
	second.requireAccepted(class.Request{Kind: class.RequestAnswerQuiz, QuizID: quizID, Choice: 1})
	second.requireAccepted(class.Request{Kind: class.RequestAskQuestion, Text: "In the log?"})
	recordVisit(c, &second.identity, 2*time.Second)

	file, err := os.OpenFile(getSamplePath(formatVersion), os.O_WRONLY|os.O_CREATE|os.O_TRUNC, 0o644)
	if err != nil {
		t.Fatal(err)
	}
	defer file.Close()
	if err := c.disks[1].Scan(nil, []byte{keyFile + 1}, func(key, value []byte) error {
		_, err := fmt.Fprintf(file, "%x %x\n", key, value)
		return err
	}); err != nil {
		t.Fatal(err)
	}
}

// archivedRoute is a class of the sample that has ended and left memory.
var archivedRoute = link.ClassRoute{ID: 9, Cores: testRoute.Cores}

func recordVisit(c *testCluster, student *link.Identity, duration time.Duration) {
	var clock timeline.Clock
	clock.Adjust(0, 0)
	relay := c.cores[0]
	relay.host.Call(func(now timeline.Instant) { relay.StartVisit(now, 1, student, &clock) })
	c.kernel.RunFor(duration)
	relay.host.Call(func(now timeline.Instant) { relay.EndVisit(now, 1, student, now) })
	c.kernel.RunFor(2 * time.Second)
}

// addVersion2State adds an archived report, a slide, a visit, a published and a waiting question, and an open
// quiz with one answer. It returns the quiz's ID.
func addVersion2State(c *testCluster, gateway *testGateway) class.EventIndex {
	// Visits count while the class has a teacher.
	claims := []floor.EpochClaim{
		{Class: archivedRoute.ID, Holder: 2, User: "teacher", Time: 1},
		{Class: testRoute.ID, Previous: 1, Holder: 2, User: "teacher", Time: 1},
	}
	c.nodes[1].groups[0].queueProposal(link.Address{Node: 1}, floor.EncodeBody(&floor.Batch{Claims: claims}))
	c.kernel.RunFor(time.Second)
	recordVisit(c, &link.Identity{Class: archivedRoute, User: "graduate", Name: "Name of graduate"}, 7*time.Second)
	gateway.host.Call(func(now timeline.Instant) {
		gateway.SubmitRequest(now, archivedRoute, class.Request{Kind: class.RequestEnd}, func(error) {})
	})
	c.kernel.RunFor(EndedClassLifetime + time.Minute)
	image := []byte(slideMarker)
	write := floor.SlideWrite{
		Page: 1, Image: board.SlideImage{Digest: sha256.Sum256(image), Size: len(image), Width: 16, Height: 9}, Data: image,
	}
	gateway.host.Call(func(now timeline.Instant) {
		gateway.WriteSlide(now, testRoute, write, func(floor.SlideProgress, error) {})
	})

	examiner, student := c.addPerson(link.RoleTeacher, "examiner", c.cores[0]), c.addPerson(link.RoleStudent, "student", c.cores[0])
	recordVisit(c, &student.identity, 5*time.Second)
	student.requireAccepted(class.Request{Kind: class.RequestAskQuestion, Text: "Published?"})
	student.requireAccepted(class.Request{Kind: class.RequestAskQuestion, Text: "In the snapshot?", Time: timeline.ClassOrigin})
	examiner.requireAccepted(class.Request{Kind: class.RequestPublishQuestion, Question: 1})
	quiz := &class.Quiz{Text: "2 + 2?", Options: []string{"3", "4"}}
	id := examiner.requireAccepted(class.Request{Kind: class.RequestOpenQuiz, Quiz: quiz, Choice: 2}).answer.Index
	student.requireAccepted(class.Request{Kind: class.RequestAnswerQuiz, QuizID: id, Choice: 2})
	return id
}

// describeVersion2State returns what addVersion2State and the log after it have stored, given the class's state.
func describeVersion2State(gateway *testGateway, teacher *person, state *class.State) string {
	quiz := &state.Prompts.Quiz
	results := teacher.requireAccepted(class.Request{Kind: class.RequestReadQuiz, QuizID: quiz.ID}).answer.Quiz.Results
	questions := teacher.requireAccepted(class.Request{Kind: class.RequestListQuestions}).answer.Questions.Questions
	description := fmt.Sprint(quiz.Quiz, results, state.Prompts.Question, questions)
	for _, route := range []link.ClassRoute{testRoute, archivedRoute} {
		page, _ := runOperation(gateway, func(now timeline.Instant, done func(report.Page, error)) {
			gateway.ReadAttendance(now, route, 0, done)
		})
		for _, student := range page.Students {
			description += fmt.Sprintf(" %s:%v", student.Name, student.Attended)
		}
	}
	slide, _ := runOperation(gateway, func(now timeline.Instant, done func([]byte, error)) { gateway.ReadFile(now, testRoute, 1, done) })
	return description + " " + string(slide)
}

func readDiskSample(t *testing.T, version int) *kernel.Disk {
	return readDiskFile(t, getSamplePath(version))
}

func readDiskFile(t *testing.T, path string) *kernel.Disk {
	data, err := os.ReadFile(path)
	if err != nil {
		t.Fatal(err)
	}
	disk := kernel.NewDisk(syncLatency)
	for line := range bytes.Lines(data) {
		var key, value []byte
		if _, err := fmt.Sscanf(string(line), "%x %x", &key, &value); err != nil {
			t.Fatal(err)
		}
		disk.Pairs[string(key)] = value
	}
	return disk
}

func TestEveryFormatVersionOpens(t *testing.T) {
	if *writeSample {
		writeDiskSample(t)
	}
	versions := map[string]int{"testdata/disk-version-3-prerelease.txt": 3, "testdata/disk-version-8-prerelease.txt": 8}
	for version := 1; version <= formatVersion; version++ {
		versions[getSamplePath(version)] = version
	}
	for path, version := range versions {
		c := newTestCluster(t, 1, 1, 0, func(c *testCluster) { c.startsWithoutEpoch = true })
		c.cores[0].isStamping = true
		c.killNode(1)
		c.disks[1] = readDiskFile(t, path)
		c.startNode(1)
		gateway := c.addGateway(50)
		if record, err := gateway.runByName(gateway.LookupClass, "algebra"); err != nil || record.Route.ID != 1 ||
			record.Route.Cores != testRoute.Cores {
			t.Errorf("version %d: record is %+v: %v", version, record, err)
		}
		teacher := c.addPerson(link.RoleTeacher, "teacher", c.cores[0])
		missing := newDraw(3)
		missing.Sequence, missing.After = 4, 3
		teacher.submitUntracked(missing)
		c.kernel.RunFor(time.Second)
		teacher.identity.Session++
		hands := teacher.requireAccepted(class.Request{Kind: class.RequestListHands}).answer.Hands
		if expected := []class.Hand{{User: "first", Name: "Name of first"}, {User: "second", Name: "Name of second"}}; !slices.Equal(hands,
			expected) {
			t.Errorf("version %d: hands are %v", version, hands)
		}
		late := c.addFrontend(200)
		late.watchClass(0)
		c.kernel.RunFor(time.Second)
		strokes := slices.Collect(late.state.Board.GetStrokes(0))
		if len(late.events) != 0 || len(strokes) != 4 || strokes[3].ID != 4 || late.state.Stage[1].User != "speaker" ||
			late.state.Stage[1].Grant != late.state.Stage[1].Invitation+1 {
			t.Errorf("version %d: %d unstamped events, %d strokes, slot 1 is %+v", version, len(late.events), len(strokes),
				late.state.Stage[1])
		}
		if stored := binary.BigEndian.Uint16(c.disks[1].Pairs[string(keyHeader)]); stored != formatVersion {
			t.Errorf("version %d: the header has version %d after the start", version, stored)
		}
		if version < 2 {
			continue
		}
		const expected = "{2 + 2? [3 4] 0s 0 0 0} {2 [1 1 0 0 0 0] 0 {0 0}} {1 student Name of student Published?} " +
			"[{2 student Name of student In the snapshot?} {3 second Name of second In the log?}] " +
			"Name of student:5s Name of second:2s Name of graduate:7s " + slideMarker
		if described := describeVersion2State(gateway, teacher, &late.state); described != expected {
			t.Errorf("version %d: the state is %q, expected %q", version, described, expected)
		}
		// Version 2 had deleted the board, and kept no audit record.
		_, boardErr := gateway.readFile(archivedRoute, floor.BoardFile)
		_, auditErr := gateway.readFile(archivedRoute, floor.FirstAuditFile)
		if (boardErr == nil) != (version >= 3) || (auditErr == nil) != (version >= 3) {
			t.Errorf("version %d: the archived board has error %v, and its audit record %v", version, boardErr, auditErr)
		}
	}
}

// A replay can start a snapshot while the disk still has the keys of version 2.
func TestBoardIsReadableDuringAnUpgrade(t *testing.T) {
	config := Config{Self: 1, Shards: [][]link.NodeID{{1}, {1}}, Directory: []link.NodeID{1}}
	node, err := NewNode(config, readDiskSample(t, 2), nil, rand.New(rand.NewPCG(1, 1)))
	requireSuccess(t, err)
	if len(node.groups[0].machine.EncodePart(floor.PartID(testRoute.ID)).Data) == 0 {
		t.Error("the class's part is empty")
	}
}

func TestInterruptedUpgradeStartsAgain(t *testing.T) {
	c := newTestCluster(t, 1, 1, 0)
	c.killNode(1)
	c.disks[1] = readDiskSample(t, 2)
	c.startNode(1)
	c.waitUntil(time.Second, "the files are written", func() bool { return len(listChunks(c.disks[1])) > 0 })
	c.killNode(1)
	// The program of version 2 would take a store of its own version for damaged, because of the files.
	if header, expected := c.disks[1].Pairs[string(keyHeader)], []byte{0, formatVersion, 0, 1, 0, 2}; !bytes.Equal(header, expected) {
		t.Fatalf("the header is %x, expected %x for an incomplete upgrade from version 2", header, expected)
	}
	c.startNode(1)
	if slide, err := c.addGateway(50).readFile(testRoute, 1); string(slide) != slideMarker {
		t.Errorf("the slide is %q: %v", slide, err)
	}
}

func TestBackupOfEveryFormatVersionOpens(t *testing.T) {
	for version := 1; version <= formatVersion; version++ {
		disk := readDiskSample(t, version)
		var backup bytes.Buffer
		if err := writeBackup(&backup, disk); err != nil {
			t.Fatal(err)
		}
		restored, config := kernel.NewDisk(0), Config{Self: 1, Shards: [][]link.NodeID{{1}, {1}}, Directory: []link.NodeID{1}}
		err := restoreGroups(config, func(mutations []link.Mutation) error {
			restored.StartWrite(0, mutations)
			restored.CompleteWrite()
			return nil
		}, []io.ReadSeeker{bytes.NewReader(backup.Bytes())})
		for id := range config.listGroups() {
			disk.Pairs[string([]byte{keyLossFlag, byte(id)})] = []byte{flagRestored}
		}
		if err != nil || !reflect.DeepEqual(restored.Pairs, disk.Pairs) {
			t.Errorf("version %d: the restored store's %d pairs differ from the original's: %v", version, len(restored.Pairs), err)
		}
	}
}

func TestForeignStoreIsRefused(t *testing.T) {
	for expected, damage := range map[string]func(pairs map[string][]byte){
		fmt.Sprint("format version ", formatVersion+1, " is not"): func(pairs map[string][]byte) {
			pairs[string(keyHeader)][1] = formatVersion + 1
		},
		"no floor header": func(pairs map[string][]byte) { delete(pairs, string(keyHeader)) },
	} {
		disk := readDiskSample(t, 1)
		damage(disk.Pairs)
		if _, err := NewNode(Config{Self: 1, Shards: [][]link.NodeID{{1}}}, disk, nil, rand.New(rand.NewPCG(1, 1))); err == nil ||
			!strings.Contains(err.Error(), expected) {
			t.Errorf("error is %v, expected %q", err, expected)
		}
	}
}

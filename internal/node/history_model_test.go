package node

import (
	"encoding/json"
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"net/http"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"zuhra.academy/classroom/internal/api"
	"zuhra.academy/classroom/internal/api/status"
	"zuhra.academy/classroom/internal/auth"
	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/config"
	"zuhra.academy/classroom/internal/floor"
	"zuhra.academy/classroom/internal/floor/directory"
	"zuhra.academy/classroom/internal/floor/tombstone"
	"zuhra.academy/classroom/internal/link"
	"zuhra.academy/classroom/internal/recording"
	"zuhra.academy/classroom/internal/timeline"
)

var historySeedCount = flag.Uint64("history-seeds", 4, "the number of seeds of TestRandomHistoriesKeepEveryRemovalAndDestroyNothingElse")

// contribution is a question of one student in one class, and the voice if the class was being taught.
type contribution struct {
	recordedVoice
	course   string
	hasVoice bool
	// isErased is set once an erasure has been acknowledged that must cover the contribution.
	isErased bool
	// mayBeErased is set if an erasure from its course may cover the contribution, depending on what a restore leaves of its class.
	mayBeErased bool
	// isEverDeleted stays set after an undeletion, which brings back no quality record.
	isEverDeleted bool
	// isFromLedger marks a contribution whose erasure a release without quality records has made.
	isFromLedger bool
}

// modelBackup holds the backups of both floor nodes, and the questions that the shards had then.
type modelBackup struct {
	files     map[link.NodeID][]byte
	questions map[int]bool
}

// historyModel drives a historyCluster, and predicts what it must serve. It knows the order of the operations and whether a class had
// ended, but nothing of tombstones or log epochs.
type historyModel struct {
	*historyCluster
	random *rand.Rand
	// contributions has all that were ever made. The text of a question is its index.
	contributions []*contribution
	// storedQuestions has the indexes of the questions that the shards' current history has received, and no deletion has removed.
	storedQuestions                    map[int]bool
	isClassDeleted, isRecordingDeleted map[class.ID]bool
	backups                            []modelBackup
	// keepsGateway lets the gateway run through a restore. Its cache then brings the classes that ran back into their shards.
	keepsGateway bool
	lessonCount  int
}

func newHistoryModel(t *testing.T, seed uint64) *historyModel {
	return &historyModel{
		historyCluster: startHistoryCluster(t), random: rand.New(rand.NewPCG(seed, 0)), storedQuestions: map[int]bool{},
		isClassDeleted: map[class.ID]bool{}, isRecordingDeleted: map[class.ID]bool{},
	}
}

// sendRequest repeats a request while its status is 503, and decodes a successful reply into result.
func (m *historyModel) sendRequest(target, body string, result any) (statusCode int) {
	m.t.Helper()
	m.waitUntil(target+" is answered", func() bool {
		response := m.gateway.sendRequest(m.ctx, "", target, strings.NewReader(body))
		if statusCode = response.Code; statusCode == http.StatusOK && result != nil {
			mustSucceed(0, json.Unmarshal(response.Body.Bytes(), result))
		}
		return statusCode != http.StatusServiceUnavailable
	})
	return statusCode
}

func (m *historyModel) requireRequest(target, body string, result any) {
	m.t.Helper()
	if statusCode := m.sendRequest(target, body, result); statusCode != http.StatusOK {
		m.t.Fatalf("%s has the status %d", target, statusCode)
	}
}

func formatClassTarget(method string, record *directory.ClassRecord, suffix string) string {
	return fmt.Sprintf("%s %s/%s%s?id=%d", method, api.ClassesPath, url.PathEscape(record.Name), suffix, record.Route.ID)
}

// chooseRecord returns a random class for which isEligible is true, or nil.
func (m *historyModel) chooseRecord(isEligible func(*directory.ClassRecord) bool) *directory.ClassRecord {
	records := slices.DeleteFunc(m.listRecords(), func(record directory.ClassRecord) bool { return !isEligible(&record) })
	if len(records) == 0 {
		return nil
	}
	// The order of the successors depends on the timing, so the names decide.
	slices.SortStableFunc(records, func(a, b directory.ClassRecord) int { return strings.Compare(a.Name, b.Name) })
	return &records[m.random.IntN(len(records))]
}

func (m *historyModel) chooseStudent() class.UserID {
	return class.UserID(fmt.Sprint("student-", m.random.IntN(2)))
}

func (m *historyModel) chooseCourse() string { return []string{"art", "science"}[m.random.IntN(2)] }

// createLesson creates a class that is being taught, or a future one that students can open.
func (m *historyModel) createLesson(isFuture bool) {
	m.lessonCount++
	request := api.CreateClassRequest{Name: fmt.Sprint("lesson-", m.lessonCount)}
	request.Course, request.IsRecorded = m.chooseCourse(), true
	if isFuture {
		request.ScheduledStart = time.Now().Add(48 * time.Hour)
	}
	m.requireRequest("POST "+api.ClassesPath, string(mustSucceed(json.Marshal(request))), nil)
}

// teachStudent has user join the class with name, and ask and speak there under the route of the ticket.
func (m *historyModel) teachStudent(name string, user class.UserID) {
	token := mustSucceed(auth.SignToken(mustSucceed(m.cluster.LoadTokenSigningKey()),
		auth.Claims{Class: name, Role: auth.RoleStudent, User: user, Expiry: time.Now().Add(time.Hour)}))
	var reply api.Reply
	body := mustSucceed(json.Marshal(api.Request{Token: token, Fingerprint: auth.Fingerprint{1}}))
	m.requireRequest("POST "+api.JoinPath, string(body), &reply)
	identity, index := reply.GetIdentity(), len(m.contributions)
	added := &contribution{
		recordedVoice: recordedVoice{reply.Class.ID, user, identity.Class.LogEpoch}, course: reply.Class.Course,
		hasVoice: reply.Class.ScheduledStart.IsZero(),
	}
	for _, earlier := range m.contributions {
		if earlier.classID == added.classID && earlier.logEpoch != added.logEpoch {
			m.t.Fatalf("class ID %d is taught in the log epochs %d and %d", added.classID, earlier.logEpoch, added.logEpoch)
		} else if earlier.recordedVoice == added.recordedVoice && !earlier.isErased {
			// A student may have only a few waiting questions.
			return
		}
	}
	request := class.Request{Kind: class.RequestAskQuestion, Sequence: 1, Text: fmt.Sprint(index)}
	request.Time = timeline.ClassOrigin.Add(time.Duration(index) * time.Hour)
	record := directory.ClassRecord{Name: name, Route: identity.Class}
	m.waitUntil("the question is stored", func() bool {
		commands := []floor.Command{floor.NewCommand(&identity, &request)}
		m.proposeBatch(record.Route.Shard, &floor.Batch{LogEpoch: added.logEpoch, Commands: commands})
		return slices.Contains(m.readQuestions(&record), request.Text)
	})
	m.reportQuality(&reply, index)
	m.contributions, m.storedQuestions[index] = append(m.contributions, added), true
	if added.hasVoice {
		m.runLocked(func() { m.voices = append(m.voices, added.recordedVoice) })
	}
}

// reportQuality stores a quality record whose byte count is the index of its contribution.
func (m *historyModel) reportQuality(reply *api.Reply, index int) {
	now := time.Now().Unix()
	body := fmt.Sprintf(`{"session": "%d", "sent_at": %d, "minutes": [{"minute": %d, "duration_ms": 1, "bytes": %d}]}`,
		index<<16, now, now/60, index)
	target := fmt.Sprintf("POST %s/%s/quality?id=%d", api.ClassesPath, reply.Class.Name, reply.Class.ID)
	m.waitUntil("the quality record is stored", func() bool {
		return m.gateway.sendRequest(m.ctx, reply.SessionToken, target, strings.NewReader(body)).Code == http.StatusOK
	})
}

// checkQualityRecords requires that the gateway serves the record of each contribution unless it is removed. No restore changes them.
func (m *historyModel) checkQualityRecords(records map[class.ID]directory.ClassRecord) {
	m.t.Helper()
	for index, c := range m.contributions {
		record, isListed := records[c.classID]
		if !isListed || record.IsAdopted() || c.isFromLedger {
			continue
		}
		var quality api.StudentQuality
		m.sendRequest(formatClassTarget("GET", &record, "/people/"+string(c.user)+"/quality"), "", &quality)
		isServed := slices.ContainsFunc(quality.Records, func(r api.QualityRecord) bool { return r.Bytes == int64(index) })
		if isRemoved := c.isErased || c.isEverDeleted; isServed == isRemoved && (isRemoved || !c.mayBeErased) {
			m.t.Fatalf("the quality record %d is served: %t, expected the opposite: %+v", index, isServed, c)
		}
	}
}

func (m *historyModel) readQuestions(record *directory.ClassRecord) (texts []string) {
	var list api.Questions
	m.sendRequest(formatClassTarget("GET", record, "/questions"), "", &list)
	for _, question := range list.Questions {
		texts = append(texts, question.Text)
	}
	return texts
}

func (m *historyModel) endLesson(record *directory.ClassRecord) {
	m.requireRequest(formatClassTarget("DELETE", record, ""), "", nil)
}

// eraseStudent must cover all classes but those that are being taught, including those that a restore has dropped.
func (m *historyModel) eraseStudent(user class.UserID, course string) {
	records := map[class.ID]directory.ClassRecord{}
	for _, record := range m.listRecords() {
		records[record.Route.ID] = record
		if record.Ended {
			m.archiveClass(record.Route)
		}
	}
	var page api.ErasurePage
	for isFirst := true; isFirst || page.NextBefore != 0; isFirst = false {
		target := fmt.Sprintf("DELETE %s/%s?course=%s&before=%d", api.StudentsPath, user, course, page.NextBefore)
		page = api.ErasurePage{}
		m.requireRequest(target, "", &page)
		if slices.ContainsFunc(page.Pending, func(pending api.PendingClass) bool { return pending.ID == 0 }) {
			m.t.Fatalf("the erasure is not acknowledged: %+v", page)
		}
	}
	for _, c := range m.contributions {
		switch record, isListed := records[c.classID]; {
		case c.user != user || course != "" && course != c.course || isListed && !record.Ended && c.hasVoice:
		case course != "" && (!isListed || record.IsAdopted()):
			c.mayBeErased = true
		default:
			c.isErased = true
		}
	}
}

func (m *historyModel) deleteClass(record *directory.ClassRecord) {
	m.requireRequest(formatClassTarget("DELETE", record, "/attendance"), "", nil)
	m.isClassDeleted[record.Route.ID], m.isRecordingDeleted[record.Route.ID] = true, true
	for _, c := range m.contributions {
		c.isEverDeleted = c.isEverDeleted || c.classID == record.Route.ID
	}
	m.dropDeletedQuestions()
}

func (m *historyModel) dropDeletedQuestions() {
	maps.DeleteFunc(m.storedQuestions, func(index int, _ bool) bool { return m.isClassDeleted[m.contributions[index].classID] })
}

func (m *historyModel) deleteRecording(record *directory.ClassRecord) {
	m.requireRequest(formatClassTarget("DELETE", record, "/recording"), "", nil)
	m.isRecordingDeleted[record.Route.ID] = true
}

func (m *historyModel) addBackup() {
	files := map[link.NodeID][]byte{floorNodeID: m.writeBackup(floorNodeID), shardNodeID: m.writeBackup(shardNodeID)}
	m.backups = append(m.backups, modelBackup{files, maps.Clone(m.storedQuestions)})
}

// restoreNodes restores the directory and the shards from the backups with the given indexes, or leaves them for -1.
func (m *historyModel) restoreNodes(directoryIndex, shardIndex int) {
	files := map[link.NodeID][]byte{}
	if directoryIndex >= 0 {
		files[floorNodeID] = m.backups[directoryIndex].files[floorNodeID]
	}
	if shardIndex >= 0 {
		files[shardNodeID], m.storedQuestions = m.backups[shardIndex].files[shardNodeID], maps.Clone(m.backups[shardIndex].questions)
	}
	if !m.keepsGateway {
		m.stopGateway()
	}
	if m.restoreBackups(files); !m.keepsGateway {
		m.restartGateway()
	}
	var storedIDs []class.ID
	for index := range m.storedQuestions {
		storedIDs = append(storedIDs, m.contributions[index].classID)
	}
	m.dropDeletedQuestions()
	// No reply may have removed data at any time, also before the repairs.
	m.checkReplies(false)
	m.waitForRepairs(storedIDs)
}

// undoDeletion revokes the deletion of a class, and restores a backup, as the manual describes it.
func (m *historyModel) undoDeletion(record *directory.ClassRecord, backupIndex int) {
	m.requireRequest(formatClassTarget("POST", record, "/undeletion"), "", nil)
	delete(m.isClassDeleted, record.Route.ID)
	m.restoreNodes(backupIndex, backupIndex)
	for _, restored := range m.listRecords() {
		if restored.Route.ID == record.Route.ID && restored.IsDeleted {
			// The backup follows the deletion.
			m.deleteClass(&restored)
		}
	}
}

// loseCopies stops the gateway and empties the disks of random nodes, but never those of all. It first waits until the earlier losses
// are repaired.
func (m *historyModel) loseCopies() {
	nodes := slices.Sorted(maps.Keys(m.copies))
	for _, node := range nodes {
		m.waitUntil("the node has a complete copy", func() bool {
			var reply tombstone.Reply
			query := status.Query{Tombstones: &status.TombstoneMessage{Body: floor.EncodeBody(&tombstone.Request{})}}
			return floor.DecodeBody(mustSucceed(m.queryNode(m.ctx, node, query)).Tombstones.Body, &reply) == nil && reply.IsComplete
		})
	}
	m.stopGateway()
	m.random.Shuffle(len(nodes), func(a, b int) { nodes[a], nodes[b] = nodes[b], nodes[a] })
	for _, node := range nodes[:m.random.IntN(len(nodes))] {
		m.replaceCopy(node)
	}
}

// readClasses returns the texts of the questions that the gateway serves, and the classes. It checks that the deleted ones still are.
func (m *historyModel) readClasses() (served map[string]bool, records map[class.ID]directory.ClassRecord) {
	m.t.Helper()
	served, records = map[string]bool{}, map[class.ID]directory.ClassRecord{}
	for _, record := range m.listRecords() {
		id := record.Route.ID
		records[id] = record
		if slices.ContainsFunc(m.contributions, func(c *contribution) bool { return c.classID == id }) {
			for _, text := range m.readQuestions(&record) {
				served[text] = true
			}
		}
		if m.isClassDeleted[id] && !record.IsDeleted || m.isRecordingDeleted[id] && !record.IsDeleted && !record.Recording.IsDeleted {
			m.t.Fatalf("a deletion of class %q with ID %d is undone", record.Name, id)
		}
	}
	return served, records
}

// checkReplies compares what the gateway serves and the recorder keeps with the model. Unless isRepaired, a class can still be missing.
func (m *historyModel) checkReplies(isRepaired bool) {
	m.t.Helper()
	served, records := m.readClasses()
	m.checkQualityRecords(records)
	for index, c := range m.contributions {
		var isRecorded bool
		m.runLocked(func() { isRecorded = slices.Contains(m.voices, c.recordedVoice) })
		_, isListed := records[c.classID]
		switch isServed := served[fmt.Sprint(index)]; {
		case isServed && (c.isErased || !m.storedQuestions[index]):
			m.t.Fatalf("the removed question %d is served: %+v", index, c)
		case isRecorded && isListed && (c.isErased || m.isRecordingDeleted[c.classID]):
			m.t.Fatalf("the removed voice %d can be replayed: %+v", index, c)
		case c.isErased || c.mayBeErased:
		case !isServed && m.storedQuestions[index] && isRepaired:
			m.t.Fatalf("question %d is lost: %+v", index, c)
		case !isRecorded && c.hasVoice && !m.isRecordingDeleted[c.classID]:
			m.t.Fatalf("voice %d is lost: %+v", index, c)
		}
	}
}

// runRandomStep returns the name of the step, or "" if the drawn one is impossible.
func (m *historyModel) runRandomStep() string {
	running := m.chooseRecord(func(r *directory.ClassRecord) bool { return !r.Ended })
	ended := m.chooseRecord(func(r *directory.ClassRecord) bool { return r.Ended && !r.IsDeleted })
	deleted := m.chooseRecord(func(r *directory.ClassRecord) bool { return r.IsDeleted })
	backupIndex, otherIndex := m.random.IntN(len(m.backups)), m.random.IntN(len(m.backups)+1)-1
	switch draw := m.random.IntN(24); {
	case draw < 2 || running == nil:
		m.createLesson(m.random.IntN(3) == 0)
		return "create"
	case draw < 9:
		m.teachStudent(running.Name, m.chooseStudent())
		return "teach " + running.Name
	case draw < 11:
		m.endLesson(running)
		return "end " + running.Name
	case draw < 14:
		user, course := m.chooseStudent(), []string{"", "", m.chooseCourse()}[m.random.IntN(3)]
		m.eraseStudent(user, course)
		return fmt.Sprintf("erase %s from %q", user, course)
	case draw == 14 && ended != nil:
		m.deleteClass(ended)
		return fmt.Sprint("delete ", ended.Route.ID)
	case draw == 15 && ended != nil && ended.Schedule.IsRecorded && !ended.Recording.IsDeleted:
		m.deleteRecording(ended)
		return fmt.Sprint("delete the recording of ", ended.Route.ID)
	case draw == 16 && deleted != nil:
		m.undoDeletion(deleted, backupIndex)
		return fmt.Sprint("undelete ", deleted.Route.ID, " with backup ", backupIndex)
	case draw >= 17 && draw < 20:
		m.addBackup()
		return fmt.Sprint("write backup ", len(m.backups)-1)
	case draw >= 20:
		indexes := [][2]int{{backupIndex, otherIndex}, {otherIndex, backupIndex}, {backupIndex, backupIndex}}[min(draw-20, 2)]
		m.keepsGateway = m.random.IntN(3) == 0
		if !m.keepsGateway {
			m.loseCopies()
		}
		m.restoreNodes(indexes[0], indexes[1])
		return fmt.Sprint("restore the directory and the shards from the backups ", indexes)
	default:
		return ""
	}
}

func TestRandomHistoriesKeepEveryRemovalAndDestroyNothingElse(t *testing.T) {
	t.Parallel()
	for seed := range *historySeedCount {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			m := newHistoryModel(t, seed)
			defer m.stopNodes()
			m.createLesson(false)
			m.addBackup()
			for range 50 {
				t.Log(m.runRandomStep())
				m.checkReplies(true)
			}
		})
	}
}

// runHistoryScript runs script on a cluster in which student-0 has spoken in lesson-1, which is running. Backup 0 is from before that
// class, backup 1 from before the speech, and backup 2 from after it.
func runHistoryScript(t *testing.T, script func(m *historyModel, lesson *directory.ClassRecord)) {
	t.Parallel()
	m := newHistoryModel(t, 0)
	defer m.stopNodes()
	m.addBackup()
	m.createLesson(false)
	m.addBackup()
	m.teachStudent("lesson-1", "student-0")
	m.teachStudent("lesson-1", "student-1")
	m.addBackup()
	script(m, &m.listRecords()[0])
	m.checkReplies(true)
}

func TestBackupWithAnErasureSparesALaterVoice(t *testing.T) {
	runHistoryScript(t, func(m *historyModel, lesson *directory.ClassRecord) {
		m.endLesson(lesson)
		m.eraseStudent("student-0", "")
		m.addBackup()
		m.restoreNodes(1, 1)
		m.teachStudent(lesson.Name, "student-0")
		m.addBackup()
		m.restoreNodes(3, 3)
		m.checkReplies(true)
		m.restoreNodes(4, 4)
	})
}

func TestRestoredErasureFromAFutureLessonSparesTheStudentsLaterQuestion(t *testing.T) {
	runHistoryScript(t, func(m *historyModel, _ *directory.ClassRecord) {
		m.createLesson(true)
		m.teachStudent("lesson-2", "student-0")
		m.addBackup()
		m.eraseStudent("student-0", "")
		m.teachStudent("lesson-2", "student-0")
		m.addBackup()
		m.restoreNodes(3, 3)
		m.checkReplies(true)
		m.restoreNodes(4, 4)
		m.checkReplies(true)
		// The directory adopts the class after the gateway has repeated the erasures of all others.
		m.restoreNodes(0, 3)
	})
}

func TestGatewayThatMissedAnErasureServesNoErasedStudent(t *testing.T) {
	runHistoryScript(t, func(m *historyModel, lesson *directory.ClassRecord) {
		m.endLesson(lesson)
		m.eraseStudent("student-0", "")
		m.stopGateway()
		for _, node := range m.cluster.GetNodeIDs(config.RoleGateway) {
			m.replaceCopy(node)
			m.setDown(node, true)
		}
		m.restoreNodes(2, 2)
	})
}

func TestRestoreWithoutTheFloorNodesCopiesWaitsForEveryGateway(t *testing.T) {
	runHistoryScript(t, func(m *historyModel, lesson *directory.ClassRecord) {
		m.endLesson(lesson)
		m.eraseStudent("student-0", "")
		m.stopGateway()
		gateways := m.cluster.GetNodeIDs(config.RoleGateway)
		for _, node := range append(m.cluster.GetNodeIDs(config.RoleFloor), gateways[0]) {
			m.replaceCopy(node)
		}
		m.setDown(gateways[1], true)
		m.restoreBackups(m.backups[2].files)
		m.restartGateway()
		response := m.gateway.sendRequest(m.ctx, "", formatClassTarget("GET", lesson, "/questions"), nil)
		if response.Code != http.StatusServiceUnavailable {
			t.Errorf("without the only copy, the questions have the status %d: %s", response.Code, response.Body)
		}
		m.waitUntil("the status names the gateway", func() bool {
			var report api.ClusterStatus
			m.requireRequest("GET "+api.StatusPath, "", &report)
			return strings.Contains(strings.Join(report.Problems, "\n"), "deletions, but gateway-2 does not answer")
		})
		m.setDown(gateways[1], false)
		m.waitForRepairs(nil)
	})
}

func TestErasureBetweenRestoresReachesALostClass(t *testing.T) {
	runHistoryScript(t, func(m *historyModel, lesson *directory.ClassRecord) {
		m.restoreNodes(0, 0)
		if records := m.listRecords(); len(records) > 0 {
			t.Fatalf("the classes are %+v, expected none", records)
		}
		m.eraseStudent("student-0", "")
		// The class first returns as lost-ID, and then as one that was running.
		m.restoreNodes(0, 2)
		m.checkReplies(true)
		m.restoreNodes(2, 2)
		m.archiveClass(lesson.Route)
		m.waitUntil("the shard has lost the student's question", func() bool {
			data, err := m.gateway.driver.ReadFile(m.ctx, lesson.Route, floor.QuestionsFile)
			return err == nil && !strings.Contains(string(data), "student-0") && strings.Contains(string(data), "student-1")
		})
	})
}

func TestDeletedRecordingIsRefusedAndListedAsDeletedAfterARestore(t *testing.T) {
	runHistoryScript(t, func(m *historyModel, lesson *directory.ClassRecord) {
		m.endLesson(lesson)
		m.addBackup()
		m.deleteRecording(lesson)
		for _, backupIndex := range []int{3, 2} {
			// The recorders capture the class again from the cores.
			m.runLocked(func() { m.voices = append(m.voices, m.contributions[0].recordedVoice) })
			m.restoreNodes(backupIndex, backupIndex)
			var page api.EndedClassPage
			m.requireRequest("GET "+api.EndedClassesPath, "", &page)
			statusCode := m.sendRequest(formatClassTarget("GET", lesson, "/recording"), "", nil)
			if listed := page.Classes[len(page.Classes)-1]; listed.Recording != api.RecordingDeleted || statusCode != http.StatusNotFound {
				t.Errorf("with backup %d, the recording is listed as %q and has the status %d", backupIndex, listed.Recording, statusCode)
			}
		}
	})
}

func TestOnlyAnUndeletionLetsARestoreBringBackAClass(t *testing.T) {
	runHistoryScript(t, func(m *historyModel, lesson *directory.ClassRecord) {
		m.endLesson(lesson)
		if statusCode := m.sendRequest(formatClassTarget("POST", lesson, "/undeletion"), "", nil); statusCode != http.StatusConflict {
			t.Errorf("the undeletion of a stored class has the status %d", statusCode)
		}
		m.deleteClass(lesson)
		m.eraseStudent("student-0", "")
		m.restoreNodes(2, 2)
		if records := m.listRecords(); len(records) != 1 {
			t.Errorf("the classes are %+v, expected no successor of the deleted one", records)
		}
		m.undoDeletion(lesson, 2)
		if questions := m.readQuestions(lesson); !slices.Equal(questions, []string{"1"}) {
			t.Errorf("the questions are %v, expected only that of the student who is not erased", questions)
		}
	})
}

func TestLedgerOfAnEarlierReleaseIsImportedAndOutlastsARestore(t *testing.T) {
	runHistoryScript(t, func(m *historyModel, lesson *directory.ClassRecord) {
		m.endLesson(lesson)
		id, path := lesson.Route.ID, filepath.Join(m.ledgerDirectory, "%d.erasure")
		// These are the entries of an erasure from an ended class and from its recording, by their CBOR keys.
		for kind, fields := range map[int]map[int]any{
			0: {6: floor.ErasureCutoff{Generation: 1<<32 - 1}, 9: time.Now().Unix()}, 2: {5: recording.AddUser(id, nil, "student-0")[0]},
		} {
			fields[2], fields[3], fields[4] = lesson.Route, floor.ComputeUserDigest(id, "student-0"), kind
			mustSucceed(0, os.WriteFile(fmt.Sprintf(path, kind), floor.EncodeBody(fields), 0o600))
		}
		m.contributions[0].isErased, m.contributions[0].isFromLedger = true, true
		m.restartGateway()
		m.waitUntil("the ledger is removed", func() bool {
			_, err := os.Stat(m.ledgerDirectory)
			return os.IsNotExist(err)
		})
		m.restoreNodes(2, 2)
	})
}

package floor

import (
	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/floor/replicated"
	"zuhra.academy/classroom/internal/link"
)

// AuditPageLength bounds the audit records of one FileRead.
const AuditPageLength = 1000

// AuditAction is what an AuditRecord reports. The values are part of the disk format and of the HTTP API.
type AuditAction string

// Audited actions. The directory holds AuditCreate, and the class's shard the others.
const (
	AuditCreate AuditAction = "create"
	AuditEnd    AuditAction = "end"
	AuditRemove AuditAction = "remove"
	AuditBan    AuditAction = "ban"
	AuditUnban  AuditAction = "unban"
	AuditDelete AuditAction = "delete"
	// AuditAcceptAnswers names its quiz, but no student, because an erasure leaves the audit records.
	AuditAcceptAnswers AuditAction = "accept_late_answers"
	// AuditErase does not name its student.
	AuditErase AuditAction = "erase"
	// AuditMissing stands in a read for a record that the answering replica lacks.
	AuditMissing AuditAction = "missing"
)

var exclusionActions = map[class.RequestKind]AuditAction{
	class.RequestRemove: AuditRemove, class.RequestBan: AuditBan, class.RequestUnban: AuditUnban,
}

// Actor is the person behind an audited action.
type Actor = replicated.Actor

// AuditRecord is written by the log entry that carries out its action.
type AuditRecord struct {
	Action AuditAction `cbor:"1,keyasint"`
	Actor  Actor       `cbor:"2,keyasint"`
	// Student is the target of an exclusion.
	Student     class.UserID     `cbor:"3,keyasint,omitempty"`
	UnixSeconds uint32           `cbor:"4,keyasint,omitempty"`
	QuizID      class.EventIndex `cbor:"800,keyasint,omitempty"`
}

func (c *Command) getActor() Actor {
	switch c.Role {
	case link.RoleTeacher:
		return Actor{User: c.User, Role: "teacher"}
	case link.RoleModerator:
		return Actor{User: c.User, Role: "moderator"}
	default:
		return c.Actor
	}
}

func (c *classState) recordAudit(action AuditAction, command *Command) {
	if !c.state.HasRules(replicated.RulesOfFormat3) {
		return
	}
	record := AuditRecord{
		Action:      action,
		Actor:       command.getActor(),
		Student:     command.Request.User,
		UnixSeconds: c.shard.conditions.UnixSeconds,
		QuizID:      command.Request.QuizID,
	}
	c.changeFiles(FileChange{Chunks: appendChunks(nil, FirstAuditFile+FileID(c.auditCount), EncodeBody(&record))})
	c.auditCount++
}

// DecodeAuditRecords decodes the data of a FileRead from FirstAuditFile.
func DecodeAuditRecords(data []byte) (records []AuditRecord, err error) {
	for len(data) > 0 && err == nil {
		records = append(records, AuditRecord{})
		data, err = replicated.DecodeFirst(data, &records[len(records)-1])
	}
	return records, err
}

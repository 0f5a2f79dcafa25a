package floor

import (
	"zuhra.academy/classroom/internal/class"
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
	// AuditMissing stands in a read for a record that the answering replica lacks.
	AuditMissing AuditAction = "missing"
)

var exclusionActions = map[class.RequestKind]AuditAction{
	class.RequestRemove: AuditRemove, class.RequestBan: AuditBan, class.RequestUnban: AuditUnban,
}

// Actor is the subject and the role of the token behind an action. The cluster's own actions have no User.
type Actor struct {
	User class.UserID `cbor:"1,keyasint,omitempty"`
	Role string       `cbor:"2,keyasint,omitempty"`
	// Session is the teacher's session that a request to end the class names, or 0.
	Session uint64 `cbor:"3,keyasint,omitempty"`
}

// AuditRecord is written by the log entry that carries out its action.
type AuditRecord struct {
	Action AuditAction `cbor:"1,keyasint"`
	Actor  Actor       `cbor:"2,keyasint"`
	// Student is the target of an exclusion.
	Student     class.UserID `cbor:"3,keyasint,omitempty"`
	UnixSeconds uint32       `cbor:"4,keyasint,omitempty"`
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
	if !c.shard.conditions.HasRules(RulesOfFormat3) {
		return
	}
	record := AuditRecord{
		Action:      action,
		Actor:       command.getActor(),
		Student:     command.Request.User,
		UnixSeconds: c.shard.conditions.UnixSeconds,
	}
	c.changeFiles(FileChange{Chunks: appendChunks(nil, FirstAuditFile+FileID(c.auditCount), EncodeBody(&record))})
	c.auditCount++
}

// DecodeAuditRecords decodes the data of a FileRead from FirstAuditFile.
func DecodeAuditRecords(data []byte) (records []AuditRecord, err error) {
	for len(data) > 0 && err == nil {
		records = append(records, AuditRecord{})
		data, err = decodeMode.UnmarshalFirst(data, &records[len(records)-1])
	}
	return records, err
}

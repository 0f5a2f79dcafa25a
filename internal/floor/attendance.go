package floor

import (
	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/floor/attendance"
	"zuhra.academy/classroom/internal/floor/replicated"
	"zuhra.academy/classroom/internal/floor/report"
	"zuhra.academy/classroom/internal/link"
)

// applyAttendanceRequest carries out a node's request, and reports whether it was one about attendance.
func (c *classState) applyAttendanceRequest(call *routedCommand, output Output) bool {
	answer := class.Answer{Outcome: class.OutcomeAccepted}
	switch call.Command.Request.Kind {
	case class.RequestRecordAttendance:
		if !c.isArchived && call.Command.Visits != nil {
			c.recordVisits(call)
		}
	case class.RequestReadAttendance:
		// Only logs of format version 2 have it. FileRead replaces it.
	case class.RequestDeleteAttendance:
		answer = c.deleteContent(&call.Command, output)
	default:
		return false
	}
	call.sendAnswer(output, answer)
	return true
}

// recordVisits applies a report once.
func (c *classState) recordVisits(call *routedCommand) {
	visits, previous := call.Command.Visits, c.register.GetNewestThrough()
	sender := attendance.Recorder{Origin: call.Origin, ID: call.Command.Session, Sequence: call.Command.Request.Sequence}
	recorderIndex, isNew := c.register.ApplyReport(sender, visits)
	if !isNew {
		return
	}
	if c.state.HasRules(replicated.RulesOfFormat5) && c.hasLegacyRules() {
		c.legacyQuizzes.RecordObservedStep(visits.Step)
	}
	for i := range visits.Changes {
		if change := &visits.Changes[i]; change.IsEnd {
			if student, isMember := c.members.FindMember(change.User); isMember {
				c.register.EndVisit(student, recorderIndex, change)
				c.hands.SuspectAbsence(student)
			}
		} else if student, isAdmitted := c.admitMember(change.User, change.Name, link.RoleStudent); isAdmitted {
			c.register.StartVisit(student, recorderIndex, change, visits.IsWHEP)
		} else if c.state.HasRules(replicated.RulesOfFormat8) {
			c.register.RecordOmittedVisit(change.Time, visits.Through)
		}
	}
	c.hands.LowerAbsentHands(previous, visits.Through, c.register)
}

func (c *classState) getReportSource() report.Source {
	return report.Source{
		State: c.state, Members: c.members, Register: c.register, Quizzes: c.quizzes, LegacySheets: &c.legacyQuizzes.Sheets,
		Questions: c.questions,
	}
}

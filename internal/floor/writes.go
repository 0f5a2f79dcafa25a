package floor

import (
	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/floor/fence"
)

// This file applies a gateway's writes to a class by the rules of package fence.

// applyFencedWrite is DecideWrite for the write with key. The result has an Answer if the write was executed, now or earlier.
func (c *classState) applyFencedWrite(key Key, after *fence.Fence, target fence.Target, execute func() class.Refusal) Result {
	index, conditions := c.version.ChangedIndex, c.shard.conditions
	write := fence.Write{Token: key.Session, Fence: after, Target: target}
	stale := Result{Key: key, Fence: fence.New(index, conditions)}
	switch {
	case c.writes.CanDecide(index, write):
	case after.Index == 0 || target == fence.ClassTarget:
		return stale
	default:
		return Result{Key: key, IsOutcomeUnknown: true}
	}
	switch record := c.writes.DecideWrite(index, conditions, write, execute); {
	case record.Target != 0:
		return Result{Key: key, Answer: &Answer{class.Answer{Outcome: class.OutcomeAccepted}}}
	case record.Refusal != 0:
		return Result{Key: key, Answer: &Answer{newRefusal(record.Refusal)}}
	default:
		return stale
	}
}

// NeedsFence reports whether a gateway's request of kind is a write that a late copy must not repeat.
func NeedsFence(kind class.RequestKind) bool {
	return kind.IsExclusion() || kind == class.RequestEnd || kind == class.RequestDeleteAttendance || kind == class.RequestAcceptLateAnswers
}

// applyFencedCommand applies a gateway's command for which NeedsFence is true.
func (c *classState) applyFencedCommand(call *routedCommand, output Output) {
	command, target := &call.Command, fence.ClassTarget
	if command.Request.Kind.IsExclusion() {
		target = fence.GetUserTarget(command.Request.User)
	} else if command.Request.Kind == class.RequestAcceptLateAnswers {
		target = fence.GetAnswerTarget(command.Request.QuizID, command.Request.User)
	}
	output.SendResult(call.Origin, c.applyFencedWrite(command.GetKey(), command.Fence, target, func() class.Refusal {
		switch kind := command.Request.Kind; {
		case kind.IsExclusion():
			return c.applyNodeExclusion(command, output).Refusal
		case kind == class.RequestDeleteAttendance:
			return c.deleteContent(command, output).Refusal
		case kind == class.RequestAcceptLateAnswers:
			return c.acceptLateAnswers(command, output)
		case c.hasNewerTeacher(command.Actor.Session) && !c.head.Ended:
			return class.RefusalForbidden
		case c.isEndOutdated(command) && !c.head.Ended:
			return class.RefusalInvalid
		}
		c.applyNodeRequest(command, output)
		return 0
	}))
}

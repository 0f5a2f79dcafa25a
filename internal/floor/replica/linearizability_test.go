package replica

import (
	"maps"
	"math"
	"slices"
	"time"

	"github.com/anishathalye/porcupine"

	"zuhra.academy/classroom/internal/class"
)

// modelInput is one request in a history. ordinal counts the earlier requests of its author.
type modelInput struct {
	request         *class.Request
	user            class.UserID
	author, ordinal int
}

type modelSlot struct {
	user              class.UserID
	invitation, grant class.EventIndex
	// release is the event that freed the slot.
	release class.EventIndex
}

// stageModel is the sequential specification of a class's events. It shares no code with package floor.
type stageModel struct {
	index class.EventIndex
	slots [class.StudentSlotCount]modelSlot
	// counts holds the number of requests of each author, which take effect in the author's order.
	counts [16]int
}

// applyRequest returns the refusal of a person's request, or 0 after it has changed the model.
func (m *stageModel) applyRequest(input modelInput) class.Refusal {
	findSlot := func(user class.UserID) int {
		return slices.IndexFunc(m.slots[:], func(slot modelSlot) bool { return slot.user == user })
	}
	switch request := input.request; request.Kind {
	case class.RequestInvite:
		if findSlot(request.User) >= 0 {
			return class.RefusalAlreadyOnStage
		}
		if findSlot("") < 0 {
			return class.RefusalStageFull
		}
		chosen := findSlot("")
		for index, slot := range m.slots {
			if slot.user == "" && slot.release < m.slots[chosen].release {
				chosen = index
			}
		}
		m.slots[chosen] = modelSlot{user: request.User, invitation: m.index + 1}
	case class.RequestAccept:
		slot := findSlot(input.user)
		if slot < 0 || m.slots[slot].invitation != request.Fence {
			return class.RefusalNotOnStage
		}
		if m.slots[slot].grant != 0 {
			return class.RefusalAlreadyOnStage
		}
		m.slots[slot].grant = m.index + 1
	case class.RequestDemote:
		if findSlot(request.User) < 0 {
			return class.RefusalNotOnStage
		}
		m.slots[findSlot(request.User)] = modelSlot{release: m.index + 1}
	default:
	}
	m.index++
	return 0
}

func stepStageModel(state, input, output any) (bool, any) {
	model, call, answer := state.(stageModel), input.(modelInput), output.(*class.Answer)
	if call.request.Kind == class.RequestRelease {
		if slot := &model.slots[call.request.Slot-1]; max(slot.invitation, slot.grant) == call.request.Fence {
			*slot = modelSlot{release: model.index + 1}
			model.index++
		}
		return true, model
	}
	if model.counts[call.author] != call.ordinal {
		return false, state
	}
	model.counts[call.author]++
	refusal := model.applyRequest(call)
	return answer.Refusal == refusal && (refusal != 0 || answer.Index == model.index), model
}

// stepHandModel specifies the queue of hands.
func stepHandModel(state, input, output any) (bool, any) {
	queue, call, answer := state.([]class.UserID), input.(modelInput), output.(*class.Answer)
	switch {
	case call.request.Kind == class.RequestListHands:
		return slices.EqualFunc(queue, answer.Hands, func(user class.UserID, hand class.Hand) bool { return user == hand.User }), queue
	case call.request.Kind == class.RequestLowerHand:
		queue = slices.DeleteFunc(slices.Clone(queue), func(user class.UserID) bool { return user == call.user })
	case !slices.Contains(queue, call.user):
		queue = append(slices.Clone(queue), call.user)
	}
	return answer.Outcome == class.OutcomeAccepted, queue
}

// appendOperations omits requests that were refused outside the log. The model thus fails if one took effect.
func appendOperations(history []porcupine.Operation, author int, user class.UserID, requests []*trackedRequest) []porcupine.Operation {
	ordinal := 0
	for _, tracked := range requests {
		if tracked.answer.Refusal.IsLocal() {
			continue
		}
		operation := porcupine.Operation{
			ClientId: author, Input: modelInput{request: &tracked.request, user: user, author: author, ordinal: ordinal},
			Output: &tracked.answer, Call: int64(tracked.submitted), Return: math.MaxInt64,
		}
		if tracked.isCompleted {
			operation.Return = int64(tracked.submitted + tracked.latency)
		}
		history = append(history, operation)
		ordinal++
	}
	return history
}

func (s *faultSchedule) requireLinearizableHistory() {
	var stageHistory, handHistory []porcupine.Operation
	for author, p := range s.people {
		if p == s.observer || slices.Contains(s.raisers, p) {
			handHistory = appendOperations(handHistory, author, p.identity.User, p.requests)
		} else {
			stageHistory = appendOperations(stageHistory, author, p.identity.User, p.requests)
		}
	}
	stageHistory = appendOperations(stageHistory, len(s.people), "", s.releases)
	results := map[string]porcupine.CheckResult{
		"stage": porcupine.CheckOperationsTimeout(porcupine.Model{Init: func() any {
			return stageModel{index: 1}
		}, Step: stepStageModel}, stageHistory, time.Minute),
		"hands": porcupine.CheckOperationsTimeout(porcupine.Model{
			Init: func() any { return []class.UserID{} }, Step: stepHandModel,
			Equal: func(a, b any) bool { return slices.Equal(a.([]class.UserID), b.([]class.UserID)) },
		}, handHistory, time.Minute),
	}
	for _, name := range slices.Sorted(maps.Keys(results)) {
		if results[name] != porcupine.Ok {
			s.t.Fatalf("safety: linearizability of the %s history is %s", name, results[name])
		}
	}
}

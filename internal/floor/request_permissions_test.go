package floor

import (
	"math"
	"slices"
	"testing"

	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/link"
)

func TestEveryRoleMakesOnlyItsRequests(t *testing.T) {
	moderation := []class.RequestKind{
		class.RequestInvite, class.RequestDemote, class.RequestListHands, class.RequestLowerAllHands, class.RequestRemove,
		class.RequestBan, class.RequestUnban, class.RequestFindStudents, class.RequestListBans, class.RequestReadQuiz,
		class.RequestCloseQuiz, class.RequestCancelQuiz, class.RequestListQuestions, class.RequestPublishQuestion,
		class.RequestHideQuestion, class.RequestDismissQuestion, class.RequestDismissQuestions, class.RequestListQuestionGroups,
		class.RequestClaimQuestions, class.RequestPauseQuestions, class.RequestResumeQuestions, class.RequestAnnounce,
		class.RequestReplyToQuestion, class.RequestReplyToGroup, class.RequestPublishGroup, class.RequestDismissGroup,
		class.RequestShortlistGroup,
	}
	expected := map[link.Role][]class.RequestKind{
		link.RoleStudent: {
			class.RequestRaiseHand, class.RequestLowerHand, class.RequestAccept, class.RequestLeave, class.RequestAnswerQuiz,
			class.RequestAskQuestion, class.RequestReadHand, class.RequestListOwnQuestions, class.RequestCloseSession,
			class.RequestReadQuiz,
		},
		link.RoleTablet:    {class.RequestBoard, class.RequestCloseSession, class.RequestCheckSession},
		link.RoleModerator: moderation,
		link.RoleTeacher: slices.Concat(moderation,
			[]class.RequestKind{class.RequestBoard, class.RequestStart, class.RequestCloseSession, class.RequestOpenQuiz}),
		link.RoleNode: {
			class.RequestRelease, class.RequestEnd, class.RequestMute, class.RequestRevealQuiz, class.RequestSchedule,
			class.RequestAcceptLateAnswers,
			class.RequestReadLifecycle, class.RequestRecordAttendance, class.RequestReadAttendance, class.RequestDeleteAttendance,
			class.RequestStart, class.RequestRemove, class.RequestBan, class.RequestUnban, class.RequestCloseQuiz, class.RequestListBans,
		},
	}
	for role, kinds := range expected {
		for number := range math.MaxUint8 + 1 {
			kind := class.RequestKind(number)
			if actual := isPermitted(role, kind); actual != slices.Contains(kinds, kind) {
				t.Errorf("isPermitted(%d, %d) = %t, expected the opposite", role, kind, actual)
			}
		}
	}
}

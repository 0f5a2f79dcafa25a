package view

import (
	"slices"

	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/link"
	"zuhra.academy/classroom/internal/participant"
	"zuhra.academy/classroom/internal/wire"
)

// The browser library's names of enumerated values, so that their numbers are defined only in Go.
var (
	RoleNames = []string{
		link.RoleStudent: "student", link.RoleTeacher: "teacher", link.RoleModerator: "moderator", link.RoleTablet: "tablet",
	}
	EndReasonNames = []string{
		0:                        "classEnded",
		wire.DismissalReplaced:   "replaced",
		wire.DismissalRemoved:    "removed",
		wire.DismissalBanned:     "banned",
		wire.DismissalRolledBack: "rolledBack",
		wire.DismissalRevoked:    "revoked",
	}
	PhaseNames = []string{
		participant.PhaseConnecting: "connecting",
		participant.PhaseAudience:   "audience",
		participant.PhaseInvited:    "invited",
		participant.PhaseOnStage:    "onStage",
		participant.PhaseReturning:  "returning",
		participant.PhaseEnded:      "ended",
	}
	RequestNames = []string{
		class.RequestRaiseHand:     "raiseHand",
		class.RequestLowerHand:     "lowerHand",
		class.RequestInvite:        "invite",
		class.RequestLeave:         "leave",
		class.RequestDemote:        "demote",
		class.RequestBoard:         "board",
		class.RequestListHands:     "listHands",
		class.RequestLowerAllHands: "lowerAllHands",
		class.RequestRemove:        "remove",
		class.RequestBan:           "ban",
		class.RequestUnban:         "unban",

		class.RequestOpenQuiz:         "openQuiz",
		class.RequestCloseQuiz:        "closeQuiz",
		class.RequestAnswerQuiz:       "answerQuiz",
		class.RequestReadQuiz:         "readQuiz",
		class.RequestAskQuestion:      "askQuestion",
		class.RequestListQuestions:    "listQuestions",
		class.RequestPublishQuestion:  "publishQuestion",
		class.RequestHideQuestion:     "hideQuestion",
		class.RequestDismissQuestion:  "dismissQuestion",
		class.RequestDismissQuestions: "dismissQuestions",
		class.RequestCancelQuiz:       "cancelQuiz",

		class.RequestListQuestionGroups: "listQuestionGroups",
		class.RequestListOwnQuestions:   "listOwnQuestions",
		class.RequestClaimQuestions:     "claimQuestions",
		class.RequestPauseQuestions:     "pauseQuestions",
		class.RequestResumeQuestions:    "resumeQuestions",
		class.RequestAnnounce:           "announce",
		class.RequestReplyToQuestion:    "replyToQuestion",
		class.RequestReplyToGroup:       "replyToGroup",
		class.RequestPublishGroup:       "publishGroup",
		class.RequestDismissGroup:       "dismissGroup",
		class.RequestShortlistGroup:     "shortlistGroup",

		class.RequestStart:        "startClass",
		class.RequestReadHand:     "readHand",
		class.RequestFindStudents: "findStudents",
		class.RequestListBans:     "listBans",
		class.RequestCloseSession: "closeSession",
		class.RequestCheckSession: "checkSession",
	}
	BoardOperationNames = []string{
		class.BoardDraw:       "draw",
		class.BoardErase:      "erase",
		class.BoardUndo:       "undo",
		class.BoardClear:      "clear",
		class.BoardShowPage:   "showPage",
		class.BoardDeletePage: "deletePage",
		class.BoardShowGrid:   "showGrid",
		class.BoardHideGrid:   "hideGrid",
		class.BoardPoint:      "point",
	}
	OutcomeNames = []string{
		class.OutcomeAccepted: "accepted",
		class.OutcomePending:  "pending",
		class.OutcomeRefused:  "refused",
	}
	RefusalNames = []string{
		class.RefusalForbidden:      "forbidden",
		class.RefusalInvalid:        "invalid",
		class.RefusalStageFull:      "stageFull",
		class.RefusalAlreadyOnStage: "alreadyOnStage",
		class.RefusalNotOnStage:     "notOnStage",
		class.RefusalNoQuorum:       "noQuorum",
		class.RefusalClassEnded:     "classEnded",
		class.RefusalRateLimited:    "rateLimited",
		class.RefusalBoardFull:      "boardFull",
		class.RefusalStorageFull:    "storageFull",

		class.RefusalQuizInProgress:   "quizInProgress",
		class.RefusalClassFull:        "classFull",
		class.RefusalAlreadyAnswered:  "alreadyAnswered",
		class.RefusalTooManyQuestions: "tooManyQuestions",
		class.RefusalLimitReached:     "limitReached",
		class.RefusalQuestionsPaused:  "questionsPaused",
		class.RefusalQuestionTaken:    "questionTaken",
		class.RefusalPageTaken:        "pageTaken",
		class.RefusalPageNotShown:     "pageNotShown",
	}
	LinkQualityNames   = []string{class.LinkUnknown: "unknown", class.LinkGood: "good", class.LinkFair: "fair", class.LinkPoor: "poor"}
	QuestionViewNames  = []string{class.ViewAll: "all", class.ViewBatch: "batch", class.ViewShortlist: "shortlist"}
	QuestionOrderNames = []string{class.OrderMostAsked: "mostAsked", class.OrderOldest: "oldest", class.OrderNewest: "newest"}
)

// FindValue returns the value with the name, or 0, which fails validation.
func FindValue[T ~uint8](names []string, name string) T { return T(max(slices.Index(names, name), 0)) }

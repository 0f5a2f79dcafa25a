package report

import (
	"zuhra.academy/classroom/internal/floor/attendance"
	"zuhra.academy/classroom/internal/floor/legacy"
	"zuhra.academy/classroom/internal/floor/questions"
	"zuhra.academy/classroom/internal/floor/quizzes"
	"zuhra.academy/classroom/internal/floor/replicated"
	"zuhra.academy/classroom/internal/floor/roster"
)

// Source is the components of a class from which its report is made.
type Source struct {
	State     *replicated.Class
	Members   *roster.Roster
	Register  *attendance.Register
	Quizzes   *quizzes.Book
	Questions *questions.List
	// LegacySheets has the unverified answers of the formats before 10, which the report lists as late.
	LegacySheets *roster.Column[legacy.Sheet]
}

// GetPageCount returns the number of pages, which is at least 1.
func (s Source) GetPageCount() int { return len(s.Register.GetRows())/PageLength + 1 }

// EncodePage returns an encoded Page, or nil if there is none with pageIndex.
func (s Source) EncodePage(pageIndex int) []byte {
	if pageIndex >= s.GetPageCount() {
		return nil
	}
	finished, taught := s.Quizzes.ListFinishedQuizzes(), s.Register.ListTaughtPeriods()
	page := Page{
		PageCount: uint32(s.GetPageCount()), IsEndUnstamped: s.State.Head.Ended && !s.State.Final.Ended,
		DatedPeriods: s.Register.GetDatedPeriods(),
	}
	if pageIndex == 0 {
		page.Quizzes, page.Gaps, page.Outages = finished, s.Register.ListGaps(), s.Register.ListOutages()
	}
	rows := s.Register.GetRows()[pageIndex*PageLength:]
	live, newestThrough := s.Register.ListLivePeriods(), s.Register.GetNewestThrough()
	page.Students = make([]StudentRecord, min(len(rows), PageLength))
	for index := range page.Students {
		member := rows[index]
		person, times := s.Members.GetPerson(member), s.Register.SummarizeVisits(member, taught)
		choices, lateChoices := s.Quizzes.ListChoices(member, len(finished))
		page.Students[index] = StudentRecord{
			User: person.User, Name: person.Name, JoinedAt: times.JoinedAt, LeftAt: times.LeftAt, Attended: times.Attended,
			Choices: choices, QuestionCount: s.Questions.GetAuthor(member).AskedCount,
		}
		for quizIndex, choice := range lateChoices {
			if choice != 0 {
				page.LateAnswers = append(page.LateAnswers, LateAnswer{User: person.User, QuizID: finished[quizIndex].ID, Choice: choice})
			}
		}
		sheet := s.LegacySheets.Get(member)
		for _, id := range sheet.UnverifiedQuizzes {
			answer := LateAnswer{User: person.User, QuizID: id, Choice: sheet.FindUnverifiedChoice(id)}
			page.LateAnswers = append(page.LateAnswers, answer)
		}
		if uncertain := s.Register.MeasureUncertainTime(member, live, newestThrough); uncertain > 0 {
			page.UncertainTimes = append(page.UncertainTimes, UncertainTime{User: person.User, Duration: uncertain})
		}
	}
	return replicated.Encode(&page)
}

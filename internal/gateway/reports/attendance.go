package reports

import (
	"cmp"
	"context"
	"io"
	"mime"
	"net/http"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"zuhra.academy/classroom/internal/api"
	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/floor"
	"zuhra.academy/classroom/internal/floor/availability"
	"zuhra.academy/classroom/internal/floor/directory"
	"zuhra.academy/classroom/internal/floor/report"
	"zuhra.academy/classroom/internal/gateway/httpapi"
	"zuhra.academy/classroom/internal/gateway/redaction"
	"zuhra.academy/classroom/internal/gateway/store"
	"zuhra.academy/classroom/internal/timeline"
)

const (
	// maxPageReadCount pages are read at a time, which is about 2 MB.
	maxPageReadCount = 32
	// AttendanceTimeout covers the 1,000 pages of the largest class at a round trip of 300 ms.
	AttendanceTimeout = 30 * time.Second
	// A read right after the end of a class waits this often and this long for the end's stamp, which a class
	// without a core never gets.
	endStampAttemptCount = 5
	endStampInterval     = 200 * time.Millisecond
)

var csvSeparators = map[string]rune{"": ',', "comma": ',', "semicolon": ';'}

// csvReply is a reply that is sent as a file to save, not as JSON.
type csvReply struct {
	// The file's name consists of the name and the date of described, and suffix.
	described api.Class
	suffix    string
	writeCSV  func(output io.Writer, separator rune) error
	separator rune
}

// WriteReply implements httpapi.FileWriter.
func (r csvReply) WriteReply(w http.ResponseWriter) {
	name := r.described.Name
	if start := r.described.GetPlannedStart(); start.Unix() != 0 {
		name += " " + start.Format(time.DateOnly)
	}
	w.Header().Set("Content-Type", "text/csv; charset=utf-8")
	w.Header().Set(
		"Content-Disposition",
		mime.FormatMediaType("attachment", map[string]string{"filename": name + r.suffix + ".csv"}),
	)
	// Writing fails only if the client has gone.
	_ = r.writeCSV(w, r.separator)
}

func parseSeparator(request *http.Request) (rune, error) {
	name := request.URL.Query().Get("separator")
	separator, isKnown := csvSeparators[name]
	if !isKnown {
		return 0, httpapi.NewError(http.StatusBadRequest, api.CodeInvalidRequest,
			`parameter "separator" is %q, expected "comma" or "semicolon"`,
			name)
	}
	return separator, nil
}

// GetAttendanceCSV returns the attendance report as a CSV file.
func (s *Service) GetAttendanceCSV(ctx context.Context, request *http.Request) (any, error) {
	separator, err := parseSeparator(request)
	if err != nil {
		return nil, err
	}
	report, err := s.readAttendance(ctx, request)
	if err != nil {
		return nil, err
	}
	return csvReply{described: report.Class, writeCSV: report.WriteCSV, separator: separator}, nil
}

// GetAttendance returns the attendance report of a class.
func (s *Service) GetAttendance(ctx context.Context, request *http.Request) (any, error) {
	return s.readAttendance(ctx, request)
}

func (s *Service) readAttendance(ctx context.Context, request *http.Request) (*api.Attendance, error) {
	record, err := s.store.FindReportedClass(ctx, request)
	if err != nil {
		return nil, err
	}
	return s.readClassAttendance(ctx, record)
}

// readMergedPages returns the first page of a report with the students of all pages.
func (s *Service) readMergedPages(ctx context.Context, record directory.ClassRecord) (report.Page, error) {
	page, err := s.readAttendancePage(ctx, record, 0)
	for attempt := 1; err == nil && page.IsEndUnstamped && attempt < endStampAttemptCount; attempt++ {
		time.Sleep(endStampInterval)
		page, err = s.readAttendancePage(ctx, record, 0)
	}
	if err == nil {
		err = s.appendLaterPages(ctx, record, &page)
	}
	return page, err
}

func (s *Service) readClassAttendance(ctx context.Context, record directory.ClassRecord) (*api.Attendance, error) {
	page, err := s.readMergedPages(ctx, record)
	if err != nil {
		return nil, err
	}
	if !record.MayHaveRun() {
		page.Gaps = nil
	}
	report := newAttendance(record, &page)
	if record.Schedule.IsRecorded {
		s.recordings.AddReplaySeconds(ctx, report, record.Recording.HiddenUsers)
	}
	return report, nil
}

// appendLaterPages adds the students of all other pages to the first page, merged.
func (s *Service) appendLaterPages(ctx context.Context, record directory.ClassRecord, merged *report.Page) error {
	pages := make([]report.Page, merged.PageCount)
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(maxPageReadCount)
	for index := uint32(1); index < merged.PageCount; index++ {
		group.Go(func() (err error) {
			if err = ctx.Err(); err != nil {
				return httpapi.NewUnavailableError(err)
			}
			pages[index], err = s.readAttendancePage(ctx, record, index)
			return err
		})
	}
	err := group.Wait()
	for _, page := range pages {
		merged.Students = append(merged.Students, page.Students...)
		merged.LateAnswers = append(merged.LateAnswers, page.LateAnswers...)
		merged.UncertainTimes = append(merged.UncertainTimes, page.UncertainTimes...)
	}
	return err
}

func newAttendance(record directory.ClassRecord, merged *report.Page) *api.Attendance {
	quizzes, gaps, students := merged.Quizzes, merged.Gaps, merged.Students
	lateQuizzes, lateTexts := make(map[class.UserID][]class.EventIndex), make(map[class.UserID][]string)
	for _, answer := range merged.LateAnswers {
		lateQuizzes[answer.User] = append(lateQuizzes[answer.User], answer.QuizID)
		lateTexts[answer.User] = append(lateTexts[answer.User], answer.Choice.FormatText())
	}
	uncertainSeconds := make(map[class.UserID]int)
	for _, uncertain := range merged.UncertainTimes {
		uncertainSeconds[uncertain.User] = int(uncertain.Duration.Round(time.Second).Seconds())
	}
	report := &api.Attendance{
		Class: store.ConvertRecord(record), HasEnded: record.Ended,
		Quizzes: make([]api.QuizSummary, len(quizzes)), Students: make([]api.StudentAttendance, len(students)),
	}
	for index := range quizzes {
		report.Quizzes[index] = summarizeQuiz(&quizzes[index])
	}
	getWallTime := func(classTime timeline.ClassTime) time.Time {
		// A class that a rollback has dropped from the directory has no time of creation, from which class times count.
		if classTime == 0 || record.Route.StartUnixSeconds == 0 {
			return time.Time{}
		}
		return time.Unix(int64(record.Route.StartUnixSeconds), 0).Add(classTime.Sub(timeline.ClassOrigin)).Round(time.Second).UTC()
	}
	for _, gap := range gaps {
		start, end := getWallTime(gap.Start), getWallTime(gap.End)
		// An outage of at most ReportInterval is no gap, so neither is such a remainder of one.
		if dormant := record.GetDormantDuration(start, end); dormant == 0 || end.Sub(start)-dormant > availability.ReportInterval {
			report.Gaps = append(report.Gaps, api.AttendanceGap{Start: start, End: record.LimitGapEnd(start, end)})
		}
	}
	if record.MayPrecedeAttendance() && !merged.HasVisits() {
		report.Gaps = []api.AttendanceGap{{}}
	}
	report.IsIncomplete = len(report.Gaps) > 0
	for index, student := range students {
		row := api.StudentAttendance{
			User:             student.User,
			Name:             student.Name,
			FirstJoined:      getWallTime(student.JoinedAt),
			LastSeen:         getWallTime(student.LeftAt),
			AttendedSeconds:  int(student.Attended.Round(time.Second).Seconds()),
			Answers:          make([]int, len(quizzes)),
			QuestionCount:    int(student.QuestionCount),
			LateQuizzes:      lateQuizzes[student.User],
			LateTexts:        lateTexts[student.User],
			UncertainSeconds: uncertainSeconds[student.User],
		}
		scoreStudent(&row, student.Choices, quizzes)
		report.Students[index] = row
	}
	rankStudents(report.Students)
	slices.SortFunc(report.Students, func(a, b api.StudentAttendance) int { return cmp.Compare(a.User, b.User) })
	return report
}

func (s *Service) readAttendancePage(
	ctx context.Context,
	record directory.ClassRecord,
	pageIndex uint32,
) (page report.Page, err error) {
	data, isErased, err := s.store.ReadStudentFile(ctx, record, floor.FirstAttendanceFile+floor.FileID(pageIndex), "the attendance")
	if err == nil {
		page, err = report.DecodePage(data, record.Route.StartUnixSeconds)
		redaction.RemoveRows(&page, isErased)
	}
	return page, err
}

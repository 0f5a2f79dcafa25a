package api

import (
	"cmp"
	"encoding/csv"
	"io"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"

	"zuhra.academy/classroom/internal/class"
)

// byteOrderMark makes Excel read a file as UTF-8.
const byteOrderMark = "\uFEFF"

// formulaStarts holds, by the file's separator, the pattern of what a spreadsheet evaluates at the start of a cell. A cell also
// starts after another separator or a line break within the text, if the file is opened with that separator. The file's own
// separator starts no cell, because the text is then quoted.
var formulaStarts = map[rune]*regexp.Regexp{',': compileFormulaStart(";"), ';': compileFormulaStart(",")}

// defaultFormulaStart applies to a separator that formulaStarts lacks.
var defaultFormulaStart = compileFormulaStart(",;")

func compileFormulaStart(otherSeparators string) *regexp.Regexp {
	return regexp.MustCompile(`(^|[` + otherSeparators + `\t\r\n])([\s\pZ"]*[=+\-@＝＋－＠])`)
}

// escapeCell inserts an apostrophe wherever a spreadsheet would otherwise not keep a user's text as text.
func escapeCell(text string, separator rune) string {
	if isConvertible(text) {
		text = "'" + text
	}
	return cmp.Or(formulaStarts[separator], defaultFormulaStart).ReplaceAllString(strings.ToValidUTF8(text, "\uFFFD"), "$1'$2")
}

// localizeNumber gives text a decimal comma in a file with semicolons, whose reader takes a point for a thousands separator.
func localizeNumber(text string, separator rune) string {
	if separator == ';' {
		return strings.Replace(text, ".", ",", 1)
	}
	return text
}

func (q *QuizSummary) describeCorrectAnswer() string {
	switch {
	case q.IsPoll():
		return "poll"
	case q.Correct > 0:
		return "correct: " + class.Choice(q.Correct).FormatText()
	default:
		return "correct: " + strings.TrimSuffix(q.CorrectText+" ± "+q.Tolerance, " ± ")
	}
}

func formatTime(instant time.Time) string {
	if instant.IsZero() {
		return ""
	}
	return instant.UTC().Format(time.DateTime)
}

// getAttendedHeader carries the warning about gaps, because a row of its own would break the table.
func (a *Attendance) getAttendedHeader() string {
	if len(a.Gaps) == 0 {
		return "Seconds attended"
	}
	if a.Gaps[0].End.IsZero() {
		return "Seconds attended (UNVERIFIED: visits may be missing)"
	}
	periods := make([]string, len(a.Gaps))
	for index, gap := range a.Gaps {
		periods[index] = "from " + formatTime(gap.Start) + " to " + formatTime(gap.End)
	}
	return "Seconds attended (UNVERIFIED: visits may be missing " + strings.Join(periods, " and ") + " UTC)"
}

// describeLateAnswer returns the cell of a late answer to the quiz id, or "" if there is none.
func (s *StudentAttendance) describeLateAnswer(id class.EventIndex) string {
	switch index := slices.Index(s.LateQuizzes, id); {
	case index < 0:
		return ""
	case index < len(s.LateTexts) && s.LateTexts[index] != "":
		return "LATE: " + s.LateTexts[index]
	default:
		return "LATE"
	}
}

// WriteCSV writes a header and one row for each student, as RFC 4180 with separator and a byte order mark.
func (a *Attendance) WriteCSV(output io.Writer, separator rune) error {
	header := []string{
		"User",
		"Name",
		"First joined (UTC)",
		"Last seen (UTC)",
		a.getAttendedHeader(),
		"Questions asked",
		"Score",
		"Quizzes",
	}
	for index, quiz := range a.Quizzes {
		text := strings.Join(strings.Fields(quiz.Text), " ")
		header = append(header, escapeCell("Quiz "+strconv.Itoa(index+1)+" ("+quiz.describeCorrectAnswer()+"): "+text, separator))
	}
	if a.IsReplayIncomplete {
		header = append(header, "Seconds replayed (INCOMPLETE: a recorder has not answered)")
	} else if a.Class.IsRecorded {
		header = append(header, "Seconds replayed")
	}
	// While each quiz has one mark and no penalty, the marks equal the score.
	hasMarks := slices.ContainsFunc(a.Quizzes, func(quiz QuizSummary) bool {
		return quiz.Penalty != 0 || quiz.Marks != 0 && quiz.Marks != 1
	})
	if hasMarks {
		header = append(header, "Marks", "Rank")
	}
	hasUncertainTime := slices.ContainsFunc(a.Students, func(student StudentAttendance) bool { return student.UncertainSeconds > 0 })
	if hasUncertainTime {
		header = append(header, "Seconds uncertain")
	}
	rows, quizCount := [][]string{header}, a.CountScoredQuizzes()
	for _, student := range a.Students {
		row := []string{
			escapeCell(string(student.User), separator),
			escapeCell(student.Name, separator),
			formatTime(student.FirstJoined),
			formatTime(student.LastSeen),
			strconv.Itoa(student.AttendedSeconds),
			strconv.Itoa(student.QuestionCount),
			strconv.Itoa(student.Score),
			strconv.Itoa(quizCount),
		}
		for index := range student.Answers {
			cell := student.GetAnswerText(index)
			if index < len(a.Quizzes) {
				cell = cmp.Or(student.describeLateAnswer(a.Quizzes[index].ID), cell)
			}
			row = append(row, localizeNumber(cell, separator))
		}
		if a.Class.IsRecorded {
			row = append(row, strconv.Itoa(student.ReplaySeconds))
		}
		if hasMarks && student.Rank == 0 {
			row = append(row, "", "")
		} else if hasMarks {
			row = append(row, localizeNumber(strconv.FormatFloat(student.Marks, 'f', -1, 64), separator), strconv.Itoa(student.Rank))
		}
		if hasUncertainTime {
			row = append(row, strconv.Itoa(student.UncertainSeconds))
		}
		rows = append(rows, row)
	}
	return writeRows(output, rows, separator)
}

func writeRows(output io.Writer, rows [][]string, separator rune) error {
	if _, err := io.WriteString(output, byteOrderMark); err != nil {
		return err
	}
	writer := csv.NewWriter(output)
	writer.Comma, writer.UseCRLF = separator, true
	return writer.WriteAll(rows)
}

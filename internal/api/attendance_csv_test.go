package api

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"zuhra.academy/classroom/internal/harness/knownbug"
)

func TestCellsStayText(t *testing.T) {
	for text, expected := range map[string]string{
		"زهرة رحيمي": "زهرة رحيمي", "Анна-Мария": "Анна-Мария", "u1@academy.example": "u1@academy.example", "48151623": "48151623",
		"=1+1": "'=1+1", "+998901234567": "'+998901234567", "-x": "'-x", "@SUM(A1)": "'@SUM(A1)", "＝1+1": "'＝1+1",
		" =1+1": "' =1+1", "\t=1+1": "'\t=1+1", "\u00a0=1": "'\u00a0=1", `"=1"`: `'"=1"`,
		"a;=1+1": "a;'=1+1", "roots are 2, -3": "roots are 2, -3", "a\n=1": "a\n'=1", "a;=1;-2": "a;'=1;'-2",
		"007": "'007", "12345678901234567": "'12345678901234567", "1/2": "'1/2", "12E3": "'12E3", "a\xff": "a\uFFFD",
	} {
		if escaped := escapeCell(text, ','); escaped != expected {
			t.Errorf("escapeCell(%q) = %q, expected %q", text, escaped, expected)
		}
	}
}

func TestOnlyTheOtherSeparatorStartsACell(t *testing.T) {
	for separator, expected := range map[rune]string{',': "a, @b;' @c", ';': "a,' @b; @c", '\t': "a,' @b;' @c"} {
		if escaped := escapeCell("a, @b; @c", separator); escaped != expected {
			t.Errorf("escapeCell with the separator %q = %q, expected %q", separator, escaped, expected)
		}
	}
}

func TestFileWithSemicolonsKeepsAListOfNumbers(t *testing.T) {
	const text = "roots are 2, -3"
	var err error
	if escaped := escapeCell(text, ';'); escaped != text {
		err = fmt.Errorf("escapeCell(%q) = %q", text, escaped)
	}
	knownbug.ExpectFailure(t, "K127", err)
}

func TestWriteCSV(t *testing.T) {
	joined := time.Date(2027, 1, 6, 16, 0, 5, 0, time.FixedZone("", 5*3600))
	report := Attendance{
		Quizzes: []QuizSummary{{Text: "Which is\nlarger; =x?", Correct: 2}, {Text: "单位", Correct: 6}},
		Students: []StudentAttendance{
			{
				User: "u1", Name: `Zuhra "Z", Rahimi`, FirstJoined: joined, LastSeen: joined.Add(time.Hour), AttendedSeconds: 3500,
				Answers: []int{2, 0}, Score: 1, QuestionCount: 3,
			},
			{User: "=u2", Name: "=cmd|' /c x'!A1", Answers: []int{1, 6}, Score: 1},
		},
	}
	var output strings.Builder
	if err := report.WriteCSV(&output, ','); err != nil {
		t.Fatal(err)
	}
	expected := "\xEF\xBB\xBFUser,Name,First joined (UTC),Last seen (UTC),Seconds attended,Questions asked,Score,Quizzes," +
		"Quiz 1 (correct: B): Which is larger;' =x?,Quiz 2 (correct: F): 单位\r\n" +
		`u1,"Zuhra ""Z"", Rahimi",2027-01-06 11:00:05,2027-01-06 12:00:05,3500,3,1,2,B,` + "\r\n" +
		"'=u2,'=cmd|' /c x'!A1,,,0,0,1,2,A,F\r\n"
	if output.String() != expected {
		t.Errorf("the file is\n%q, expected\n%q", output.String(), expected)
	}
}

package redaction

import (
	"slices"

	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/floor"
	"zuhra.academy/classroom/internal/floor/questions"
	"zuhra.academy/classroom/internal/floor/report"
)

// ListUsers returns the students whom the files of a class name. It can repeat one.
func ListUsers(readFile ReadFile) (users []class.UserID, err error) {
	err = scanUsers(readFile, 0, floor.ErasureCutoff{}, func(user class.UserID, _ bool) { users = append(users, user) })
	return users, err
}

// FindRow returns the attendance of user, or a zero record. startUnixSeconds is as in report.DecodePage.
func FindRow(user class.UserID, startUnixSeconds uint32, readFile ReadFile) (row report.StudentRecord, err error) {
	err = scanRows(readFile, startUnixSeconds, func(candidate report.StudentRecord) {
		if candidate.User == user {
			row = candidate
		}
	})
	return row, err
}

func scanRows(readFile ReadFile, startUnixSeconds uint32, visit func(report.StudentRecord)) error {
	for index, pageCount := uint32(0), uint32(1); index < pageCount; index++ {
		data, err := readFile(floor.FirstAttendanceFile + floor.FileID(index))
		if err != nil || data == nil {
			return err
		}
		page, err := report.DecodePage(data, startUnixSeconds)
		if err != nil {
			return err
		}
		for _, row := range page.Students {
			visit(row)
		}
		pageCount = page.PageCount
	}
	return nil
}

// scanUsers calls visit for each row, question and field of the board that names a student. isAfterCutoff is false for the board.
func scanUsers(
	readFile ReadFile, startUnixSeconds uint32, cutoff floor.ErasureCutoff, visit func(user class.UserID, isAfterCutoff bool),
) (err error) {
	decodeFile := func(file floor.FileID, decode func([]byte) error) {
		var data []byte
		if err == nil {
			data, err = readFile(file)
		}
		if err == nil && data != nil {
			err = decode(data)
		}
	}
	err = scanRows(readFile, startUnixSeconds, func(row report.StudentRecord) {
		hasAnswer := slices.ContainsFunc(row.Choices, func(choice class.Choice) bool { return choice != 0 })
		visit(row.User, hasAnswer || row.LeftAt > cutoff.VisitsThrough)
	})
	var export questions.Export
	decodeFile(floor.QuestionsFile, func(data []byte) error { return floor.DecodeBody(data, &export) })
	for _, question := range export.Questions {
		visit(question.User, !cutoff.IncludesQuestion(question.Question))
	}
	decodeFile(floor.BoardFile, func(data []byte) error {
		state, err := class.DecodeState(data)
		for _, user := range state.ListUsers() {
			visit(user, false)
		}
		return err
	})
	return err
}

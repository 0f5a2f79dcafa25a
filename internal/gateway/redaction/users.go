package redaction

import (
	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/floor"
	"zuhra.academy/classroom/internal/floor/questions"
	"zuhra.academy/classroom/internal/floor/report"
)

// ListUsers returns the students whom the files of a class name. It can repeat one.
func ListUsers(readFile ReadFile) (users []class.UserID, err error) {
	decodeFile := func(file floor.FileID, decode func([]byte) error) {
		var data []byte
		if err == nil {
			data, err = readFile(file)
		}
		if err == nil && data != nil {
			err = decode(data)
		}
	}
	for index, pageCount := uint32(0), uint32(1); index < pageCount; index++ {
		var page report.Page
		decodeFile(floor.FirstAttendanceFile+floor.FileID(index), func(data []byte) error { return floor.DecodeBody(data, &page) })
		for _, row := range page.Students {
			users = append(users, row.User)
		}
		pageCount = page.PageCount
	}
	var export questions.Export
	decodeFile(floor.QuestionsFile, func(data []byte) error { return floor.DecodeBody(data, &export) })
	for _, question := range export.Questions {
		users = append(users, question.User)
	}
	decodeFile(floor.BoardFile, func(data []byte) error {
		state, err := class.DecodeState(data)
		users = append(users, state.ListUsers()...)
		return err
	})
	return users, err
}

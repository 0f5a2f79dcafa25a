package api

import (
	"fmt"
	"testing"

	"zuhra.academy/classroom/internal/harness/knownbug"
)

func TestBooleansAndDatesStayText(t *testing.T) {
	for _, text := range []string{"TRUE", "false", "#N/A", "#DIV/0!", "March 3", "SEPT2", "3-Dec", "Dec-3", "May 5, 2010", "5 pm"} {
		if cell := escapeCell(text); cell != "'"+text {
			t.Errorf("cell = %q, expected an apostrophe before %q", cell, text)
		}
	}
	for _, text := range []string{"May", "April June", "True Smith", "Marat 3", "student 12", "Sam", "mayor7"} {
		if cell := escapeCell(text); cell != text {
			t.Errorf("cell = %q, expected %q", cell, text)
		}
	}
}

func TestBooleansAndDatesOfOtherLanguagesStayText(t *testing.T) {
	var err error
	for _, text := range []string{"WAHR", "3 марта"} {
		if cell := escapeCell(text); cell != "'"+text {
			err = fmt.Errorf("cell = %q, expected an apostrophe before it", cell)
		}
	}
	knownbug.ExpectFailure(t, "K42", err)
}

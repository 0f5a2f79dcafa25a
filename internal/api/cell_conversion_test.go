package api

import "testing"

func TestBooleansAndDatesStayText(t *testing.T) {
	for _, text := range []string{"TRUE", "false", "#N/A", "#DIV/0!", "March 3", "SEPT2", "3-Dec", "Dec-3", "May 5, 2010", "5 pm"} {
		if cell := escapeCell(text, ','); cell != "'"+text {
			t.Errorf("cell = %q, expected an apostrophe before %q", cell, text)
		}
	}
	for _, text := range []string{"May", "April June", "True Smith", "Marat 3", "student 12", "Sam", "mayor7"} {
		if cell := escapeCell(text, ','); cell != text {
			t.Errorf("cell = %q, expected %q", cell, text)
		}
	}
}

func TestBooleansAndDatesOfOtherLanguagesStayText(t *testing.T) {
	for _, text := range []string{
		"WAHR", "3 марта", "Ложь", "YANLIŞ", "3. März 2020", "3 авг. 2020 г.", "3 de marzo", "janv.-20", "3月5日", "١٢٣", "5 €",
		"1\u00a0000", "#ЗНАЧ!", "#NV", "5 zł",
	} {
		if cell := escapeCell(text, ','); cell != "'"+text {
			t.Errorf("cell = %q, expected an apostrophe before it", cell)
		}
	}
	for _, text := range []string{"Марта", "Vera", "Марат 3", "u1", "m3", "ученик 12", "李月", "de Vries 2"} {
		if cell := escapeCell(text, ','); cell != text {
			t.Errorf("cell = %q, expected %q", cell, text)
		}
	}
}

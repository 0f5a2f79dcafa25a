package api

import (
	_ "embed"
	"regexp"
	"strings"
	"sync"
)

//go:embed spreadsheet_words.txt
var spreadsheetWords string

var (
	// A spreadsheet converts numericText to a number, an amount, a date or a time. That preserves only a shortInteger.
	numericText  = regexp.MustCompile(`^[\s\pZ\p{Sc}(.,]*\p{Nd}[\p{Nd}\s\pZ\p{Sc}.,:/%eET+\-)'’٫٬٪]*$`)
	shortInteger = regexp.MustCompile(`^[1-9]\d{0,10}$`)
	// wordText includes the separator that can follow a month.
	wordText = regexp.MustCompile(`[\pL\pM]+\.?[-/,]?`)
	// dateParticles matches the words other than months that can accompany the digits of a date or a time.
	dateParticles = regexp.MustCompile(`(?i)[ap]\.? ?m\.?\s*$|\sde\s|\s?г\.|[年月日時时分秒년월일시분초]|上午|下午|午前|午後|오전|오후`)
	errorValue    = regexp.MustCompile(`^\s*#[\pL\pM\d/.¡¿]+[!?]?\s*$`)
)

// foldWord also equates Turkish's dotted and dotless i.
func foldWord(word string) string { return strings.ToLower(strings.ToUpper(word)) }

// loadSpreadsheetWords returns as affixes the months and currencies, which are converted only beside digits.
var loadSpreadsheetWords = sync.OnceValues(func() (booleans, affixes map[string]bool) {
	booleans, affixes = map[string]bool{}, map[string]bool{}
	for line := range strings.Lines(foldWord(spreadsheetWords)) {
		if columns := strings.Split(line, ";"); len(columns) == 3 {
			for _, word := range strings.Fields(columns[1]) {
				booleans[word] = true
			}
			for _, word := range strings.Fields(columns[2]) {
				affixes[word] = true
			}
		}
	}
	return booleans, affixes
})

// isConvertible reports whether a spreadsheet in one of the languages of spreadsheetWords can read text as another value.
func isConvertible(text string) bool {
	booleans, affixes := loadSpreadsheetWords()
	remainder := wordText.ReplaceAllStringFunc(text, func(word string) string {
		if affixes[foldWord(strings.TrimRight(word, ".-/,"))] {
			return " "
		}
		return word
	})
	return booleans[foldWord(strings.TrimSpace(text))] || errorValue.MatchString(text) ||
		numericText.MatchString(dateParticles.ReplaceAllString(remainder, " ")) && !shortInteger.MatchString(text)
}

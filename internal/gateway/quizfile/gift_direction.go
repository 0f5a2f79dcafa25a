package quizfile

import "regexp"

const (
	// directionMarks are Unicode's invisible controls of the writing direction, as the content of a character class.
	directionMarks = `\x{61c}\x{200e}\x{200f}\x{202a}-\x{202e}\x{2066}-\x{2069}`
	blankRun       = `[ \t` + directionMarks + `]*`
)

var (
	directionMarkPattern = regexp.MustCompile(`[` + directionMarks + `]`)
	// syntaxPatterns match the syntax that the parser finds by its position: the start of a line, a format, a weight, and braces.
	syntaxPatterns = []*regexp.Regexp{
		regexp.MustCompile(`(?im)(^|\v)` + blankRun + `(::|//|\$CATEGORY:|[=~#{}]|$)`),
		regexp.MustCompile(`(?i)` + blankRun + `\[(html|moodle|plain|markdown)\]`),
		regexp.MustCompile(`[=~]` + blankRun + `%[-–−\d.,` + directionMarks + `]+%`),
		regexp.MustCompile(`(?m)\{` + blankRun + `(#[^{}]*|(?i:T|F|TRUE|FALSE)` + blankRun + `[#}]|[=~]|$)`),
		regexp.MustCompile(`(?m)` + blankRun + `\}` + blankRun + `$`),
	}
)

// removeMarksFromSyntax removes the direction marks that would hide GIFT's syntax. Those of a text stay, because they affect its display.
func removeMarksFromSyntax(text string) string {
	for _, pattern := range syntaxPatterns {
		text = pattern.ReplaceAllStringFunc(text, func(syntax string) string { return directionMarkPattern.ReplaceAllString(syntax, "") })
	}
	return text
}

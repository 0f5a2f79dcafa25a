// Package quizfile reads the files in which teachers prepare quizzes: JSON, and Moodle's GIFT. docs/quizzes.md specifies both.
package quizfile

import (
	"cmp"
	"errors"
	"fmt"
	"math/big"
	"regexp"
	"slices"
	"strings"
	"time"
	"unicode/utf8"

	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"

	"zuhra.academy/classroom/internal/api"
	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/floor/quizzes"
)

const (
	// MaxFileSize leaves room for the markup and feedback of a Moodle export, also in UTF-16.
	MaxFileSize = 2 << 20
	// defaultDuration applies to a quiz whose file names none.
	defaultDuration = time.Minute
)

var (
	// jsonStart skips comments and a Markdown fence, so that the error is that of the JSON decoder.
	// It does not match a GIFT question that starts with its format, as in "[html]", or with its answers.
	jsonStart   = regexp.MustCompile(`^\s*((//|#|\x60{3}).*\n\s*)*(\[\s*[{\]]|\{\s*["'“])`)
	errTooMany  = fmt.Errorf("the file has more than %d questions", quizzes.MaxCount)
	lineEndings = strings.NewReplacer("\r\n", "\n", "\r", "\n")
)

// ParseFile returns the quizzes of a JSON or GIFT file. A GIFT question of an unsupported kind is an error, unless skipsUnsupported
// has it listed in the result. Each error names the line or the quiz.
func ParseFile(file []byte, skipsUnsupported bool) (list api.PreparedQuizzes, err error) {
	text, _, err := transform.String(unicode.BOMOverride(unicode.UTF8.NewDecoder()), string(file))
	if text = lineEndings.Replace(text); err != nil {
		return list, err
	}
	if index := strings.IndexAny(text, "\x00"+string(utf8.RuneError)); index >= 0 {
		return list, fmt.Errorf("line %d is not valid UTF-8; save the file as plain text in UTF-8", getLineNumber(text, index))
	}
	if strings.HasPrefix(text, `{\rtf`) {
		return list, errors.New("the file is in Rich Text Format; save it as plain text in UTF-8")
	}
	if jsonStart.MatchString(text) {
		list.Quizzes, err = parseJSON(text)
		return list, err
	}
	switch list, err = parseGIFT(text); {
	case err != nil:
	case len(list.Skipped) > 0 && (!skipsUnsupported || len(list.Quizzes) == 0):
		err = errors.New(strings.Join(list.Skipped, "; "))
	case len(list.Quizzes) == 0:
		err = errors.New("the file has no question, expected JSON or GIFT")
	}
	return list, err
}

func getLineNumber(text string, offset int) int {
	return 1 + strings.Count(text[:min(offset, len(text))], "\n")
}

func newOpening(kind class.QuizKind, text string) *class.Request {
	return &class.Request{Kind: class.RequestOpenQuiz, Quiz: &class.Quiz{Kind: kind, Text: text, Duration: defaultDuration}}
}

// convertOpening returns the prepared form of a class.RequestOpenQuiz, or the reason why floor control would refuse it.
func convertOpening(opening *class.Request) (api.PreparedQuiz, error) {
	quiz, err := opening.Quiz, opening.Validate()
	switch {
	case len(quiz.Options) > class.MaxOptionCount:
		err = fmt.Errorf("it has %d options, expected %d to %d; a higher number %w", len(quiz.Options), class.MinOptionCount,
			class.MaxOptionCount, errUnsupported)
	case errors.Is(err, class.ErrQuizOptions) && quiz.Kind != class.QuizNumeric:
		err = fmt.Errorf("it has %d options, expected %d to %d", len(quiz.Options), class.MinOptionCount, class.MaxOptionCount)
	case errors.Is(err, class.ErrQuizSize):
		err = fmt.Errorf("its text and options have %d bytes, expected at most %d; a longer question %w",
			len(quiz.Text)+len(strings.Join(quiz.Options, "")), class.MaxQuizSize, errUnsupported)
	case errors.Is(err, class.ErrChoice):
		err = fmt.Errorf("the correct answer %s is not among its %d options", opening.Choice.FormatText(), len(quiz.Options))
	case quiz.Text == "" || slices.Contains(quiz.Options, ""):
		err = errors.New("its text or an option is empty")
	case slices.ContainsFunc(append([]string{quiz.Text}, quiz.Options...), func(text string) bool { return findLostCommand(text) != "" }):
		err = errors.New(`a formula has a single backslash, which is read as an escape; write \\nu for \nu`)
	}
	return api.PreparedQuiz{
		Kind: class.QuizKindNames[quiz.Kind], Text: quiz.Text, Options: quiz.Options,
		Correct: opening.Choice.FormatText(), Tolerance: opening.Tolerance.FormatText(),
		Marks: quiz.GetMarks().ToFloat(), Penalty: quiz.Penalty.ToFloat(), DurationSeconds: int(quiz.Duration.Seconds()),
	}, err
}

// parseRational is class.ParseNumber for exact arithmetic.
func parseRational(text string) (*big.Rat, error) {
	number, err := class.ParseNumber(text)
	if err != nil {
		return new(big.Rat), fmt.Errorf("%.40q: %w", strings.TrimSpace(text), err)
	}
	// FormatText yields only the syntax of SetString.
	value, _ := new(big.Rat).SetString(number.FormatText())
	return value, nil
}

// convertRational takes a value with a finite decimal expansion. Digits beyond those of a class.Choice are an error.
func convertRational(value *big.Rat) (class.Choice, error) {
	const precisionBits, digitCount = 512, 60
	return class.ParseNumber(new(big.Float).SetPrec(precisionBits).SetRat(value).Text('e', digitCount))
}

// setNumber sets the answer of a numeric quiz. A tolerance of 0 is the same as none.
func setNumber(opening *class.Request, correct, tolerance *big.Rat) (err error) {
	opening.Choice, err = convertRational(correct)
	if err == nil && tolerance.Sign() != 0 {
		opening.Tolerance, err = convertRational(tolerance)
	}
	return err
}

// parseNumericAnswer is setNumber for texts. toleranceText can be empty, or a percentage of the answer as in "2%".
func parseNumericAnswer(opening *class.Request, correctText, toleranceText string) error {
	correct, err := class.ParseNumber(correctText)
	if err != nil {
		return fmt.Errorf("%.40q: %w", strings.TrimSpace(correctText), err)
	}
	toleranceText = cmp.Or(strings.TrimSpace(toleranceText), "0")
	tolerance, err := class.ParseTolerance(toleranceText, correct)
	if err != nil {
		return fmt.Errorf("%.40q: %w", toleranceText, err)
	}
	opening.Choice = correct
	if mantissa, _ := tolerance.GetDecimal(); mantissa != 0 {
		opening.Tolerance = tolerance
	}
	return nil
}
